package io.tailblame.audit;

import static java.util.stream.Collectors.groupingBy;

import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Fault;
import io.tailblame.audit.History.Page;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Says which faults were in force when. */
final class FaultIndex {
  static final Set<Effect> DOWN = Set.of(Effect.SERVER_DOWN, Effect.DISK_LOST, Effect.BACKEND_DOWN);

  private final List<Fault> faults;
  private final Map<String, List<Fault>> byTarget;

  FaultIndex(History history) {
    faults = List.copyOf(history.faults);
    byTarget = faults.stream().collect(groupingBy(Fault::target));
  }

  /** Whether that server or backend had such a fault at some time in the span. */
  boolean hit(String target, Set<Effect> effects, double from, double to) {
    for (Fault fault : byTarget.getOrDefault(target, List.of())) {
      if (fault.overlaps(from, to) && effects.contains(fault.effect())) {
        return true;
      }
    }
    return false;
  }

  /** Whether the page's server could not answer, for some of the page's time. */
  boolean serverDown(Page page) {
    return hit(page.server(), DOWN, page.sent(), page.arrived());
  }

  /** Whether a fault of the page's server excuses a failed lookup. */
  boolean serverHit(Page page) {
    double since = page.sent() - PageJudge.RECOVERY_MS;
    return hit(page.server(), DOWN, since, page.arrived())
        || hit(page.server(), Set.of(Effect.ISOLATED), since, page.arrived());
  }

  /** Whether a fault of that backend excuses a failed lookup. */
  boolean backendHit(Backend backend, Page page) {
    return hit(backend.host(), DOWN, page.sent() - PageJudge.RECOVERY_MS, page.arrived());
  }

  /** A fetch or a reply that a surge queued is gone within a deadline. */
  boolean surged(Page page) {
    double since = page.sent() - PageJudge.DEADLINE_MS;
    return hit(page.server(), Set.of(Effect.SURGE), since, page.arrived());
  }

  /** Those that could have touched the page. */
  List<Fault> near(Page page) {
    double since = page.sent() - PageJudge.RECOVERY_MS;
    return faults.stream().filter(fault -> fault.overlaps(since, page.arrived())).toList();
  }

  String describe(Page page) {
    return page.brief() + "; faults " + near(page);
  }
}
