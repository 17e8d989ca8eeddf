package io.tailblame.engine;

import io.tailblame.data.Key;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which server is home to which keys. Immutable.
 *
 * <p>Keys fall into a fixed number of slots, and each slot goes to the server that scores highest
 * for it (rendezvous hashing), so a lookup is one array read, and a server that comes or goes moves
 * only its own slots.
 */
final class Homes {
  /** A slot's owner is one unsigned byte, and 0 is this server. */
  static final int MAX_PEERS = 255;

  private static final int SLOT_BITS = 14;
  private static final int SLOTS = 1 << SLOT_BITS;

  private final @Nullable Peer[] servers;
  private final long[] seeds;
  private final byte[] owners;

  private Homes(@Nullable Peer[] servers, long[] seeds, byte[] owners) {
    this.servers = servers;
    this.seeds = seeds;
    this.owners = owners;
  }

  /** Spreads the keys over this server and those of its peers that are prompt. */
  static Homes of(String self, List<Peer> peers) {
    @Nullable Peer[] servers = new Peer[peers.size() + 1];
    long[] seeds = new long[servers.length];
    seeds[0] = Key.of(self).hash();
    for (int server = 1; server < servers.length; server++) {
      Peer peer = peers.get(server - 1);
      servers[server] = peer;
      seeds[server] = Key.of(peer.name).hash();
    }
    Homes homes = new Homes(servers, seeds, new byte[SLOTS]);
    for (int slot = 0; slot < SLOTS; slot++) {
      homes.owners[slot] = homes.bestFor(slot);
    }
    return homes;
  }

  /** Returns the key's home, or null if that is this server. */
  @Nullable Peer of(Key key) {
    return servers[Byte.toUnsignedInt(owners[(int) (key.hash() >>> (Long.SIZE - SLOT_BITS))])];
  }

  /** Returns the homes after one peer has become prompt or ceased to be. */
  Homes afterChangeOf(Peer peer) {
    int changed = Arrays.asList(servers).indexOf(peer);
    if (changed < 0) {
      return this;
    }
    byte[] next = owners.clone();
    for (int slot = 0; slot < SLOTS; slot++) {
      int owner = Byte.toUnsignedInt(owners[slot]);
      if (!peer.prompt && owner == changed) {
        next[slot] = bestFor(slot);
      } else if (peer.prompt && score(changed, slot) > score(owner, slot)) {
        next[slot] = (byte) changed;
      }
    }
    return new Homes(servers, seeds, next);
  }

  private byte bestFor(int slot) {
    int best = 0;
    long bestScore = score(0, slot);
    for (int server = 1; server < servers.length; server++) {
      Peer peer = servers[server];
      if (peer != null && peer.prompt && score(server, slot) > bestScore) {
        best = server;
        bestScore = score(server, slot);
      }
    }
    return (byte) best;
  }

  /** The output of the SplitMix64 generator that the server's name seeds, at step {@code slot}. */
  private long score(int server, int slot) {
    long mixed = seeds[server] + slot * 0x9e3779b97f4a7c15L;
    mixed = (mixed ^ (mixed >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
