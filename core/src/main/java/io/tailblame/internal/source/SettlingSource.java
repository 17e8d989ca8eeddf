package io.tailblame.internal.source;

import io.tailblame.data.Value;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.Dating;
import io.tailblame.source.ForwardingBatch;
import io.tailblame.source.ForwardingSource;
import io.tailblame.source.Source;
import io.tailblame.time.Clock;
import java.util.BitSet;

/** Keeps the feed from renewing what another source gives for {@link SettlingKeys}. */
public final class SettlingSource extends ForwardingSource {
  private final SettlingKeys settling;

  private SettlingSource(Source inner, SettlingKeys settling) {
    super(inner);
    this.settling = settling;
  }

  /** Takes every key that the feed names to be settling, as the app's own code needs. */
  public static Source always(Source inner, Clock clock) {
    return new SettlingSource(inner, new SettlingKeys(clock));
  }

  /** Takes only the keys of {@linkplain Changes#provisional provisional} answers to be. */
  public static Source ifProvisional(Source inner, Clock clock) {
    return new SettlingSource(inner, new SettlingKeys(clock, Changes::provisional));
  }

  @Override
  public void fetch(Batch batch) {
    BitSet unsettled = settling.among(batch.keys());
    inner.fetch(
        new ForwardingBatch(batch) {
          @Override
          public void answer(int index, Value value, Dating dating) {
            super.answer(index, value, unsettled.get(index) ? dating.validFor(0) : dating);
          }
        });
  }

  @Override
  public ChangeFeed follow(ChangeFeed feed) {
    return settling.watch(inner.follow(feed));
  }
}
