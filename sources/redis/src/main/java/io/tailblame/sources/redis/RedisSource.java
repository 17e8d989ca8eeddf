package io.tailblame.sources.redis;

import io.tailblame.source.Batch;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Concurrency;
import io.tailblame.sources.support.FetchThreads;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.ServerRun;
import org.jspecify.annotations.Nullable;

/** Fetches from Redis, and knows which of its feeds' epochs run side by side. Thread-safe. */
final class RedisSource implements OpenSource {
  private final FetchThreads threads;
  private final String feedDataset;
  private final UserMark mark;

  RedisSource(FetchThreads threads, String feedDataset, UserMark mark) {
    this.feedDataset = feedDataset;
    this.mark = mark;
    this.threads = threads;
  }

  @Override
  public long settledNanos() {
    return threads.settledNanos();
  }

  @Override
  public @Nullable String serverRun() {
    return threads.serverRun();
  }

  @Override
  public long checkedNanos() {
    return threads.checkedNanos();
  }

  @Override
  public long uncheckedSinceNanos() {
    return threads.uncheckedSinceNanos();
  }

  @Override
  public void fetch(Batch batch) {
    threads.fetch(batch);
  }

  @Override
  public Concurrency concurrency() {
    return threads.concurrency();
  }

  @Override
  public String dataset() {
    return threads.dataset();
  }

  @Override
  public boolean doubts(long evidenceNanos) {
    return threads.doubts(evidenceNanos);
  }

  @Override
  public ChangeFeed follow(ChangeFeed feed) {
    return screen(feed.of(feedDataset));
  }

  @Override
  public ChangeFeed screen(ChangeFeed feed) {
    return mark.guard(feed);
  }

  /** A round of {@link Tracking} covers every write that Redis had run before it began. */
  @Override
  public boolean sameHistory(long epoch, long otherEpoch) {
    return ServerRun.shared(epoch, otherEpoch);
  }

  @Override
  public void close() {
    threads.close();
  }
}
