package io.tailblame.server.sources;

import io.tailblame.cluster.link.Network;
import io.tailblame.server.config.Connector;
import io.tailblame.server.config.FeedRoute;
import io.tailblame.server.config.Field;
import io.tailblame.server.config.Wiring;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Source;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import java.util.function.Function;

/** A configured backend, whose source and feed the process closes. */
record Adapter(
    FeedRoute feed,
    String dataset,
    Function<Network, OpenSource> sources,
    Function<Network, OpenFeed> feeds)
    implements Connector {
  @Override
  public Source openSource(Wiring wiring) {
    return wiring.own(sources.apply(wiring.network()));
  }

  @Override
  public ChangeFeed openFeed(Wiring wiring) {
    return wiring.own(feeds.apply(wiring.network()));
  }

  static int connections(Field field) {
    return (int) field.integer(1, 1024);
  }
}
