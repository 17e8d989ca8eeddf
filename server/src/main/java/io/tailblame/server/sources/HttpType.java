package io.tailblame.server.sources;

import io.tailblame.server.config.Connector;
import io.tailblame.server.config.FeedRoute;
import io.tailblame.server.config.Field;
import io.tailblame.server.config.SourceType;
import io.tailblame.sources.http.CacheBuster;
import io.tailblame.sources.http.HttpBackend;

/** {@code type: http}. */
public final class HttpType implements SourceType {
  @Override
  public String name() {
    return "http";
  }

  @Override
  public Connector configure(Field source) {
    HttpBackend backend = source.get("url").parseSecret(HttpBackend::at, "http://host/{key}");
    source.get("batch_url").ifPresent(url -> url.parseSecret(backend::batchUrl, "http://host/"));
    Field feedUrl = source.get("feed_url");
    feedUrl.ifPresent(url -> url.parseSecret(backend::feedUrl, "http://host/"));
    source
        .get("headers")
        .entries()
        .forEach((name, value) -> value.parseSecret(text -> backend.header(name, text)));
    source.get("connections").ifPresent(count -> backend.connections(Adapter.connections(count)));
    backend.cacheBuster(source.get("cache_buster").or("auto").choice(CacheBuster.class));
    FeedRoute route = feedUrl.present() ? FeedRoute.DIRECT : FeedRoute.NONE;
    return new Adapter(
        route,
        backend.feedDataset(),
        network -> {
          HttpRehearsal.runOnce(network);
          return backend.openSource(network.loops(), network.channelType());
        },
        network -> backend.openFeed(network.upkeepLoop(), network.channelType()));
  }
}
