package io.tailblame.cluster.peer;

import static java.util.concurrent.TimeUnit.MINUTES;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.DialPace;
import io.tailblame.cluster.link.DialRule;
import io.tailblame.cluster.link.Dialer;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Protocol;
import io.tailblame.internal.peer.Pool;
import io.tailblame.time.Clock;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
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
 * <p>Two servers of one cell each dial the other. A server of another cell that has dialled in is
 * dialled back only once that link is busy, so most of a large fleet's pairs have one link.
 *
 * <p>Lost peers take turns to be dialled again. A peer that dials in, or that a controller or a
 * peer names, does not wait for such a turn.
 *
 * <p>A fleet of over 128 servers is a <em>crowd</em>, which would fill its network if all dialled
 * at once. There every dial waits for a place in a window, and a seed is dialled only if no known
 * server has its address.
 */
final class Membership {
  private static final Logger LOG = LoggerFactory.getLogger(Membership.class);
  private static final int MAX_DISCOVERED = Pool.MAX_SERVERS - 1;
  private static final long FORGOTTEN_NANOS = MINUTES.toNanos(10);

  private static final int CROWD = 128;

  @FunctionalInterface
  interface Dialling {
    Dialer dial(List<Address> addresses, Protocol protocol, LinkHandler handler, DialRule rule);
  }

  private final String self;
  private final BiPredicate<String, String> inCell;
  private final Clock clock;
  private final Dialling dialling;
  private final LinkHandler links;
  private final Map<String, Discovered> discovered = new HashMap<>();

  /** How many links each server has open that it dialled. */
  private final Map<String, Integer> callers = new HashMap<>();

  /** The callers that are to be dialled back in any case. */
  private final Set<String> dialledBack = new HashSet<>();

  private final Set<String> seeded = new HashSet<>();
  private final List<Dialer> seeds = new ArrayList<>();
  private final DialPace pace = new DialPace();

  /** The machines that discovered servers' addresses stand for. */
  private final Map<InetSocketAddress, Discovered> byMachine = new HashMap<>();

  /** How many machines the seeds stand for, or how many are listed while that is unknown. */
  private int seedMachines;

  private boolean closed;
  private boolean warned;

  /**
   * Passes on what happens on every link that it dials.
   *
   * @param inCell takes a server's name and the name of its cell
   */
  Membership(
      String self,
      Map<String, List<Address>> seedsByCell,
      BiPredicate<String, String> inCell,
      Clock clock,
      Dialling dialling,
      LinkHandler links) {
    this.self = self;
    this.inCell = inCell;
    this.clock = clock;
    this.dialling = dialling;
    this.links = links;
    seedMachines = seedsByCell.values().stream().mapToInt(List::size).sum();
    seedsByCell.forEach(
        (listing, addresses) -> {
          Seeds listed = new Seeds(addresses.size());
          seeds.add(dialling.dial(addresses, Records.protocolOfSeeds(listing), listed, listed));
        });
  }

  private synchronized boolean isCrowd() {
    return Math.max(seedMachines, discovered.size() + seeded.size()) > CROWD;
  }

  /** Takes the word of a controller. */
  void discover(String name, String cell, Address address) {
    discover(name, cell, address, /* hurries= */ true);
  }

  /** Takes the word of a server that has just dialled in. */
  synchronized void called(String name, String cell, Address address) {
    callers.merge(name, 1, Integer::sum);
    discover(name, cell, address);
  }

  /** Says that a link has closed on which a server {@link #called}. */
  synchronized void hungUp(String name) {
    if (callers.merge(name, -1, (had, more) -> had == 1 ? null : had + more) == null) {
      dialledBack.remove(name);
      Discovered known = discovered.get(name);
      if (known != null) {
        known.seenNanos = clock.nanos();
        known.dialIfUnneededBefore();
      }
    }
  }

  /** Gives a caller a second link, whatever its cell. */
  synchronized void dialBack(String name) {
    Discovered known = discovered.get(name);
    if (callers.containsKey(name) && dialledBack.add(name) && known != null) {
      known.dialIfUnneededBefore();
    }
  }

  private synchronized void discover(String name, String cell, Address address, boolean hurries) {
    Discovered known = discovered.get(name);
    if (closed || name.equals(self) || seeded.contains(name)) {
      return;
    }
    if (known != null && known.address.equals(address) && known.cell.equals(cell)) {
      known.seenNanos = clock.nanos();
      if (hurries && known.open == 0 && known.needsLink()) {
        known.dialer.hurry();
      }
      return;
    }
    forget(name);
    if (discovered.size() >= MAX_DISCOVERED) {
      forgetUnlinked(0);
    }
    if (discovered.size() < MAX_DISCOVERED) {
      discovered.put(name, new Discovered(name, cell, address));
    } else if (!warned) {
      warned = true;
      LOG.error("The fleet has over {} servers, so some are left out: split it", Pool.MAX_SERVERS);
    }
  }

  /**
   * Takes a third server's word, which counts only where there is no better.
   *
   * @param hurries whether a lost peer is likely to be within reach again
   */
  synchronized void hearOf(String name, String cell, Address address, boolean hurries) {
    Discovered known = discovered.get(name);
    if (known == null || !known.isLinked()) {
      discover(name, cell, address, hurries);
    }
  }

  void forgetDeparted() {
    forgetUnlinked(FORGOTTEN_NANOS);
    seeds.forEach(Dialer::review);
  }

  private synchronized void forgetUnlinked(long forNanos) {
    long nowNanos = clock.nanos();
    for (var entry : Map.copyOf(discovered).entrySet()) {
      if (!entry.getValue().isLinked() && nowNanos - entry.getValue().seenNanos >= forNanos) {
        forget(entry.getKey());
      }
    }
  }

  private void forget(String name) {
    Discovered gone = discovered.remove(name);
    if (gone != null) {
      gone.dialer.close();
      gone.release();
    }
  }

  synchronized void close() {
    closed = true;
    seeds.forEach(Dialer::close);
    List.copyOf(discovered.keySet()).forEach(this::forget);
  }

  /** The seeds that are listed under one name. */
  private final class Seeds implements LinkHandler, DialRule {
    private int machines;

    Seeds(int listed) {
      machines = listed;
    }

    @Override
    public DialPace pace() {
      return pace;
    }

    @Override
    public void found(int count) {
      synchronized (Membership.this) {
        seedMachines += count - machines;
        machines = count;
      }
    }

    @Override
    public Turn turnOf(InetSocketAddress machine) {
      synchronized (Membership.this) {
        return !isCrowd() ? Turn.NOW : byMachine.containsKey(machine) ? Turn.NONE : Turn.LAST;
      }
    }

    @Override
    public boolean watchesNames() {
      return !isCrowd();
    }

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

  private final class Discovered implements LinkHandler, DialRule {
    final String name;
    final String cell;
    final Address address;
    final Dialer dialer;
    long seenNanos = clock.nanos();
    int open;

    /** Whether its dialer has been told that there is no need to dial. */
    private boolean unneeded;

    private @Nullable InetSocketAddress machine;

    Discovered(String name, String cell, Address address) {
      this.name = name;
      this.cell = cell;
      this.address = address;
      this.dialer = dialling.dial(List.of(address), Records.protocol(cell), this, this);
    }

    boolean isLinked() {
      return open > 0 || callers.containsKey(name);
    }

    void dialIfUnneededBefore() {
      if (unneeded) {
        unneeded = false;
        dialer.hurry();
      }
    }

    @Override
    public DialPace pace() {
      return pace;
    }

    boolean needsLink() {
      return !callers.containsKey(name) || dialledBack.contains(name) || inCell.test(name, cell);
    }

    @Override
    public Turn turnOf(InetSocketAddress found) {
      synchronized (Membership.this) {
        if (discovered.get(name) == this) {
          release();
          machine = found;
          byMachine.put(found, this);
        }
        unneeded = !needsLink();
        if (unneeded || !isCrowd()) {
          return unneeded ? Turn.NONE : Turn.NOW;
        }
        if (callers.containsKey(name)) {
          return Turn.LATE;
        }
        // Of two servers that start together just one is late, and each is to half of its peers.
        boolean late = Neighbour.idOf(self) - Neighbour.idOf(name) < 0;
        return late && !inCell.test(name, cell) ? Turn.LATE : Turn.USUAL;
      }
    }

    void release() {
      if (machine != null) {
        byMachine.remove(machine, this);
      }
    }

    @Override
    public boolean watchesNames() {
      return false;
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
