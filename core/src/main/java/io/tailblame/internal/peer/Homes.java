package io.tailblame.internal.peer;

import io.tailblame.data.Key;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Where keys live at one moment, among the servers of a cell or of the whole fleet. Any thread may
 * call it.
 *
 * <p>Misses go to the servers that <em>hold</em> keys now, and entries are put on those that will
 * <em>receive</em> them. The two differ while a server fills or leaves. A holder that does not
 * {@linkplain Intake take} a key has a stand-in for it.
 */
final class Homes {
  /** A miss goes no further than this down the prompt homes of its key. */
  private static final int HOMES_TRIED = 3;

  /** So many servers after a key's home may stand in for it. */
  private static final int STAND_INS = 3;

  /** The homes within this server's cell. A cell's own is itself. */
  final Homes cell;

  final Placement holders;
  final Placement receivers;

  /** Has the servers that are silent or filling too. */
  private final Placement ranked;

  private final Peer self;
  private final Map<Long, Homes> byBackend = new ConcurrentHashMap<>();

  /** Makes a cell's homes or, given those, the fleet's. */
  Homes(Peer self, Ranking ranking, @Nullable Homes cell) {
    this.cell = cell == null ? this : cell;
    this.self = self;
    ranked = new Placement(ranking, server -> true);
    holders = ranked.only(Peer::holdsKeys);
    receivers = ranked.only(Peer::receivesKeys);
  }

  private Homes(Homes fleet, Predicate<Peer> kept) {
    cell = fleet.cell;
    self = fleet.self;
    ranked = fleet.ranked.only(kept);
    holders = fleet.holders.only(kept);
    receivers = fleet.receivers.only(kept);
  }

  /** Returns the homes of all the servers that pool one key of a backend. */
  Homes of(PooledBackend backend, Key key) {
    if (cell == this || !backend.leavesCell(key)) {
      return cell;
    }
    Having known = backend.homes;
    if (known == null || known.fleet != this) {
      known = new Having(this, byBackend.computeIfAbsent(backend.id, this::having));
      backend.homes = known;
    }
    return known.homes;
  }

  /** Those of a fleet's homes that have one backend, which remembers them. */
  record Having(Homes fleet, Homes homes) {}

  private Homes having(long backendId) {
    Homes some = new Homes(this, server -> server.inCell || server.has(backendId));
    return some.ranked.servers().stream().allMatch(server -> server.inCell) ? cell : some;
  }

  /** Returns whether the key's fleet home is in another cell. */
  boolean isInOtherCell(PooledBackend backend, Key key) {
    Peer first = cell == this ? null : of(backend, key).first(key);
    return first != null && !first.inCell;
  }

  /** Returns the server that is asked first for a key, which may be this one. */
  @Nullable Peer first(Key key) {
    Peer best = holders.first(key);
    return best == null || best == self || Intake.takes(best, key) ? best : standIn(best, key);
  }

  /**
   * Returns who is asked for a key that its home leaves out. A server of another zone is preferred,
   * since it has the key's spare. If the next few leave the key out too, it stays with its home.
   */
  private Peer standIn(Peer home, Key key) {
    Peer standIn = home;
    for (Peer next : holders.homes(key, 1 + STAND_INS)) {
      // This server would have to ask an avoided home by the very way that stalls.
      if (Intake.takes(next, key) && !(home.avoided && next == self)) {
        if (cell == this || !next.zone.equals(home.zone)) {
          return next;
        }
        standIn = standIn == home ? next : standIn;
      }
    }
    return standIn;
  }

  /** Returns the first that passes a test, of the few that a miss may try. */
  @Nullable Peer first(Key key, Predicate<Peer> wanted) {
    Peer first = first(key);
    return first == null || wanted.test(first) ? first : firstHolder(key, wanted);
  }

  /** Does the same, whether or not they take the key. */
  @Nullable Peer firstHolder(Key key, Predicate<Peer> wanted) {
    return holders.homes(key, HOMES_TRIED).stream().filter(wanted).findFirst().orElse(null);
  }

  /** Returns the key's home if that is another server, which answers but leaves the key out. */
  @Nullable Peer lateHome(Key key) {
    Peer best = holders.first(key);
    return best == null || best == self || Intake.takes(best, key) ? null : best;
  }

  /** Returns the best server that is asked for keys and is in neither of two zones. */
  @Nullable Peer firstOutside(String zone, String otherZone, Key key) {
    return holders.first(
        key, server -> !server.zone.equals(zone) && !server.zone.equals(otherZone));
  }

  /** Does the same, but prefers one that takes the key. */
  @Nullable Peer witnessOutside(String zone, String otherZone, Key key) {
    Peer best = firstOutside(zone, otherZone, key);
    return best == null || Intake.takes(best, key)
        ? best
        : holders.homes(key, Integer.MAX_VALUE).stream()
            .filter(next -> next.zone.equals(best.zone) && Intake.takes(next, key))
            .findFirst()
            .orElse(best);
  }

  /**
   * Returns the key's best-ranked server, whether or not it answers, or null if it has a stand-in.
   */
  @Nullable Peer rightfulHome(Key key) {
    Peer best = ranked.first(key);
    return best == null || best.takesAllAsks() || best != holders.first(key) || best == first(key)
        ? best
        : null;
  }

  /** Returns the key's best-ranked server, whether or not it is asked. */
  @Nullable Peer bestRanked(Key key) {
    return ranked.first(key);
  }

  /** Returns whether the key's best-ranked server is passed over as silent. */
  boolean passesOverHome(Key key) {
    Peer best = holders == ranked ? null : ranked.first(key);
    return best != null && best.phase.holds() && best != holders.first(key);
  }

  /** Returns whether every ranked server is asked for its keys. */
  boolean isWhole() {
    return holders == ranked;
  }
}
