package io.tailblame.plugin;

import io.tailblame.source.ChangeFeed;
import java.util.function.Function;

/**
 * A feed whose settings have been checked.
 *
 * @param dataset describes what it follows, such as a URL or a topic. A relay serves only the
 *     servers that give the same. Only a hash of it is ever sent.
 * @param needsRelay whether only relays may read it, as when each reader costs the backend a slot
 * @param opener opens it on a relay or a server. It neither waits for the backend, nor fails
 *     because that is down.
 * @param growsUnread whether it is a change table, which grows while nobody reads it
 * @param standIns when a few servers read it for the rest, in a fleet that has relays
 */
public record ConfiguredFeed(
    String dataset,
    boolean needsRelay,
    Function<PluginContext, ChangeFeed> opener,
    boolean growsUnread,
    StandInRule standIns) {
  public ConfiguredFeed {
    if (dataset.isBlank()) {
      throw new IllegalArgumentException("a feed must name the dataset that it follows");
    }
  }

  /** Describes a feed that stand-ins read on demand, unless it needs a relay. */
  public ConfiguredFeed(
      String dataset,
      boolean needsRelay,
      Function<PluginContext, ChangeFeed> opener,
      boolean growsUnread) {
    this(
        dataset,
        needsRelay,
        opener,
        growsUnread,
        needsRelay ? StandInRule.NEVER : StandInRule.ON_DEMAND);
  }

  /** Describes a feed that costs nothing while it is not read. */
  public ConfiguredFeed(
      String dataset, boolean needsRelay, Function<PluginContext, ChangeFeed> opener) {
    this(dataset, needsRelay, opener, false);
  }

  public ConfiguredFeed withStandIns(StandInRule rule) {
    return new ConfiguredFeed(dataset, needsRelay, opener, growsUnread, rule);
  }
}
