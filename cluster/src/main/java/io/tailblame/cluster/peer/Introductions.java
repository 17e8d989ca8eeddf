package io.tailblame.cluster.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Wire;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets servers learn of each other from their peers, for a fixed number of messages a second. Only
 * the links' loop may call it.
 *
 * <p>A server now and then sends one peer a {@linkplain Records#CENSUS census}: a few sums over the
 * servers that it has links with. The peer names its own servers wherever its sums differ. So a
 * newcomer learns the whole fleet from its first link, servers that any chain of links joins find
 * each other, and servers that agree say nothing more.
 */
final class Introductions {
  private static final int SUMS = 32;

  /** Its first few links each get a census as they open, and after that one a second does. */
  private static final int BURST = 8;

  private static final long GAP_NANOS = MILLISECONDS.toNanos(1000);

  /** One peer is asked each second until the links have been the same for this long. */
  private static final long SETTLED_NANOS = SECONDS.toNanos(10);

  /** Sends a record on a link. */
  @FunctionalInterface
  interface Sender {
    void send(PeerLink link, byte kind, long number, ByteBuf bytes);
  }

  /** A server as it last described itself, and the links on which it has done so. */
  private static final class Linked {
    final List<PeerLink> links = new ArrayList<>(1);
    String cell;
    Address address;

    Linked(String cell, Address address) {
      this.cell = cell;
      this.address = address;
    }
  }

  private final String self;
  private final Sender sender;
  private final Map<String, Linked> linked = new HashMap<>();
  private final Map<String, Integer> serversByCell = new HashMap<>();
  private final long[] sums = new long[SUMS];
  private long spentUntilNanos = Long.MIN_VALUE;
  private long changedNanos = Long.MIN_VALUE;
  private long askedNanos = Long.MIN_VALUE;

  Introductions(String self, Sender sender) {
    this.self = self;
    this.sender = sender;
    toggle(Neighbour.idOf(self));
  }

  /** Takes what the server at the other end of a link says of itself. */
  void add(PeerLink link, String cell, Address address, long nowNanos) {
    if (link.peer.name.equals(self)) {
      return; // A server may be its own seed.
    }
    Linked server = linked.get(link.peer.name);
    if (server == null) {
      server = new Linked(cell, address);
      linked.put(link.peer.name, server);
      toggle(link.peer.id);
      changedNanos = nowNanos;
    } else {
      count(server.cell, -1);
    }
    count(cell, 1);
    server.cell = cell;
    server.address = address;
    server.links.add(link);
  }

  void remove(PeerLink link, long nowNanos) {
    Linked server = linked.get(link.peer.name);
    if (server != null && server.links.remove(link) && server.links.isEmpty()) {
      linked.remove(link.peer.name);
      count(server.cell, -1);
      toggle(link.peer.id);
      changedNanos = nowNanos;
    }
  }

  private void count(String cell, int change) {
    serversByCell.merge(cell, change, (had, more) -> had + more == 0 ? null : had + more);
  }

  private void toggle(long id) {
    sums[sumOf(id)] ^= id;
  }

  private static int sumOf(long id) {
    return (int) id & (SUMS - 1);
  }

  /** Returns whether it has a link with any server that gives its cell this name. */
  boolean reaches(String cell) {
    return serversByCell.containsKey(cell);
  }

  void forEachLinkTo(String name, Consumer<PeerLink> action) {
    Linked server = linked.get(name);
    if (server != null) {
      server.links.forEach(action);
    }
  }

  /**
   * Sends a census on a link that is opening, if the budget has room or it is the first to its
   * cell. Returns whether it did.
   */
  boolean greet(PeerLink link, String cell, long nowNanos) {
    long fromNanos = Math.max(spentUntilNanos, nowNanos - BURST * GAP_NANOS);
    boolean hasRoom = fromNanos + GAP_NANOS <= nowNanos;
    if (hasRoom || !reaches(cell)) {
      spentUntilNanos = hasRoom ? fromNanos + GAP_NANOS : fromNanos;
      sendCensus(link);
      return true;
    }
    return false;
  }

  /** Is called once a second. */
  void tick(long nowNanos) {
    boolean due = changedNanos > nowNanos - SETTLED_NANOS || askedNanos <= nowNanos - SETTLED_NANOS;
    PeerLink link = due ? anyLink() : null;
    if (link != null && link.link.format() >= Records.FORMAT) {
      askedNanos = nowNanos;
      sendCensus(link);
    }
  }

  private @Nullable PeerLink anyLink() {
    return linked.isEmpty()
        ? null
        : linked.values().stream()
            .skip(ThreadLocalRandom.current().nextInt(linked.size()))
            .map(server -> server.links.get(server.links.size() - 1))
            .findFirst()
            .orElse(null);
  }

  private void sendCensus(PeerLink link) {
    sender.send(link, Records.CENSUS, 0, Unpooled.copyLong(sums));
  }

  void answer(PeerLink link, ByteBuf census) {
    boolean[] differs = new boolean[SUMS];
    boolean any = false;
    for (int i = 0; i < SUMS; i++) {
      differs[i] = census.readLong() != sums[i];
      any |= differs[i];
    }
    if (any) {
      name(link, id -> differs[sumOf(id)]);
    }
  }

  /** Is for a server of release 0.9.0, which takes no census. */
  void nameAll(PeerLink link) {
    name(link, id -> true);
  }

  /** Names them in a new order each time, or every newcomer would dial the same server first. */
  private void name(PeerLink to, LongPredicate wanted) {
    List<Linked> named = new ArrayList<>();
    for (Linked server : linked.values()) {
      long id = server.links.get(0).peer.id;
      if (id != to.peer.id && wanted.test(id)) {
        named.add(server);
      }
    }
    Collections.shuffle(named, ThreadLocalRandom.current());
    ByteBuf contact = Unpooled.buffer();
    for (Linked server : named) {
      Wire.writeText(contact.clear(), server.links.get(0).peer.name);
      Wire.writeAddress(contact, server.address);
      Wire.writeText(contact, server.cell);
      sender.send(to, Records.CONTACT, 0, contact);
    }
  }
}
