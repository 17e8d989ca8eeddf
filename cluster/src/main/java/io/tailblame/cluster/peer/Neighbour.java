package io.tailblame.cluster.peer;

import io.tailblame.data.Key;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A server to which there is a link. Guarded by the {@link Router}.
 *
 * <p>A server asks on the link that it dialled, and answers on the one that it accepted, so it can
 * answer a peer that it has yet to hear of. There are two of a kind while one replaces the other,
 * or if the peer has two addresses; then the newest is used.
 */
final class Neighbour {
  final String name;

  /** Stands for its name in records. */
  final long id;

  final List<PeerLink> dialled = new ArrayList<>(1);
  final List<PeerLink> accepted = new ArrayList<>(1);

  /** The link to the hub through which its last request came, if it came through one. */
  @Nullable PeerLink replyVia;

  /** The link to the last hub that any request of its came through. */
  @Nullable PeerLink lastVia;

  /** When a request to it through the hub was last found to be lost. */
  long relayFailedNanos = Long.MIN_VALUE;

  Neighbour(String name) {
    this.name = name;
    this.id = idOf(name);
  }

  static long idOf(String name) {
    return Key.of(name).hash();
  }

  @Nullable PeerLink forRequests() {
    return dialled.isEmpty() ? null : dialled.get(dialled.size() - 1);
  }

  @Nullable PeerLink forAnswers() {
    return accepted.isEmpty() ? null : accepted.get(accepted.size() - 1);
  }
}
