package io.tailblame.audit.mixed;

import io.tailblame.audit.Backend;
import io.tailblame.audit.Child;
import io.tailblame.audit.Fleet.Controller;
import io.tailblame.audit.Fleet.Relay;
import io.tailblame.audit.History;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Fetch;
import io.tailblame.audit.HttpService;
import io.tailblame.audit.PageJudge;
import io.tailblame.audit.Promise;
import io.tailblame.audit.ServiceFaults;
import io.tailblame.audit.Striker;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Threads.Task;
import io.tailblame.audit.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Makes a backend queue until servers hold their fetches back, and then mends it. A price or a
 * budget must not outlast the queue, even if no controller is left to lift it. Nor may one lengthen
 * a plain outage.
 */
final class Jam {
  private static final Backend BACKEND = Backend.CATALOG;
  private static final int KEYS_PER_SECOND = 200;
  private static final int PATIENCE_MS = 20_000;
  private static final int PACED_MS = 3000;
  private static final int JUDGED_MS = 3000;
  private static final int TIMELY_MS = 450;
  private static final List<Integer> OUTAGES_MS = List.of(2700, 6000);

  /** How long a mended backend is watched, once its excuse has run out. */
  private static final int WATCH_MS = 3000;

  private final MixedFleet fleet;
  private final History history;
  private final Verdict verdict;
  private final Striker striker;

  private Jam(MixedFleet fleet, History history, Verdict verdict, Striker striker) {
    this.history = history;
    this.fleet = fleet;
    this.verdict = verdict;
    this.striker = striker;
  }

  static void run(MixedFleet fleet, History history, Verdict verdict, SplittableRandom random)
      throws Exception {
    var jam = new Jam(fleet, history, verdict, new Striker(history, random));
    Threads.sleep(PageJudge.RECOVERY_MS);
    jam.jam(() -> {});
    jam.withControllersLost();
    for (int millis : OUTAGES_MS) {
      jam.outage(millis);
    }
  }

  /**
   * A backend stalls, and comes back a little slower than the goal, with no queue. That fails no
   * lookup by itself, so it must fail none through a budget that the stall left behind.
   */
  static void halfMended(MixedFleet fleet, History history, SplittableRandom random)
      throws Exception {
    var striker = new Striker(history, random);
    HttpService service = fleet.service(BACKEND);
    Task stall = () -> service.delayMs = 1700;
    Task limp = () -> service.delayMs = ServiceFaults.BEARABLE_MS;
    Task mend = () -> service.delayMs = 1;
    watch();
    striker.hold(BACKEND.host(), "takes 1700 ms", Effect.BACKEND_DOWN, 6000, stall, limp);
    String what = "takes " + ServiceFaults.BEARABLE_MS + " ms";
    striker.hold(BACKEND.host(), what, Effect.NONE, 0, Jam::watch, mend);
  }

  /**
   * Three backends stall with no queue, which a budget cannot help. The relays stay away for
   * longer, so that the mended backends meet many misses.
   */
  private void outage(int millis) throws Exception {
    HttpService service = fleet.service(BACKEND);
    Effect down = Effect.BACKEND_DOWN;
    double watchedMs = millis + PageJudge.RECOVERY_MS + WATCH_MS;
    List<Task> stalls = new ArrayList<>();
    stalls.add(() -> striker.pause(fleet.redis, down, millis));
    stalls.add(() -> striker.pause(fleet.postgres.child, down, millis));
    stalls.add(
        () ->
            striker.hold(
                BACKEND.host(),
                "takes 1700 ms",
                down,
                millis,
                () -> service.delayMs = 1700,
                () -> service.delayMs = 1));
    for (Relay relay : fleet.relays) {
      stalls.add(() -> striker.pause(relay.child(), Effect.NONE, watchedMs));
    }
    Threads.runAll(stalls);
  }

  /** A server also restarts meanwhile, from a saved policy that has the budget in it. */
  private void withControllersLost() throws Exception {
    List<Child> controllers = fleet.controllers.stream().map(Controller::child).toList();
    boolean killed = striker.random.nextBoolean();
    Task lose = Threads.forEach(controllers, killed ? c -> c.end("KILL") : c -> c.signal("STOP"));
    Task mend = Threads.forEach(controllers, killed ? Child::restart : c -> c.signal("CONT"));
    Task outage =
        () -> {
          jam(lose);
          striker.end(striker.pick(fleet.servers).child(), "KILL", Effect.SERVER_DOWN, 0);
          watch();
        };
    String what = (killed ? "KILL" : "STOP") + " once " + BACKEND.label + " is paced";
    striker.hold("controllers", what, Effect.NONE, 0, outage, mend);
  }

  private void jam(Task oncePaced) throws Exception {
    HttpService service = fleet.service(BACKEND);
    Task jam =
        () -> {
          service.keysPerSecond = KEYS_PER_SECOND;
          double giveUp = History.now() + PATIENCE_MS;
          boolean paced = false;
          while (!paced && History.now() < giveUp) {
            Threads.sleep(200);
            paced = fleet.controllers.stream().anyMatch(c -> c.http().holdsBack(BACKEND));
          }
          verdict.check(Promise.PACED, paced, () -> "no budget or price by %.0f".formatted(giveUp));
          Threads.sleep(PACED_MS);
          checkThatFetchesAreTimely();
          oncePaced.run();
        };
    Task mend = () -> service.keysPerSecond = Double.POSITIVE_INFINITY;
    striker.hold(BACKEND.host(), "jammed", Effect.BACKEND_DOWN, 0, jam, mend);
    watch();
  }

  /** The backend must be both at work and quick enough, whichever of the two holds it back. */
  private void checkThatFetchesAreTimely() {
    double from = History.now();
    Threads.sleep(JUDGED_MS);
    List<Fetch> ended =
        history.fetches.stream()
            .filter(fetch -> fetch.key().backend() == BACKEND && fetch.ended() >= from)
            .toList();
    long timely =
        ended.stream().filter(fetch -> fetch.ended() - fetch.arrived() < TIMELY_MS).count();
    verdict.check(
        Promise.PACED,
        timely >= 0.9 * ended.size() && timely >= KEYS_PER_SECOND * JUDGED_MS / 1000 / 2,
        () -> "%d of %d fetches were timely, from %.0f".formatted(timely, ended.size(), from));
  }

  private static void watch() {
    Threads.sleep(PageJudge.RECOVERY_MS + WATCH_MS);
  }
}
