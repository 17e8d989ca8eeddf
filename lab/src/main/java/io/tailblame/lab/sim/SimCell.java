package io.tailblame.lab.sim;

import static java.util.Objects.requireNonNull;

import io.tailblame.engine.Engine;
import io.tailblame.internal.peer.Frame;
import io.tailblame.internal.peer.PeerNetwork;
import io.tailblame.internal.peer.Pool;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;

/** One cell's servers, and the network between them and the rest of the fleet. */
final class SimCell {
  /** How long a message between zones takes. */
  private static final long ZONE_HOP_NANOS = 1_000_000;

  final String name;
  final Directory members;

  /** Takes the directory that all the cells share. */
  SimCell(String name, Directory members) {
    this.name = name;
    this.members = members;
  }

  /** Adds a member, before the run. */
  void add(SimServer server) {
    members.add(server, name);
  }

  Pool join(SimServer server, Host process, Engine engine) {
    Pool pool = engine.joinCell(server.name(), new Network(server, process), engine.scheduler());
    members.nameMembers(server, pool);
    return pool;
  }

  /** Tells the others that their connections to a killed server have closed. */
  void disconnect(SimServer killed) {
    String name = killed.name();
    for (SimServer other : members.fleet()) {
      if (other.world.setup.allocator().pooling()
          && other.index != killed.index
          && killed.reaches(other)) {
        Consumer<SimServer.Run> closed = run -> requireNonNull(run.pool()).unreachable(name);
        killed.machine.send(
            Task.of(other.machine, () -> other.receive(closed)), killed.machine.nanos());
      }
    }
  }

  /** The network as one process sees it. */
  private final class Network implements PeerNetwork {
    private final SimServer from;
    private final Host process;

    Network(SimServer from, Host process) {
      this.from = from;
      this.process = process;
    }

    @Override
    public void send(String peer, Frame frame) {
      from.tally.peerBytes += frame.sizeBytes();
      process.spend(from.world.setup.capacity().frameNanos());
      SimServer to = members.find(peer);
      if (to != null && from.reaches(to)) {
        boolean crossesZones = from.zone() != to.zone();
        from.tally.zoneBytes += crossesZones ? frame.sizeBytes() : 0;
        long leavesNanos = from.sending.carry(peer, frame.sizeBytes(), from.machine.nanos());
        byte[] bytes = Arrays.copyOf(frame.array(), frame.length());
        from.machine.send(
            new Delivery(from.name(), to, bytes, frame.sizeBytes()),
            leavesNanos + (crossesZones ? ZONE_HOP_NANOS - VirtualTime.HOP_NANOS : 0));
      }
    }

    @Override
    public long receivedBytes() {
      return from.receiving.carriedBytes(process.nanos());
    }

    @Override
    public long departedBytes() {
      return from.sending.carriedBytes(process.nanos());
    }

    @Override
    public long backlogBytes() {
      return from.sending.backlogBytes(process.nanos());
    }

    @Override
    public long backlogBytes(String peer) {
      return from.sending.backlogBytes(peer, process.nanos());
    }

    /** Drops have a connection of their own. */
    @Override
    public long dropBacklogBytes(String peer) {
      return 0;
    }
  }

  /** A frame waits for those ahead of it at each end. A short one's own time is in the delay. */
  private static final class Delivery extends Task implements Consumer<SimServer.Run> {
    private final String from;
    private final SimServer to;
    private final byte[] bytes;
    private final long sizeBytes;

    Delivery(String from, SimServer to, byte[] bytes, long sizeBytes) {
      super(to.machine);
      this.from = from;
      this.to = to;
      this.bytes = bytes;
      this.sizeBytes = sizeBytes;
    }

    @Override
    void run() {
      long nowNanos = to.machine.nanos();
      long takenNanos =
          to.receiving.carry(from, sizeBytes, nowNanos)
              + Math.max(0, to.receiving.nanosFor(sizeBytes) - VirtualTime.HOP_NANOS);
      if (takenNanos - nowNanos < VirtualTime.HOP_NANOS) {
        to.receive(this);
      } else {
        to.machine.at(takenNanos, () -> to.receive(this));
      }
    }

    @Override
    public void accept(SimServer.Run run) {
      run.host().spend(to.world.setup.capacity().frameNanos());
      requireNonNull(run.pool()).receive(from, ByteBuffer.wrap(bytes));
    }
  }
}
