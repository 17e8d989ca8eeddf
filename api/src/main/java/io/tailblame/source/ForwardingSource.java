package io.tailblame.source;

import org.jspecify.annotations.Nullable;

/** A source that passes every call on to another. A wrapper overrides only what it changes. */
public abstract class ForwardingSource implements Source {
  protected final Source inner;

  protected ForwardingSource(Source inner) {
    this.inner = inner;
  }

  @Override
  public long settledNanos() {
    return inner.settledNanos();
  }

  @Override
  public @Nullable String serverRun() {
    return inner.serverRun();
  }

  @Override
  public long checkedNanos() {
    return inner.checkedNanos();
  }

  @Override
  public long uncheckedSinceNanos() {
    return inner.uncheckedSinceNanos();
  }

  @Override
  public boolean isPaired() {
    return inner.isPaired();
  }

  @Override
  public boolean hasFallback() {
    return inner.hasFallback();
  }

  @Override
  public boolean endsWithProcess() {
    return inner.endsWithProcess();
  }

  @Override
  public boolean failsWithCauses() {
    return inner.failsWithCauses();
  }

  @Override
  public void fetch(Batch batch) {
    inner.fetch(batch);
  }

  @Override
  public Concurrency concurrency() {
    return inner.concurrency();
  }

  @Override
  public String dataset() {
    return inner.dataset();
  }

  @Override
  public boolean sameHistory(long epoch, long otherEpoch) {
    return inner.sameHistory(epoch, otherEpoch);
  }

  @Override
  public boolean doubts(long evidenceNanos) {
    return inner.doubts(evidenceNanos);
  }

  @Override
  public long asOfNanos(long fetchedNanos) {
    return inner.asOfNanos(fetchedNanos);
  }

  @Override
  public boolean distrustsFeed() {
    return inner.distrustsFeed();
  }

  @Override
  public long feedIncompleteUntilNanos() {
    return inner.feedIncompleteUntilNanos();
  }

  @Override
  public ChangeFeed follow(ChangeFeed feed) {
    return inner.follow(feed);
  }

  @Override
  public ChangeFeed screen(ChangeFeed feed) {
    return inner.screen(feed);
  }
}
