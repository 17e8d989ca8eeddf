package io.tailblame.lab.sim;

import io.tailblame.engine.PeerMessage;
import io.tailblame.engine.Pool;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/** The servers that pool their memory, and the network between them. */
final class SimCell {
  /** About what a message, or one result in it, takes on the wire besides keys and values. */
  private static final int FIELDS_BYTES = 28;

  private final World world;
  private final Map<String, SimServer> members = new LinkedHashMap<>();

  SimCell(World world) {
    this.world = world;
  }

  void add(SimServer server) {
    members.put(server.name, server);
  }

  Collection<String> members() {
    return members.keySet();
  }

  /** Sends a message. One for a dead server is lost. */
  void send(SimServer from, String peer, PeerMessage message) {
    SimServer to = members.get(peer);
    SimServer.Run run = to == null ? null : to.run();
    Pool pool = run == null ? null : run.pool();
    if (run != null && pool != null) {
      world.scores.peerBytes(world.nanos(), wireBytes(message));
      world.time.afterHop(
          new Task(run.host()) {
            @Override
            void run() {
              pool.receive(from.name, message);
            }
          });
    }
  }

  /** Tells the others that their connections to a killed server have closed. */
  void disconnect(SimServer killed) {
    for (SimServer server : members.values()) {
      SimServer.Run run = server.run();
      Pool pool = run == null ? null : run.pool();
      if (run != null && pool != null) {
        run.host().deliver(() -> pool.unreachable(killed.name));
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
