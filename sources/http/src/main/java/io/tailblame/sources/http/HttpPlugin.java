package io.tailblame.sources.http;

import io.tailblame.plugin.ConfiguredFeed;
import io.tailblame.plugin.ConfiguredSource;
import io.tailblame.plugin.Setting;
import io.tailblame.plugin.SourcePlugin;
import io.tailblame.sources.support.ClientTls;
import io.tailblame.sources.templates.BodyTemplate;
import io.tailblame.sources.templates.KeyPlaces;
import java.util.Optional;

/** {@code type: http}. */
public final class HttpPlugin implements SourcePlugin {
  @Override
  public String name() {
    return "http";
  }

  @Override
  public ConfiguredSource configure(Setting source) {
    HttpBackend backend = readRequest(source);
    readBatching(source, backend);
    backend.rules = backend.rules.with(source);
    source.find("batch_url").ifPresent(url -> url.parseSecret(backend::batchUrl, "http://host/"));
    Optional<Setting> feedUrl = source.find("feed_url");
    feedUrl.ifPresent(url -> url.parseSecret(backend::feedUrl, "http://host/"));
    readCredentials(source, backend);
    source
        .find("connections")
        .ifPresent(count -> backend.connections((int) count.integer(1, 1024)));
    backend.cacheBuster(source.get("cache_buster").or("auto").choice(CacheBuster.class));
    backend.etags(source.get("etags").or("false").flag());
    backend.trust404(source.get("trust_404").or("false").flag());
    source.find("reads_primary").ifPresent(flag -> backend.readsPrimary(flag.flag()));
    check(source, backend);
    return new ConfiguredSource(
        context ->
            context.own(
                context
                    .shared(SharedLoops.class)
                    .map(loops -> backend.openSource(loops.forFetches(), loops.channelType()))
                    .orElseGet(backend::openSource)),
        feedUrl.isPresent() ? feedOf(backend) : null);
  }

  static ConfiguredFeed feedOf(HttpBackend backend) {
    return new ConfiguredFeed(
        backend.feedDataset(),
        /* needsRelay= */ false,
        context ->
            context.own(
                context
                    .shared(SharedLoops.class)
                    .map(loops -> backend.openFeed(loops.forFeeds(), loops.channelType()))
                    .orElseGet(backend::openFeed)));
  }

  /** Reports settings that do not fit together, at the URL. */
  static void check(Setting section, HttpBackend backend) {
    section.get("url").parseSecret(url -> backend.settings());
  }

  private static HttpBackend readRequest(Setting source) {
    Setting url = source.get("url");
    Setting body = source.get("body");
    if (!body.present()) {
      return url.parseSecret(HttpBackend::at, "http://host/{key}");
    }
    // Each mistake is reported at its own field.
    body.parseSecret(BodyTemplate::new);
    return url.parseSecret(text -> HttpBackend.posting(text, body.text().strip()), "http://host/");
  }

  private static void readBatching(Setting source, HttpBackend backend) {
    source.find("key").ifPresent(format -> format.parse(backend::key));
    source.find("items").ifPresent(path -> path.parse(backend::items));
    source
        .find("key_field")
        .ifPresent(paths -> paths.parse(text -> backend.keyField(KeyPlaces.keyFieldsIn(text))));
    if (source.get("in_order").or("false").flag()) {
      backend.inOrder();
    }
    if (source.get("many_per_key").or("false").flag()) {
      backend.manyPerKey();
    }
    source.find("separator").ifPresent(text -> text.parse(backend::separator));
    source.find("max_keys").ifPresent(count -> backend.maxKeys((int) count.integer(1, 10_000)));
  }

  static void readCredentials(Setting section, HttpBackend backend) {
    section.find("oauth").ifPresent(oauth -> backend.oauth(ClientCredentials.from(oauth)));
    backend.tls(ClientTls.from(section.get("tls")));
    backend.headers.read(section.get("headers"));
  }
}
