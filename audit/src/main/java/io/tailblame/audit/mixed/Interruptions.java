package io.tailblame.audit.mixed;

import static io.tailblame.audit.Backend.ACCOUNTS;
import static io.tailblame.audit.Backend.CATALOG;
import static io.tailblame.audit.Backend.ORDERS;

import io.tailblame.audit.Backend;
import io.tailblame.audit.Child;
import io.tailblame.audit.Fleet.Relay;
import io.tailblame.audit.History;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.HttpService;
import io.tailblame.audit.PageJudge;
import io.tailblame.audit.Striker;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Threads.Task;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Takes feeds away for longer than a lease, in the ways that must cost no entry. There is no other
 * load, which would fetch the entries again unseen.
 */
final class Interruptions {
  private static final int AWAY_MS = 3000;

  private final History history;
  private final ReadBack readBack;

  private Interruptions(History history, ReadBack readBack) {
    this.history = history;
    this.readBack = readBack;
  }

  static void run(MixedFleet fleet, History history, SplittableRandom random) throws Exception {
    var interruptions = new Interruptions(history, new ReadBack(fleet, history));
    var striker = new Striker(history, random);
    List<Child> relays = fleet.relays.stream().map(Relay::child).toList();

    List<Backend> silenced = List.of(CATALOG, ACCOUNTS);
    Threads.Step<Backend> silence =
        backend -> {
          HttpService service = fleet.service(backend);
          Task mend = () -> service.feedSilent = false;
          Task begin = () -> service.feedSilent = true;
          striker.hold(backend.host(), "feed silent", Effect.NONE, AWAY_MS, begin, mend);
        };
    interruptions.across("a silent feed", silenced, Threads.forEach(silenced, silence));

    Task inTurn =
        () -> {
          for (Child relay : relays) {
            striker.end(relay, "KILL", Effect.NONE, AWAY_MS);
            Threads.sleep(PageJudge.RECOVERY_MS);
          }
        };
    interruptions.across("each relay's restart", List.of(CATALOG, ORDERS), inTurn);

    // Only an HTTP feed can answer for a position that no relay has.
    Task together = Threads.forEach(relays, r -> striker.end(r, "KILL", Effect.NONE, AWAY_MS));
    interruptions.across("the loss of both relays", List.of(CATALOG), together);
  }

  private void across(String what, List<Backend> backends, Task interruption) throws Exception {
    Task settled =
        () -> {
          interruption.run();
          Threads.sleep(PageJudge.RECOVERY_MS);
        };
    history.revivals.addAll(readBack.across(what, backends, settled));
  }
}
