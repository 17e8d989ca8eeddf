package io.tailblame.engine;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.time.Tasks;
import org.jspecify.annotations.Nullable;

/** A lookup that the cache could not answer at once. It ends with a value or with a failure. */
public final class Miss extends Waiter {
  private final Round round;

  // Set once, under the round's lock.
  private volatile @Nullable Value value;
  private volatile @Nullable LookupException failure;
  private volatile boolean ended;
  long waitNanos;
  boolean onPeer;

  /** Whether the key has an entry that newer evidence from the feed would make a hit. */
  boolean revivable;

  private @Nullable Runnable listener;

  Miss(Round round, Backend backend, Key key, long oldestNanos, long expiresNanos, boolean direct) {
    super(backend, key, oldestNanos, expiresNanos, direct);
    this.round = round;
  }

  /** Returns the value, or null if the lookup failed, has not ended or has had it taken. */
  public @Nullable Value value() {
    return value;
  }

  /**
   * Returns what {@link #value} would, and lets go of it, so that a large value need not stay on
   * the heap until its page closes. The lookup must have ended, and has no value afterwards.
   */
  public @Nullable Value takeValue() {
    Value taken = value;
    value = null;
    return taken;
  }

  /** Returns why the lookup failed, or null if it has not. */
  public @Nullable LookupException failure() {
    return failure;
  }

  /** Returns the value of a lookup that has ended, or throws its failure. */
  public Value valueOrThrow() {
    if (value == null) {
      throw failure == null ? new IllegalStateException("the lookup has not ended") : failure;
    }
    return value;
  }

  /** Sets what to run, on any thread, when this lookup ends. Call it before the round is sent. */
  public void whenEnded(Runnable listener) {
    this.listener = listener;
  }

  boolean ended() {
    return ended;
  }

  void end(@Nullable Value value, @Nullable LookupException failure) {
    this.value = value;
    this.failure = failure;
    ended = true;
  }

  void notifyListener() {
    if (listener != null) {
      Tasks.runLogged(listener);
    }
  }

  @Override
  void answer(Evidenced answer, boolean onPeer) {
    round.end(this, answer, null, onPeer);
  }

  @Override
  void fail(LookupException failure) {
    round.end(this, null, failure, false);
  }
}
