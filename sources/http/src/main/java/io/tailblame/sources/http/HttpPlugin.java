package io.tailblame.sources.http;

import io.tailblame.plugin.ConfiguredFeed;
import io.tailblame.plugin.ConfiguredSource;
import io.tailblame.plugin.Setting;
import io.tailblame.plugin.SourcePlugin;
import java.util.Optional;

/** {@code type: http}. */
public final class HttpPlugin implements SourcePlugin {
  @Override
  public String name() {
    return "http";
  }

  @Override
  public ConfiguredSource configure(Setting source) {
    HttpBackend backend = source.get("url").parseSecret(HttpBackend::at, "http://host/{key}");
    source.find("batch_url").ifPresent(url -> url.parseSecret(backend::batchUrl, "http://host/"));
    Optional<Setting> feedUrl = source.find("feed_url");
    feedUrl.ifPresent(url -> url.parseSecret(backend::feedUrl, "http://host/"));
    readHeaders(source, backend);
    source
        .find("connections")
        .ifPresent(count -> backend.connections((int) count.integer(1, 1024)));
    backend.cacheBuster(source.get("cache_buster").or("auto").choice(CacheBuster.class));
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

  static void readHeaders(Setting section, HttpBackend backend) {
    section
        .get("headers")
        .entries()
        .forEach((name, value) -> value.parseSecret(text -> backend.header(name, text)));
  }
}
