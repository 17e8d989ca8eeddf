package io.tailblame.server.sidecar;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * The open sockets, and the memory that they hold between them. Any thread may call it.
 *
 * <p>When they hold too much, the one that holds most is closed. Refusing the next request instead
 * would punish whoever happened to ask next. When there are too many, a new one takes the place of
 * the oldest that has not given the secret.
 */
public final class Clients {
  /** The part of the limit that evictions leave free. */
  private static final int SPARE_ONE_IN = 64;

  final LongAdder refused = new LongAdder();
  final LongAdder dropped = new LongAdder();
  final LongAdder lateReplies = new LongAdder();
  final LongAdder shedPages = new LongAdder();
  final LongAdder unknownKinds = new LongAdder();
  final LongAdder pipelineWaitNanos = new LongAdder();

  final Closures closures = new Closures();

  private final Limits limits;
  private final Set<Connection> open = ConcurrentHashMap.newKeySet();

  /** Those that have yet to give the secret, oldest first. It is its own lock. */
  private final Set<Connection> strangers = new LinkedHashSet<>();

  /** Those that have been evicted, and may not yet have freed their memory. */
  private final List<Connection> evicted = new ArrayList<>();

  private final AtomicInteger sockets = new AtomicInteger();
  private final AtomicLong heldBytes = new AtomicLong();
  private final AtomicLong lastId = new AtomicLong();

  Clients(Limits limits) {
    this.limits = limits;
  }

  public int connections() {
    return sockets.get();
  }

  /** Returns the memory taken by unparsed requests and unsent replies, but not strangers'. */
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

  /** Returns how many pages were given only their hits, or nothing, for want of time or of link. */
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

  boolean admit(Connection socket, boolean trusted) {
    int most = limits.connections();
    while (sockets.getAndUpdate(was -> Math.min(was + 1, most)) == most) {
      Connection oldest = removeOldestStranger();
      if (oldest == null) {
        refused.increment();
        return false;
      }
      remove(oldest);
      oldest.evict("it had not given the secret, and another client needed its place");
    }
    open.add(socket);
    if (!trusted) {
      synchronized (strangers) {
        strangers.add(socket);
      }
    }
    return true;
  }

  void trust(Connection socket) {
    forgetStranger(socket);
  }

  void remove(Connection socket) {
    forgetStranger(socket);
    if (open.remove(socket)) {
      sockets.decrementAndGet();
    }
  }

  boolean hasStrangers() {
    synchronized (strangers) {
      return !strangers.isEmpty();
    }
  }

  private void forgetStranger(Connection socket) {
    synchronized (strangers) {
      strangers.remove(socket);
    }
  }

  private @Nullable Connection removeOldestStranger() {
    synchronized (strangers) {
      Iterator<Connection> oldestFirst = strangers.iterator();
      Connection oldest = oldestFirst.hasNext() ? oldestFirst.next() : null;
      strangers.remove(oldest);
      return oldest;
    }
  }

  void charge(long deltaBytes) {
    if (heldBytes.addAndGet(deltaBytes) > limits.heldBytes() && deltaBytes > 0) {
      // It holds no lock as it evicts, since that takes locks of the socket's own.
      removeLargest().forEach(it -> it.evict("it held the most memory when clients held too much"));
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
    open.forEach(Connection::drain);
  }

  /**
   * Takes out enough of the largest to leave some room, so that the next charge need not sort them
   * again. Memory that an evicted socket has yet to free is not held against the others.
   */
  private synchronized List<Connection> removeLargest() {
    evicted.removeIf(each -> each.heldBytes() == 0);
    if (heldBytes.get() - evicted.stream().mapToLong(Connection::heldBytes).sum()
        <= limits.heldBytes()) {
      return List.of();
    }
    record Holder(Connection socket, long bytes) {}
    List<Holder> largestFirst =
        open.stream()
            .map(each -> new Holder(each, each.heldBytes()))
            .sorted(Comparator.comparingLong(Holder::bytes).reversed())
            .toList();
    long keptBytes = largestFirst.stream().mapToLong(Holder::bytes).sum();
    long mostBytes = limits.heldBytes() - limits.heldBytes() / SPARE_ONE_IN;
    List<Connection> largest = new ArrayList<>();
    for (Iterator<Holder> next = largestFirst.iterator(); keptBytes > mostBytes; ) {
      Holder holder = next.next();
      keptBytes -= holder.bytes();
      largest.add(holder.socket());
      remove(holder.socket());
    }
    evicted.addAll(largest);
    return largest;
  }
}
