package io.tailblame.server;

import io.tailblame.server.config.Connector;
import io.tailblame.server.config.FeedRoute;
import io.tailblame.server.config.Field;
import io.tailblame.server.config.SourceType;
import io.tailblame.server.config.Wiring;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Source;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Lets a fleet file name a {@link Shelf}. */
public final class ShelfType implements SourceType {
  private static final Map<String, Shelf> SHELVES = new ConcurrentHashMap<>();

  public static Shelf shelf(String label) {
    return SHELVES.computeIfAbsent(label, unused -> new Shelf(label));
  }

  @Override
  public String name() {
    return "shelf";
  }

  @Override
  public boolean suggested() {
    return false;
  }

  @Override
  public Connector configure(Field source) {
    Shelf shelf = shelf(source.get("label").text());
    FeedRoute offers = source.get("offers").or("direct").choice(FeedRoute.class);
    return new Connector() {
      @Override
      public FeedRoute feed() {
        return offers;
      }

      @Override
      public String dataset() {
        return shelf.dataset();
      }

      @Override
      public Source openSource(Wiring wiring) {
        return shelf;
      }

      @Override
      public ChangeFeed openFeed(Wiring wiring) {
        return shelf.log;
      }
    };
  }
}
