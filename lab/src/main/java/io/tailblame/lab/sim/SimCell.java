package io.tailblame.lab.sim;

import io.tailblame.engine.Engine;
import io.tailblame.engine.PeerMessage;
import io.tailblame.engine.Pool;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The servers that pool their memory, and the network between them. */
final class SimCell {
  /** About what a message, or one result in it, takes on the wire besides keys and values. */
  private static final int FIELDS_BYTES = 28;

  private final Map<String, SimServer> members = new LinkedHashMap<>();

  /** Adds a member, before the run. */
  void add(SimServer server) {
    members.put(server.name, server);
  }

  Pool join(SimServer server, Engine engine) {
    String self = server.name;
    Pool pool =
        engine.joinCell(
            self,
            (peer, message) -> {
              server.tally.peerBytes += wireBytes(message);
              send(server, members.get(peer), theirs -> theirs.receive(self, message));
            });
    pool.setMembers(members.keySet());
    return pool;
  }

  /** Tells the others that their connections to a killed server have closed. */
  void disconnect(SimServer killed) {
    for (SimServer other : members.values()) {
      if (other.world.setup.allocator().pooling() && other.index != killed.index) {
        send(killed, other, theirs -> theirs.unreachable(killed.name));
      }
    }
  }

  private static void send(SimServer from, @Nullable SimServer to, Consumer<Pool> message) {
    if (to != null) {
      from.machine.send(new Delivery(to, message), from.machine.nanos());
    }
  }

  private static final class Delivery extends Task implements Consumer<SimServer.Run> {
    private final SimServer to;
    private final Consumer<Pool> message;

    Delivery(SimServer to, Consumer<Pool> message) {
      super(to.machine);
      this.to = to;
      this.message = message;
    }

    @Override
    void run() {
      to.receive(this);
    }

    @Override
    public void accept(SimServer.Run run) {
      if (run.pool() != null) {
        message.accept(run.pool());
      }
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
