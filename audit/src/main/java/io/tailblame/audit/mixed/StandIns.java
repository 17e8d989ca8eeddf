package io.tailblame.audit.mixed;

import static io.tailblame.audit.Backend.CATALOG;
import static io.tailblame.audit.Backend.ORDERS;
import static io.tailblame.audit.Backend.STOCK;

import io.tailblame.audit.Backend;
import io.tailblame.audit.Child;
import io.tailblame.audit.Fleet.Relay;
import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.PageJudge;
import io.tailblame.audit.Promise;
import io.tailblame.audit.Striker;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Threads.Task;
import io.tailblame.audit.Verdict;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Takes both relays away, and sees that a few servers keep the entries alive, and stop once a relay
 * is back. There is no other load, which would fetch the entries again unseen.
 */
final class StandIns {
  private static final List<Backend> RELAYED = List.of(CATALOG, STOCK, ORDERS);

  /** What a fleet of one zone has for each feed. */
  private static final int STAND_INS = 2;

  /** Longer than a lease and a change table's start together. */
  private static final int AWAY_MS = 6000;

  /** Servers go back within 5 s, and stand-ins close the feed 10 s later. */
  private static final double RETURN_MS = 15_000 + PageJudge.RECOVERY_MS;

  private static final int COUNTING_MS = 1000;

  private final MixedFleet fleet;
  private final History history;
  private final Verdict verdict;
  private final Striker striker;
  private final ReadBack readBack;

  private StandIns(MixedFleet fleet, History history, Verdict verdict, SplittableRandom random) {
    this.fleet = fleet;
    this.history = history;
    this.verdict = verdict;
    striker = new Striker(history, random);
    readBack = new ReadBack(fleet, history);
  }

  static void run(MixedFleet fleet, History history, Verdict verdict, SplittableRandom random)
      throws Exception {
    var standIns = new StandIns(fleet, history, verdict, random);
    standIns.loseRelays("KILL", relay -> relay.end("KILL"), Child::restart);
    standIns.loseRelays("STOP", relay -> relay.signal("STOP"), relay -> relay.signal("CONT"));
  }

  private void loseRelays(String how, Threads.Step<Child> lose, Threads.Step<Child> mend)
      throws Exception {
    List<Child> relays = fleet.relays.stream().map(Relay::child).toList();
    Threads.sleep(AWAY_MS);
    Task away =
        () -> {
          keepsEntries("the relays' " + how, Threads.forEach(relays, lose));
          countReaders("after the relays' " + how, STAND_INS);
          keepsEntries("each server's pause, with no relay", this::pauseEachServer);
          keepsEntries("the relays' return", Threads.forEach(relays, mend));
        };
    striker.during("relays", how, Effect.NONE, away);
    Threads.sleep(RETURN_MS - AWAY_MS);
    countReaders("after the relays' return", 0);
  }

  private void pauseEachServer() throws Exception {
    for (Server server : fleet.servers) {
      striker.pause(server.child(), Effect.SERVER_DOWN, PageJudge.STALE_MS + 500);
    }
  }

  private void keepsEntries(String what, Task fault) throws Exception {
    Task settled =
        () -> {
          fault.run();
          Threads.sleep(AWAY_MS);
        };
    history.revivals.addAll(readBack.across(what, RELAYED, settled));
  }

  private void countReaders(String when, int expected) {
    var readers = fleet.service(CATALOG).feedReaders;
    readers.clear();
    Threads.sleep(COUNTING_MS);
    List<String> servers = readers.stream().filter(name -> name.startsWith("server")).toList();
    verdict.check(
        Promise.STAND_INS,
        servers.size() <= expected && servers.isEmpty() == (expected == 0),
        () -> "%s, by %.0f, the feed was read by %s".formatted(when, History.now(), servers));
  }
}
