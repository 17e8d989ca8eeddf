package io.tailblame.source;

import io.tailblame.data.Value;
import org.jspecify.annotations.Nullable;

/** See {@link Source#pairedWith}. */
class PairedSource extends ForwardingSource {
  private static final class NonBlockingPair extends PairedSource implements NonBlocking {
    NonBlockingPair(Source inner, String feedDataset) {
      super(inner, feedDataset);
    }
  }

  private final String feedDataset;

  private PairedSource(Source inner, String feedDataset) {
    super(inner);
    this.feedDataset = feedDataset;
  }

  static Source of(Source inner, String feedDataset) {
    return inner instanceof NonBlocking
        ? new NonBlockingPair(inner, feedDataset)
        : new PairedSource(inner, feedDataset);
  }

  @Override
  public boolean isPaired() {
    return true;
  }

  @Override
  public void fetch(Batch batch) {
    inner.fetch(
        new ForwardingBatch(batch) {
          @Override
          public @Nullable Position notBefore() {
            return null;
          }

          @Override
          public void answer(int index, Value value, Dating dating) {
            boolean doubtful =
                dating.doubtful() || !value.found() || Padding.isIn(keys().get(index));
            super.answer(
                index,
                value,
                new Dating(dating.ageNanos(), null, dating.validForNanos(), doubtful));
          }
        });
  }

  /** A server whose feed follows other data would vouch for values that have changed. */
  @Override
  public String dataset() {
    return inner.dataset().isBlank() ? "" : inner.dataset() + "\nfeed: " + feedDataset;
  }

  @Override
  public boolean sameHistory(long epoch, long otherEpoch) {
    return false;
  }

  @Override
  public ChangeFeed follow(ChangeFeed feed) {
    return new PairedFeed(screen(feed.of(feedDataset)), inner);
  }
}
