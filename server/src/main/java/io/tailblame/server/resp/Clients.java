package io.tailblame.server.resp;

import java.util.Comparator;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
  final LongAdder pipelineWaitNanos = new LongAdder();

  private final Limits limits;
  private final Set<Connection> open = ConcurrentHashMap.newKeySet();
  private final AtomicLong heldBytes = new AtomicLong();
  private final AtomicLong lastId = new AtomicLong();

  Clients(Limits limits) {
    this.limits = limits;
  }

  public int connections() {
    return open.size();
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

  /** Returns the time that finished pages have spent behind slower ones on their connection. */
  public long pipelineWaitNanos() {
    return pipelineWaitNanos.sum();
  }

  long nextId() {
    return lastId.incrementAndGet();
  }

  synchronized boolean admit(Connection connection) {
    if (open.size() >= limits.connections()) {
      refused.increment();
      return false;
    }
    return open.add(connection);
  }

  void remove(Connection connection) {
    open.remove(connection);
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

  /** Stops each connection taking requests, and closes it once it has answered those it has. */
  void drain() {
    open.forEach(Connection::drain);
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
    largest.ifPresent(open::remove);
    return largest.orElse(null);
  }
}
