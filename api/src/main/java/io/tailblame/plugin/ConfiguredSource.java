package io.tailblame.plugin;

import io.tailblame.source.Source;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A source whose settings have been checked.
 *
 * @param opener opens it on a server. It neither waits for the backend, nor fails because that is
 *     down.
 * @param ownFeed the feed that the same settings describe, if any. The source is told its
 *     positions.
 */
public record ConfiguredSource(
    Function<PluginContext, Source> opener, @Nullable ConfiguredFeed ownFeed) {
  /** Describes a source that has no feed of its own. */
  public ConfiguredSource(Function<PluginContext, Source> opener) {
    this(opener, null);
  }
}
