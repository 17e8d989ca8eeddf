package io.tailblame.server.config;

import static java.util.Objects.requireNonNull;

import io.tailblame.plugin.ConfiguredFeed;
import io.tailblame.plugin.StandInRule;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Source;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A source, and the feed that a plugin has configured for it, if any. */
record PluggedConnector(Function<Wiring, Source> sources, @Nullable ConfiguredFeed changes)
    implements Connector {
  @Override
  public FeedRoute feed() {
    if (changes == null) {
      return FeedRoute.NONE;
    }
    return changes.needsRelay() ? FeedRoute.RELAY : FeedRoute.DIRECT;
  }

  @Override
  public String dataset() {
    return changes == null ? "" : changes.dataset();
  }

  @Override
  public boolean feedGrowsUnread() {
    return changes != null && changes.growsUnread();
  }

  @Override
  public StandInRule standIns() {
    return changes == null ? StandInRule.NEVER : changes.standIns();
  }

  @Override
  public Source openSource(Wiring wiring) {
    return sources.apply(wiring);
  }

  @Override
  public ChangeFeed openFeed(Wiring wiring) {
    return requireNonNull(changes).opener().apply(wiring);
  }
}
