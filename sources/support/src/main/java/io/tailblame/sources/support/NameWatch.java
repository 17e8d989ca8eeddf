package io.tailblame.sources.support;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Tells a long-lived connection that its host's name has moved to another machine. Any thread may
 * call it. Lookups run in the background, and one that fails changes nothing.
 */
public final class NameWatch {
  private static final long LOOK_EVERY_NANOS = SECONDS.toNanos(2);
  private static final long LOOKING = Long.MAX_VALUE;

  /** What the name stood for as one connection opened. */
  @FunctionalInterface
  public interface Mark {
    /** Returns whether the name has since lost any of those addresses. It does not block. */
    boolean hasMoved();
  }

  private final String host;
  private final AtomicLong nextLookNanos = new AtomicLong(Long.MIN_VALUE);
  private volatile List<InetAddress> latest = List.of();

  public NameWatch(String host) {
    this.host = host;
  }

  /** Looks the name up, which may block. Call it just before connecting. */
  public Mark mark() throws UnknownHostException {
    List<InetAddress> then = lookUp();
    return () -> !current().containsAll(then);
  }

  private List<InetAddress> current() {
    long dueNanos = nextLookNanos.get();
    if (Clock.SYSTEM.nanos() >= dueNanos && nextLookNanos.compareAndSet(dueNanos, LOOKING)) {
      Tasks.daemons("tailblame-dns").newThread(this::lookAgain).start();
    }
    return latest;
  }

  private void lookAgain() {
    try {
      lookUp();
    } catch (UnknownHostException e) {
      // The connection is better than none.
    } finally {
      nextLookNanos.set(Clock.SYSTEM.nanos() + LOOK_EVERY_NANOS);
    }
  }

  private List<InetAddress> lookUp() throws UnknownHostException {
    List<InetAddress> found = List.of(InetAddress.getAllByName(host));
    latest = found;
    return found;
  }
}
