package io.tailblame.engine;

import io.tailblame.data.Key;
import io.tailblame.internal.freshness.Evidenced;
import org.jspecify.annotations.Nullable;

/** Someone who needs a key's value: a lookup on this server, or a peer. */
abstract class Waiter {
  final Backend backend;
  final Key key;

  /** It takes no value whose evidence is older than this. */
  final long oldestNanos;

  /** After this instant nothing more need be done for it. */
  final long expiresNanos;

  /** Whether its need must go to the backend, and not to a peer. */
  final boolean direct;

  /** The next waiter for the same flight. Guarded by the flight's table. */
  @Nullable Waiter next;

  Waiter(Backend backend, Key key, long oldestNanos, long expiresNanos, boolean direct) {
    this.backend = backend;
    this.key = key;
    this.oldestNanos = oldestNanos;
    this.expiresNanos = expiresNanos;
    this.direct = direct;
  }

  /**
   * Takes the value. Called with no lock held.
   *
   * @param onPeer whether most of the wait went to a peer, and not to the backend
   */
  abstract void answer(Evidenced answer, boolean onPeer);

  /** Learns that there will be no value. Called with no lock held. */
  abstract void fail(LookupException failure);
}
