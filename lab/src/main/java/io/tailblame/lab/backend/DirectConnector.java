package io.tailblame.lab.backend;

import io.tailblame.server.config.Connector;
import io.tailblame.server.config.FeedRoute;
import io.tailblame.server.config.Wiring;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Source;
import java.util.function.Function;

/** Opens a made-up backend, whose feed any server may read. */
public record DirectConnector(Function<Wiring, Source> sources, Function<Wiring, ChangeFeed> feeds)
    implements Connector {
  @Override
  public FeedRoute feed() {
    return FeedRoute.DIRECT;
  }

  @Override
  public Source openSource(Wiring wiring) {
    return sources.apply(wiring);
  }

  @Override
  public ChangeFeed openFeed(Wiring wiring) {
    return feeds.apply(wiring);
  }
}
