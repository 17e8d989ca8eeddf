package io.tailblame.cluster.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.Transport;
import io.tailblame.internal.peer.MessageKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A link to one peer that carries only drops, verdicts and feeds. Guarded by the {@link Router}.
 *
 * <p>Those have a bound in time, and values can fill a socket's buffers for seconds. Nothing that
 * is written later can pass what is in the kernel, so it takes another socket. Two servers that
 * exchange next to nothing have no queue, and go without.
 */
final class Lane {
  /** A lane is dialled once the other links have carried this much. */
  private static final int QUIET_BYTES = 64 << 10;

  /** One link can be cut alone. So a lane that is silent for this long is not relied on. */
  private static final long DOUBT_NANOS = MILLISECONDS.toNanos(200);

  /** The link, of any sort, on which the peer's last drops came. Their answers go back on it. */
  @Nullable PeerLink askedOn;

  /** There are two if both ends dialled at once. */
  private final List<PeerLink> links = new ArrayList<>(0);

  private Transport.@Nullable Endpoint dialer;
  private @Nullable PeerLink dialledBeside;
  private long carriedBytes;

  /** When the first request was sent since anything came. */
  private long askedNanos = Long.MIN_VALUE;

  static boolean carries(MessageKind kind) {
    return kind == MessageKind.DROP
        || kind == MessageKind.DROPS_HEARD
        || kind == MessageKind.SPOT_CHECK;
  }

  /**
   * Counts the other links' bytes, and dials the machine that one of them dialled if it is time.
   */
  void carried(
      int bytes,
      @Nullable PeerLink dialled,
      @Nullable Function<Link, Transport.Endpoint> dialling) {
    carriedBytes += bytes;
    if (links.isEmpty()
        && dialer == null
        && carriedBytes > QUIET_BYTES
        && dialling != null
        && dialled != null
        && dialled.link.format() >= Records.FORMAT) {
      dialer = dialling.apply(dialled.link);
      dialledBeside = dialled;
    }
  }

  /**
   * Both ends must use the same link, or each would doubt its own and send everything twice. So
   * both prefer the link that the server with the lower id dialled.
   */
  void opened(PeerLink link, boolean dialledByLower) {
    links.add(dialledByLower ? links.size() : 0, link);
    askedNanos = Long.MIN_VALUE;
  }

  /** Takes any link to the peer that has closed. The peer may be back at another address. */
  void closed(PeerLink link) {
    links.remove(link);
    askedOn = askedOn == link ? null : askedOn;
    if (link == dialledBeside) {
      stopDialling();
    }
  }

  @Nullable PeerLink link() {
    return links.isEmpty() ? null : links.get(links.size() - 1);
  }

  @Nullable PeerLink forRequest(long nowNanos) {
    PeerLink link = link();
    if (link != null && link.heardNanos >= askedNanos) {
      askedNanos = nowNanos;
    }
    return link;
  }

  /** Returns whether a request should take an ordinary link as well. */
  boolean isInDoubt(long nowNanos) {
    PeerLink link = link();
    return link != null
        && link.heardNanos < askedNanos
        && askedNanos < nowNanos - DOUBT_NANOS
        && link.link.backlogBytes() == 0;
  }

  void close() {
    stopDialling();
    List.copyOf(links).forEach(each -> each.link.close());
  }

  private void stopDialling() {
    if (dialer != null) {
      dialer.close();
    }
    dialer = null;
    dialledBeside = null;
  }
}
