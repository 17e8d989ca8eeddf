package io.tailblame.lab.backend;

import io.tailblame.cluster.feed.FeedClient;
import io.tailblame.cluster.link.Address;
import io.tailblame.server.config.Connector;
import io.tailblame.server.config.FeedRoute;
import io.tailblame.server.config.Field;
import io.tailblame.server.config.SourceType;
import io.tailblame.server.config.Wiring;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Source;
import java.util.List;

/** A backend of {@code type: simulated}, whose source gives a {@code fetch} and a {@code feed}. */
public final class SimulatedType implements SourceType {
  @Override
  public String name() {
    return "simulated";
  }

  @Override
  public Connector configure(Field source) {
    Address fetch = source.get("fetch").parse(Address::parse);
    Address feed = source.get("feed").parse(Address::parse);
    return new Connector() {
      @Override
      public FeedRoute feed() {
        return FeedRoute.DIRECT;
      }

      @Override
      public Source openSource(Wiring wiring) {
        return wiring.own(new SimulatedSource(wiring.network(), fetch, wiring.processId()));
      }

      @Override
      public ChangeFeed openFeed(Wiring wiring) {
        return wiring.own(new FeedClient(wiring.network(), List.of(feed))).feed(wiring.backend());
      }
    };
  }
}
