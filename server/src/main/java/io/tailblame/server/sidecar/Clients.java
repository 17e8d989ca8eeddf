package io.tailblame.server.sidecar;

import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The open connections, and the memory that they hold between them. Any thread may call it.
 *
 * <p>When they hold too much, the one that holds most is closed. Refusing the next request instead
 * would punish whoever happened to ask next.
 */
public final class Clients {
  final LongAdder refused = new LongAdder();
  final LongAdder dropped = new LongAdder();
  final LongAdder lateReplies = new LongAdder();
  final LongAdder shedPages = new LongAdder();
  final LongAdder unknownKinds = new LongAdder();
  final LongAdder pipelineWaitNanos = new LongAdder();

  private final Limits limits;
  private final Set<Connection> open = ConcurrentHashMap.newKeySet();
  private final AtomicInteger sockets = new AtomicInteger();
  private final AtomicLong heldBytes = new AtomicLong();
  private final AtomicLong lastId = new AtomicLong();

  Clients(Limits limits) {
    this.limits = limits;
  }

  public int connections() {
    return sockets.get();
  }

  /** Returns the memory taken by unparsed requests and unsent replies. */
  public long heldBytes() {
    return heldBytes.get();
  }

  /** Returns how many connections were turned away at the limit. */
  public long refused() {
    return refused.sum();
  }

  /** Returns how many connections were closed for breaking the protocol or a limit. */
  public long dropped() {
    return dropped.sum();
  }

  /** Returns how many replies were replaced by errors, having waited until their lease ran out. */
  public long lateReplies() {
    return lateReplies.sum();
  }

  /** Returns how many pages were given only their hits, or nothing, for want of processor time. */
  public long shedPages() {
    return shedPages.sum();
  }

  /** Returns how many requests named a kind of page that the fleet file lacks. */
  public long unknownKinds() {
    return unknownKinds.sum();
  }

  /** Returns the time that finished pages have spent behind slower ones on their connection. */
  public long pipelineWaitNanos() {
    return pipelineWaitNanos.sum();
  }

  public long nextId() {
    return lastId.incrementAndGet();
  }

  /** A stream holds memory as a socket does, but only sockets count towards the limit. */
  boolean admit(Connection connection) {
    int most = limits.connections();
    if (!connection.isStream() && sockets.getAndUpdate(was -> Math.min(was + 1, most)) == most) {
      refused.increment();
      return false;
    }
    return open.add(connection);
  }

  void remove(Connection connection) {
    if (open.remove(connection) && !connection.isStream()) {
      sockets.decrementAndGet();
    }
  }

  void charge(long deltaBytes) {
    if (heldBytes.addAndGet(deltaBytes) > limits.heldBytes() && deltaBytes > 0) {
      evictLargest();
    }
  }

  /**
   * Returns whether much is held past the limit, by connections that busy loops have yet to close.
   */
  boolean farOverLimit() {
    return heldBytes.get() > limits.heldBytes() + limits.heldBytes() / 6;
  }

  /** Ends each socket, once it has answered its requests. Its streams end with it. */
  void drain() {
    open.stream().filter(each -> !each.isStream()).forEach(Connection::drain);
  }

  /** It holds no lock as it evicts, since that takes locks of the connection's own. */
  private void evictLargest() {
    for (Connection largest = removeLargest(); largest != null; largest = removeLargest()) {
      largest.evict();
    }
  }

  /** Memory that an evicted connection has yet to free is not held against the others. */
  private synchronized @Nullable Connection removeLargest() {
    if (open.stream().mapToLong(Connection::heldBytes).sum() <= limits.heldBytes()) {
      return null;
    }
    Optional<Connection> largest =
        open.stream().max(Comparator.comparingLong(Connection::heldBytes));
    largest.ifPresent(this::remove);
    return largest.orElse(null);
  }
}
