package io.tailblame.lab.sim;

import static java.util.Objects.requireNonNull;

import io.tailblame.engine.Engine;
import io.tailblame.engine.PeerMessage;
import io.tailblame.engine.Pool;
import java.util.function.Consumer;

/** The servers that pool their memory, and the network between them. */
final class SimCell {
  /** About what a message, or one result in it, takes on the wire besides keys and values. */
  private static final int FIELDS_BYTES = 28;

  final Directory members = new Directory();

  /** Adds a member, before the run. */
  void add(SimServer server) {
    members.add(server);
  }

  Pool join(SimServer server, Engine engine) {
    Pool pool = engine.joinCell(server.name(), (peer, message) -> send(server, peer, message));
    pool.setMembers(members.names(server));
    return pool;
  }

  /** Tells the others that their connections to a killed server have closed. */
  void disconnect(SimServer killed) {
    String name = killed.name();
    for (SimServer other : members.servers()) {
      if (other.world.setup.allocator().pooling()
          && other.index != killed.index
          && killed.reaches(other)) {
        Consumer<SimServer.Run> closed = run -> requireNonNull(run.pool()).unreachable(name);
        killed.machine.send(
            Task.of(other.machine, () -> other.receive(closed)), killed.machine.nanos());
      }
    }
  }

  private void send(SimServer from, String peer, PeerMessage message) {
    from.tally.peerBytes += wireBytes(message);
    SimServer to = members.find(peer);
    if (to != null && from.reaches(to)) {
      from.machine.send(new Delivery(from.name(), to, message), from.machine.nanos());
    }
  }

  private static final class Delivery extends Task implements Consumer<SimServer.Run> {
    private final String from;
    private final SimServer to;
    private final PeerMessage message;

    Delivery(String from, SimServer to, PeerMessage message) {
      super(to.machine);
      this.from = from;
      this.to = to;
      this.message = message;
    }

    @Override
    void announce() {
      if (message instanceof PeerMessage.Ask ask) {
        to.asked.addAll(ask.wanted());
      }
    }

    @Override
    void run() {
      to.warmAsked();
      to.receive(this);
    }

    @Override
    public void accept(SimServer.Run run) {
      requireNonNull(run.pool()).receive(from, message);
    }
  }

  private static long wireBytes(PeerMessage message) {
    long bytes = FIELDS_BYTES;
    if (message instanceof PeerMessage.Ask ask) {
      for (PeerMessage.Wanted wanted : ask.wanted()) {
        bytes += wanted.backend().length() + wanted.key().length();
      }
    } else if (message instanceof PeerMessage.Reply reply) {
      for (PeerMessage.Result result : reply.results()) {
        bytes += FIELDS_BYTES;
        bytes += result instanceof PeerMessage.Found found ? found.value().sizeBytes() : 0;
      }
    }
    return bytes;
  }
}
