package io.tailblame.sources.support;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.source.Position;
import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Ends long-lived connections once their host's name has lost an address that it had as they
 * opened. Any thread may call it. Later lookups run in the background, and one that fails changes
 * nothing.
 */
public final class NameWatch {
  private static final long LOOK_EVERY_NANOS = SECONDS.toNanos(2);
  private static final long LOOKING = Long.MAX_VALUE;

  private final List<String> hosts;
  private final Map<String, List<InetAddress>> latest = new ConcurrentHashMap<>();
  private final AtomicLong nextLookNanos = new AtomicLong(Long.MIN_VALUE);

  public NameWatch(String... hosts) {
    this.hosts = List.of(hosts);
  }

  /** Returns a connector whose links count as strays after a move, and so are replaced. */
  public Callable<FetchThreads.Link> links(Callable<FetchThreads.Link> connector) {
    return () -> {
      List<InetAddress> then = lookUp();
      FetchThreads.Link link = connector.call();
      return new FetchThreads.Link() {
        @Override
        public void fetch(Job job) throws Exception {
          link.fetch(job);
        }

        @Override
        public boolean straysFrom(@Nullable Position feed) {
          return link.straysFrom(feed) || hasLostAny(then);
        }

        @Override
        public boolean alive() {
          return link.alive();
        }

        @Override
        public void close() {
          link.close();
        }
      };
    };
  }

  /** Returns sessions that fail after a move, and so are started again. */
  public Follower.Sessions sessions(Follower.Sessions sessions) {
    return log -> {
      Follower.Session session = sessions.create(log);
      return new Follower.Session() {
        private List<InetAddress> then = List.of();

        @Override
        public void start() throws Exception {
          then = lookUp();
          session.start();
        }

        @Override
        public void catchUp() throws Exception {
          if (hasLostAny(then)) {
            throw new Refusal("its name has moved to another address");
          }
          session.catchUp();
        }

        @Override
        public void close() {
          session.close();
        }
      };
    };
  }

  private boolean hasLostAny(List<InetAddress> addresses) {
    long dueNanos = nextLookNanos.get();
    if (Clock.SYSTEM.nanos() >= dueNanos && nextLookNanos.compareAndSet(dueNanos, LOOKING)) {
      Tasks.daemons("tailblame-dns").newThread(this::lookAgain).start();
    }
    return !known().containsAll(addresses);
  }

  private void lookAgain() {
    try {
      lookUp();
    } finally {
      nextLookNanos.set(Clock.SYSTEM.nanos() + LOOK_EVERY_NANOS);
    }
  }

  private List<InetAddress> lookUp() {
    for (String host : hosts) {
      try {
        latest.put(host, List.of(InetAddress.getAllByName(host)));
      } catch (UnknownHostException e) {
        // An open connection is better than none, and a new one reports this itself.
      }
    }
    return known();
  }

  private List<InetAddress> known() {
    return latest.values().stream().flatMap(List::stream).toList();
  }
}
