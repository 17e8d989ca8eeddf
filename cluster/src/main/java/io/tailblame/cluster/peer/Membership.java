package io.tailblame.cluster.peer;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.DialPace;
import io.tailblame.cluster.link.Dialer;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Protocol;
import io.tailblame.internal.peer.Pool;
import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whom a server dials: its seeds, and whoever a controller or a peer has named, of any
 * cell. Any thread may call it.
 *
 * <p>Nobody says that a peer has left. It is dialled until it has been neither linked nor named for
 * ten minutes, so a fleet holds together, and takes a restarted server back, with no controller.
 * The operator's address for a peer wins over the one that the peer advertises.
 *
 * <p>Lost peers take turns to be dialled again. A peer that dials in, or that a controller or a
 * peer names, is dialled at once, and its answer names the rest of its cell.
 */
final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final int MAX_DISCOVERED = Pool.MAX_SERVERS - 1;
  private static final long FORGOTTEN_NANOS = MINUTES.toNanos(10);

  @FunctionalInterface
  interface Dialling {
    Dialer dial(List<Address> addresses, Protocol protocol, LinkHandler handler);
  }

  private final String self;
  private final Clock clock;
  private final Dialling dialling;
  private final LinkHandler links;
  private final Map<String, Discovered> discovered = new HashMap<>();
  private final Set<String> seeded = new HashSet<>();
  private final List<Dialer> seeds = new ArrayList<>();
  private final DialPace pace = new DialPace();
  private boolean closed;
  private boolean warned;

  /** Passes on what happens on every link that it dials. */
  Membership(
      String self,
      Map<String, List<Address>> seedsByCell,
      Clock clock,
      Dialling dialling,
      LinkHandler links) {
    this.self = self;
    this.clock = clock;
    this.dialling = dialling;
    this.links = links;
    seedsByCell.forEach(
        (listing, addresses) ->
            seeds.add(
                dialling
                    .dial(addresses, Records.protocolOfSeeds(listing), new Seed())
                    .pacedBy(pace)));
  }

  /** Takes the word of a controller, or of a server that has just dialled in. */
  synchronized void discover(String name, String cell, Address address) {
    Discovered known = discovered.get(name);
    if (closed || name.equals(self) || seeded.contains(name)) {
      return;
    }
    if (known != null && known.address.equals(address) && known.cell.equals(cell)) {
      known.seenNanos = clock.nanos();
      if (known.open == 0) {
        known.dialer.hurry();
      }
      return;
    }
    forget(name);
    if (discovered.size() >= MAX_DISCOVERED) {
      forgetUnlinked(0);
    }
    if (discovered.size() < MAX_DISCOVERED) {
      discovered.put(name, new Discovered(cell, address));
    } else if (!warned) {
      warned = true;
      LOG.error("The fleet has over {} servers, so some are left out: split it", Pool.MAX_SERVERS);
    }
  }

  /** Takes a third server's word, which counts only where there is no better. */
  synchronized void hearOf(String name, String cell, Address address) {
    Discovered known = discovered.get(name);
    if (known == null || known.open == 0) {
      discover(name, cell, address);
    }
  }

  void forgetDeparted() {
    forgetUnlinked(FORGOTTEN_NANOS);
  }

  private synchronized void forgetUnlinked(long forNanos) {
    long nowNanos = clock.nanos();
    for (var entry : Map.copyOf(discovered).entrySet()) {
      if (entry.getValue().open == 0 && nowNanos - entry.getValue().seenNanos >= forNanos) {
        forget(entry.getKey());
      }
    }
  }

  private void forget(String name) {
    Discovered gone = discovered.remove(name);
    if (gone != null) {
      gone.dialer.close();
    }
  }

  synchronized void close() {
    closed = true;
    seeds.forEach(Dialer::close);
    List.copyOf(discovered.keySet()).forEach(this::forget);
  }

  private final class Seed implements LinkHandler {
    @Override
    public void opened(Link link) {
      links.opened(link);
      synchronized (Membership.this) {
        seeded.add(link.remoteName());
        forget(link.remoteName());
      }
    }

    @Override
    public void received(Link link, ByteBuf frame) {
      links.received(link, frame);
    }

    @Override
    public void closed(Link link) {
      synchronized (Membership.this) {
        seeded.remove(link.remoteName());
      }
      links.closed(link);
    }
  }

  private final class Discovered implements LinkHandler {
    final String cell;
    final Address address;
    final Dialer dialer;
    long seenNanos = clock.nanos();
    int open;

    Discovered(String cell, Address address) {
      this.cell = cell;
      this.address = address;
      this.dialer = dialling.dial(List.of(address), Records.protocol(cell), this).pacedBy(pace);
    }

    @Override
    public void opened(Link link) {
      count(1);
      links.opened(link);
    }

    @Override
    public void received(Link link, ByteBuf frame) {
      links.received(link, frame);
    }

    @Override
    public void closed(Link link) {
      count(-1);
      links.closed(link);
    }

    private void count(int change) {
      synchronized (Membership.this) {
        open += change;
        seenNanos = clock.nanos();
      }
    }
  }
}
