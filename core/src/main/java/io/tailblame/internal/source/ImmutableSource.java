package io.tailblame.internal.source;

import io.tailblame.data.Value;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Dating;
import io.tailblame.source.ForwardingBatch;
import io.tailblame.source.ForwardingSource;
import io.tailblame.source.Source;
import org.jspecify.annotations.Nullable;

/**
 * A source under {@link ChangeFeed#immutable}. A key's first write is a change that nothing names.
 */
public final class ImmutableSource extends ForwardingSource {
  private ImmutableSource(Source inner) {
    super(inner.pairedWith("immutable"));
  }

  /** Returns the source to fetch from, which is this one unless the feed is the immutable one. */
  public static Source ifNeeded(Source source, @Nullable ChangeFeed feed) {
    return ChangeFeed.immutable().equals(feed) ? new ImmutableSource(source) : source;
  }

  @Override
  public long settledNanos() {
    return Long.MIN_VALUE;
  }

  @Override
  public long checkedNanos() {
    return Long.MAX_VALUE;
  }

  @Override
  public long uncheckedSinceNanos() {
    return Long.MAX_VALUE;
  }

  @Override
  public ChangeFeed follow(ChangeFeed feed) {
    return feed;
  }

  @Override
  public void fetch(Batch batch) {
    inner.fetch(
        new ForwardingBatch(batch) {
          @Override
          public void answer(int index, Value value, Dating dating) {
            super.answer(index, value, value.found() ? dating : dating.validFor(0));
          }
        });
  }
}
