package io.tailblame.internal.peer;

import static java.util.Objects.requireNonNull;

import io.tailblame.data.Key;
import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.time.Clock;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The rest of the fleet, as a pool whose members are cells. Guarded by the pool's lock, but for
 * {@link #ownerOf}.
 *
 * <p>Cells are ranked for each key as servers are within a cell. The first that answers
 * <em>owns</em> the key, and the key's home in that cell is its <em>fleet home</em>. Only the fleet
 * home fetches:
 *
 * <pre>
 *     this cell         |      the owner
 * server ---> home -----|---> gateway ---> fleet home ---> backend
 * </pre>
 *
 * <p>A server knows only a few {@link Gateways} of each other cell. The gateway knows who in its
 * cell is filling, leaving or silent, so nobody outside has to. The hop between cells is made by a
 * second {@link PeerClient}, so a silent cell is passed over just as a silent server is.
 *
 * <p>An ask leaves its cell at most once, and a fetch waits only for the backend. So cells that
 * each take the other for the owner cannot wait for each other: they cost one more fetch.
 */
final class OtherCells {
  /** Keeps the names of cells apart from those of servers, which are on one line. */
  private static final String PREFIX = "cell\n";

  final String ownName;
  final Gateways gateways;
  final PeerClient client;

  private final Members ownCell;
  private final Members cells;

  /** Whether values may be taken from other cells. */
  private volatile boolean open;

  /** Takes a random {@code run} of its own, and what calls the client's watch after a delay. */
  OtherCells(
      String ownName,
      long run,
      Members ownCell,
      PeerNetwork network,
      Frame frame,
      LongSupplier lateNanos,
      LongConsumer watchIn) {
    this.ownName = ownName;
    this.ownCell = ownCell;
    gateways = new Gateways(network);
    cells = new Members(PREFIX + ownName, run, 1, gateways, frame, new RoundTrips(lateNanos));
    cells.self.phase = Phase.SERVING;
    client = new PeerClient(cells, gateways, frame, watchIn, search -> null);
  }

  static boolean isCell(String peerName) {
    return peerName.startsWith(PREFIX);
  }

  void set(CellMap map, long nowNanos) {
    cells.set(
        map.gateways().keySet().stream().map(PREFIX::concat).toList(), ownCell::remember, nowNanos);
    ownCell.setOtherCells(cells.peers());
    cells.weigh(cell -> map.weights().getOrDefault(nameOf(cell), 0), nowNanos);
    Map<Peer, List<String>> servers = new HashMap<>();
    cells
        .peers()
        .forEach(cell -> servers.put(cell, requireNonNull(map.gateways().get(nameOf(cell)))));
    review();
    gateways.set(servers);
    cells.peers().forEach(cell -> cells.ping(cell, nowNanos));
  }

  private static String nameOf(Peer cell) {
    return cell.name.substring(PREFIX.length());
  }

  boolean exist() {
    return !cells.peers().isEmpty();
  }

  /** Returns the cell that owns a key, or null if this one does or that one lacks the backend. */
  @Nullable Peer ownerOf(PooledBackend backend, Key key) {
    Peer owner = open && backend.leavesCell(key) ? cells.homeOf(key) : null;
    return owner != null && Arrays.binarySearch(owner.backendIds, backend.id) >= 0 ? owner : null;
  }

  /** Returns whether the key's home here should ask another cell for it. */
  boolean shouldAsk(PooledBackend backend, Key key, Clock clock) {
    Peer owner = ownerOf(backend, key);
    if (owner == null || owner.isBehindOnDrops(backend.id)) {
      return false;
    }
    Letdowns letdowns = owner.letdowns.isEmpty() ? null : owner.letdowns.get(backend.id);
    // If fetches are slow here too, the backend is in trouble, and more of them would make it
    // worse.
    return letdowns == null
        || !letdowns.areManyAndRecent(clock.nanos())
        || !backend.fetcher().answersWithin(backend.deadlineNanos() * 7 / 10);
  }

  /** Takes a ping from any server of another cell, or a pong from a gateway. */
  void onStatus(
      String server, MessageKind kind, ByteBuffer in, BackendTable backends, long nowNanos) {
    if (kind == MessageKind.PING && ownCell.self.phase == Phase.SERVING) {
      gateways.offer(backends);
      cells.onStatus(server, kind, in, nowNanos);
    } else if (kind == MessageKind.PONG && gateways.answered(server)) {
      Peer cell = requireNonNull(gateways.cellOf(server));
      cells.onStatus(cell.name, kind, in, nowNanos);
      cell.backendIds =
          LongStream.generate(in::getLong).limit(in.remaining() / Long.BYTES).sorted().toArray();
    }
  }

  /** Returns the name under which a gateway's cell is a peer, or else a name that none has. */
  String cellNameOf(String server) {
    Peer cell = gateways.cellOf(server);
    return cell == null ? "" : cell.name;
  }

  void unreachable(String server, long nowNanos, Dispatch dispatch) {
    Peer cell = gateways.cellOf(server);
    if (cell != null && cell.prompt && gateways.isInUse(server)) {
      cells.setPrompt(cell, false, nowNanos);
      cells.ping(cell, nowNanos);
      client.review(nowNanos, dispatch);
    }
  }

  void tick(long nowNanos) {
    review();
    cells.tick(nowNanos);
    client.tick(nowNanos);
    for (Peer cell : cells.peers()) {
      // With no asks, nothing else would show that a gateway has fallen silent.
      boolean owed =
          cell.pingedNanos == Peer.NO_PING
              && cell.drops.values().stream().anyMatch(it -> it.silent);
      if (cell.prompt && (owed || gateways.awaitsFirst(cell))) {
        cells.ping(cell, nowNanos);
      }
    }
  }

  /** An earlier release tells no other cell of its drops, so their values could undo one. */
  private void review() {
    open = ownCell.peers().stream().allMatch(peer -> !peer.hasSpoken() || peer.knowsFormatThree());
  }
}
