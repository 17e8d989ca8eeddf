package io.tailblame.engine;

import io.tailblame.data.Key;
import io.tailblame.engine.PeerMessage.Ask;
import io.tailblame.engine.PeerMessage.Ping;
import io.tailblame.engine.PeerMessage.Pong;
import io.tailblame.engine.PeerMessage.Reply;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A server's part in its cell's pooled memory. Each key has a home server, which a local miss asks
 * before the backend.
 *
 * <p>Homes decide only where values are kept, never whether they are right, so servers may disagree
 * about who is in the cell. Any thread may call any method.
 */
public final class Pool {
  /** The most servers in one cell. */
  public static final int MAX_MEMBERS = Homes.MAX_PEERS + 1;

  private final Engine engine;
  private final String self;
  private final PeerNetwork network;
  private final Asker asker;

  Pool(Engine engine, String self, PeerNetwork network, long firstAskId) {
    this.engine = engine;
    this.self = self;
    this.network = network;
    this.asker = new Asker(engine, self, network, firstAskId);
  }

  /**
   * Names the cell's servers, with or without this one. A new one becomes home to its keys once it
   * has answered a ping, so naming one that is dead costs nothing.
   */
  public void setMembers(Collection<String> members) {
    List<String> peers = members.stream().filter(name -> !name.equals(self)).distinct().toList();
    if (peers.size() > Homes.MAX_PEERS) {
      throw new IllegalArgumentException(
          "a cell has at most " + MAX_MEMBERS + " servers; split the fleet into more cells");
    }
    asker.setPeers(peers);
  }

  /** Takes a message from a peer. */
  public void receive(String from, PeerMessage message) {
    if (message instanceof Ask ask) {
      new Answerer(network, from, ask, engine.scheduler().nanos()).answerFrom(engine);
    } else if (message instanceof Reply reply) {
      asker.onReply(from, reply);
    } else if (message instanceof Ping ping) {
      network.send(from, new Pong(ping.token()));
    } else if (message instanceof Pong pong) {
      asker.onPong(from, pong.token());
    }
  }

  /** Says that the connection to a peer broke, which is quicker than waiting to notice. */
  public void unreachable(String peer) {
    asker.onUnreachable(peer);
  }

  /** Makes every key at home here again. The engine may then join another cell. */
  public void leave() {
    engine.leaveCell(this);
  }

  @Nullable Peer homeOf(Key key) {
    return asker.homes().of(key);
  }

  void tick() {
    asker.tick();
  }
}
