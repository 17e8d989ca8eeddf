package io.tailblame.cluster.ask;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.ask.Receipts.Receipt;
import io.tailblame.cluster.link.Link;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Tells an operator's drops to the servers with no peers, which hear them only from a controller.
 * Thread-safe. See docs/internals/drops.md.
 *
 * <p>Such a server shows its {@link Receipts} as it links, and is told each drop that those lack.
 * The receipts of the other servers also tell of the drops of other controllers, such as this one's
 * last run. Those drops' keys are not known, so they end their whole backends.
 */
public final class MissedDrops {
  /** Of earlier drops only the backend is remembered, and all its keys are dropped. */
  static final int MOST_REMEMBERED = 256;

  /** They are repeated all at once, so they must be far less than a link may hold. */
  private static final int MOST_BYTES = 1 << 20;

  private final long issuer;
  private final Deque<NumberedDrop> recent = new ArrayDeque<>();
  private final Map<String, NumberedDrop> earlier = new HashMap<>();
  private final Receipts ofOtherIssuers = new Receipts();

  /** What each server has shown, or has since been told of other controllers' drops. */
  private final Map<Link, Receipts> servers = new HashMap<>();

  private long drops;
  private long recentBytes;

  /** Takes a name for this run of the controller, which should be higher than any earlier one. */
  public MissedDrops(long issuer) {
    this.issuer = issuer;
  }

  /**
   * Takes a drop that the linked servers are about to be asked to make. No event loop may call it,
   * since its frames could overtake an earlier drop's.
   */
  public synchronized void add(DropQuestion drop) {
    var made = new NumberedDrop(issuer, ++drops, /* passedOn= */ false, drop);
    recent.add(made);
    recentBytes += made.bytes();
    while (recent.size() > MOST_REMEMBERED || recentBytes > MOST_BYTES) {
      NumberedDrop oldest = recent.remove();
      recentBytes -= oldest.bytes();
      earlier.put(
          oldest.drop().backend(),
          NumberedDrop.ofEverything(oldest.receipt(), /* passedOn= */ false));
    }
    List.copyOf(servers.keySet()).forEach(link -> tell(made, link));
  }

  /** Takes a frame that is {@linkplain QuestionFrames#isUnasked unasked}. */
  public synchronized void received(Link link, ByteBuf frame) {
    QuestionFrames.readNumber(frame);
    List<Receipt> shown = Receipts.read(frame);
    boolean isFirst = !servers.containsKey(link);
    Receipts its = servers.computeIfAbsent(link, unused -> new Receipts());
    shown.forEach(its::add);
    if (isFirst) {
      // A receipt covers all the earlier drops of its backend, so they go in order.
      Stream.concat(earlier.values().stream(), recent.stream())
          .filter(made -> !its.has(made.receipt()))
          .forEach(made -> tell(made, link));
      passOn(link);
    }
    List<Receipt> news =
        shown.stream().filter(it -> it.issuer() != issuer && ofOtherIssuers.wants(it)).toList();
    if (!news.isEmpty()) {
      news.forEach(ofOtherIssuers::add);
      List.copyOf(servers.keySet()).forEach(this::passOn);
    }
  }

  /** Tells a server of the other controllers' drops that it lacks. */
  private void passOn(Link link) {
    Receipts its = servers.get(link);
    if (its == null) {
      return;
    }
    for (Receipt receipt : ofOtherIssuers.all()) {
      if (its.wants(receipt)) {
        its.add(receipt);
        tell(NumberedDrop.ofEverything(receipt, /* passedOn= */ true), link);
      }
    }
  }

  private static void tell(NumberedDrop drop, Link link) {
    QuestionFrames.sendUnasked(link, drop::write);
  }

  public synchronized void closed(Link link) {
    servers.remove(link);
  }
}
