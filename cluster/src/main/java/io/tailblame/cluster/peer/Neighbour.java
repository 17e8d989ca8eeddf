package io.tailblame.cluster.peer;

import io.tailblame.data.Key;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A server to which there is a link. Guarded by the {@link Router}.
 *
 * <p>Two peers of one cell each dial the other, and so do any two that exchange much. Their direct
 * messages share the link that the one with the lower id dialled, so that one write carries a
 * turn's asks and answers. An answer takes the link that the last request came on, so a server can
 * answer a peer that it has yet to hear of. There are two links of a kind while one replaces the
 * other, or if the peer has two addresses; then the newest is used.
 */
final class Neighbour {
  final String name;

  /** Stands for its name in records. */
  final long id;

  /** The name of its cell, or null until a link has shown that. */
  @Nullable String cell;

  // Where that puts it, as seen from this server.
  boolean inCell = true;
  boolean inZone = true;

  final List<PeerLink> dialled = new ArrayList<>(1);
  final List<PeerLink> accepted = new ArrayList<>(1);

  final Lane lane = new Lane();

  /** The link on which its last direct request came. */
  @Nullable PeerLink askedOn;

  /** The link to the hub through which its last request came, if it came through one. */
  @Nullable PeerLink replyVia;

  /** The link to the last hub that any request of its came through. */
  @Nullable PeerLink lastVia;

  /** When a request to it through the hub was last found to be lost. */
  long relayFailedNanos = Long.MIN_VALUE;

  /** When a request on the shared link was found to be unanswered, if the spare one is on trial. */
  private long doubtedNanos = Long.MIN_VALUE;

  Neighbour(String name) {
    this.name = name;
    this.id = idOf(name);
  }

  static long idOf(String name) {
    return Key.of(name).hash();
  }

  /** Returns the link for a direct request, which must not queue behind large answers. */
  @Nullable PeerLink forRequestsOf(Neighbour self) {
    PeerLink own = newestDialled();
    PeerLink theirs = newestAccepted();
    if (own == null || theirs == null) {
      return own == null ? theirs : own;
    }
    PeerLink shared = self.id < id ? own : theirs;
    PeerLink spare = shared == own ? theirs : own;
    return isInDoubt(shared) || shared.link.backlogBytes() > Router.MAX_BATCH_BYTES
        ? spare
        : shared;
  }

  /**
   * Returns the link for a ping. A silent peer is sent nothing else, so a ping that went unanswered
   * must turn to the other link as a request would.
   */
  @Nullable PeerLink forPingOf(Neighbour self, long nowNanos) {
    PeerLink link = forRequestsOf(self);
    if (link != null && link.heardNanos < link.pingedNanos) {
      tryOtherLink(self, nowNanos);
      link = forRequestsOf(self);
    }
    if (link != null) {
      link.pingedNanos = nowNanos;
    }
    return link;
  }

  /**
   * Notes that a direct request has gone unanswered. One link can be cut alone, so the next
   * requests take the other. They return to the shared link as soon as anything comes on it.
   */
  void tryOtherLink(Neighbour self, long nowNanos) {
    PeerLink shared = self.id < id ? newestDialled() : newestAccepted();
    doubtedNanos = shared == null || isInDoubt(shared) ? Long.MIN_VALUE : nowNanos;
  }

  private boolean isInDoubt(PeerLink shared) {
    return shared.heardNanos < doubtedNanos;
  }

  @Nullable PeerLink forAnswers() {
    return askedOn != null ? askedOn : accepted.isEmpty() ? newestDialled() : newestAccepted();
  }

  @Nullable PeerLink newestDialled() {
    return dialled.isEmpty() ? null : dialled.get(dialled.size() - 1);
  }

  @Nullable PeerLink newestAccepted() {
    return accepted.isEmpty() ? null : accepted.get(accepted.size() - 1);
  }
}
