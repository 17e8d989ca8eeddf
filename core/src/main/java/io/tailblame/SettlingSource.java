package io.tailblame;

import io.tailblame.data.Value;
import io.tailblame.internal.source.SettlingKeys;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ForwardingSource;
import io.tailblame.source.Source;
import io.tailblame.time.Clock;
import java.util.BitSet;

/** Keeps the feed from renewing what another source gives for {@link SettlingKeys}. */
final class SettlingSource extends ForwardingSource {
  private final SettlingKeys settling;

  SettlingSource(Source inner, Clock clock) {
    super(inner);
    settling = new SettlingKeys(clock);
  }

  @Override
  public void fetch(Batch batch) {
    BitSet unsettled = settling.among(batch.keys());
    inner.fetch(
        new ForwardingBatch(batch) {
          @Override
          public void answerExpiring(int index, Value value, long validForNanos) {
            super.answerExpiring(index, value, unsettled.get(index) ? 0 : validForNanos);
          }
        });
  }

  @Override
  public ChangeFeed follow(ChangeFeed feed) {
    return settling.watch(inner.follow(feed));
  }
}
