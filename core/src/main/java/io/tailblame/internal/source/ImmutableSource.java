package io.tailblame.internal.source;

import io.tailblame.data.Value;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Dating;
import io.tailblame.source.ForwardingBatch;
import io.tailblame.source.ForwardingSource;
import io.tailblame.source.Position;
import io.tailblame.source.Source;
import org.jspecify.annotations.Nullable;

/**
 * A source under {@link ChangeFeed#immutable}. A key's first write is a change that nothing names.
 */
public final class ImmutableSource extends ForwardingSource {
  private final Source unpaired;

  private ImmutableSource(Source inner) {
    super(inner.pairedWith("immutable"));
    unpaired = inner;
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

  /** A pair would also doubt keys that a feed may spell otherwise, but this feed names none. */
  @Override
  public void fetch(Batch batch) {
    unpaired.fetch(
        new ForwardingBatch(batch) {
          @Override
          public @Nullable Position notBefore() {
            return null;
          }

          @Override
          public void answer(int index, Value value, Dating dating) {
            long validNanos = value.found() ? dating.validForNanos() : 0;
            super.answer(
                index, value, new Dating(dating.ageNanos(), null, validNanos, dating.doubtful()));
          }
        });
  }
}
