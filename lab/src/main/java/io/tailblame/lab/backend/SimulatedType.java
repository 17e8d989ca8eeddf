package io.tailblame.lab.backend;

import io.tailblame.cluster.feed.FeedClient;
import io.tailblame.cluster.link.Address;
import io.tailblame.server.config.Connector;
import io.tailblame.server.config.Field;
import io.tailblame.server.config.SourceType;
import java.util.List;

/** A backend of {@code type: simulated}, whose source gives a {@code fetch} and a {@code feed}. */
public final class SimulatedType implements SourceType {
  @Override
  public String name() {
    return "simulated";
  }

  @Override
  public boolean suggested() {
    return false;
  }

  @Override
  public Connector configure(Field source) {
    Address fetch = source.get("fetch").parse(Address::parse);
    Address feed = source.get("feed").parse(Address::parse);
    return new DirectConnector(
        wiring -> wiring.own(new SimulatedSource(wiring.network(), fetch, wiring.processId())),
        wiring ->
            wiring.own(new FeedClient(wiring.network(), List.of(feed))).feed(wiring.backend()));
  }
}
