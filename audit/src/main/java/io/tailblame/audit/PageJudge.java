package io.tailblame.audit;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.groupingBy;

import io.tailblame.audit.History.Answer;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Fetch;
import io.tailblame.audit.History.Page;
import io.tailblame.audit.History.Read;
import io.tailblame.audit.History.Write;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Judges what clients got against what was written, and against the faults in force. */
public final class PageJudge {
  static final double DEADLINE_MS = 500;
  public static final double STALE_MS = 2000;

  /** A miss fails a tenth of its deadline early, so that the error can arrive in time. */
  private static final double EARLIEST_TIMEOUT = 0.9;

  private static final Set<Effect> DEAF =
      Set.of(Effect.SERVER_DOWN, Effect.DISK_LOST, Effect.FEED_CUT);

  /** A server counts from when it reads the request, and shares its cores with this process. */
  public static final double SLACK_MS = 100;

  /**
   * A fetch that a fault swallowed holds its key for its 2 s lifetime; then links are redialled.
   */
  public static final double RECOVERY_MS = 3500;

  private final Verdict verdict;
  private final FaultIndex faults;
  private final Collection<Fetch> fetches;
  private final Set<Key> omitted;
  private final Map<Key, List<Write>> writes;

  private PageJudge(History history, Verdict verdict) {
    this.verdict = verdict;
    this.faults = new FaultIndex(history);
    this.fetches = history.fetches;
    this.omitted = history.omitted;
    this.writes =
        history.writes.stream()
            .sorted(comparingDouble(Write::sent))
            .collect(groupingBy(Write::key));
  }

  public static void judge(History history, Verdict verdict) {
    history.pages.forEach(new PageJudge(history, verdict)::judge);
  }

  /** Judges only the pages that were sent to a server of the release being upgraded from. */
  static void judgeOldRelease(History history, Verdict verdict) {
    var judge = new PageJudge(history, verdict);
    history.pages.stream().filter(judge::wentToOldRelease).forEach(judge::judge);
  }

  private boolean wentToOldRelease(Page page) {
    return faults.hit(page.server(), Set.of(Effect.OLD_RELEASE), page.sent(), page.arrived());
  }

  private void judge(Page page) {
    if (page.answers().get(0).version() == Answer.REFUSED) {
      verdict.check(Promise.ADMITTED, false, () -> faults.describe(page));
      return;
    }
    boolean garbled = page.answers().get(0).version() == Answer.GARBLED;
    boolean misplaced =
        page.error().startsWith(RespReplies.UNASKED_IN_PLACE) && !wentToOldRelease(page);
    verdict.check(Promise.WELL_FORMED, !garbled && !misplaced, () -> faults.describe(page));
    boolean lost = page.answers().get(0).version() == Answer.LOST;
    double tookMs = page.tookMs();
    double deadlineMs = page.kind().deadlineMs;
    if (!faults.serverDown(page)) {
      verdict.check(
          Promise.DEADLINE, tookMs <= deadlineMs + SLACK_MS && !lost, () -> faults.describe(page));
      if (page.answers().get(0).key().backend().isOnTrial()) {
        verdict.check(Promise.NO_SLACK, tookMs <= deadlineMs, () -> faults.describe(page));
      }
    }
    if (garbled) {
      return;
    }
    boolean serverHit = faults.serverHit(page);
    boolean surged = faults.surged(page);
    for (Answer answer : page.answers()) {
      boolean failed = answer.failed();
      boolean timedOut = answer.version() == Answer.TIMEOUT;
      Supplier<String> evidence = () -> describe(answer, page);
      if (timedOut) {
        verdict.check(Promise.NOT_EARLY, tookMs >= EARLIEST_TIMEOUT * deadlineMs, evidence);
      }
      if (page.read() == Read.FINAL && failed) {
        verdict.check(Promise.NO_DATA_LOST, false, evidence);
      }
      if (!serverHit && !faults.backendHit(answer.key().backend(), page)) {
        boolean excess = surged && (timedOut || answer.version() == Answer.OVERLOADED);
        boolean withItsPage = answer.version() == Answer.OVERLOADED && gaveWayAtHitBackend(page);
        verdict.check(Promise.CONTAINED, !failed || excess || withItsPage, evidence);
      }
      if (!failed && answer.version() != Answer.LEFT_OUT) {
        judge(answer, page, evidence);
      }
    }
  }

  /**
   * Whether a minor page was refused at a backend that was hit. The manual has such a page refused
   * whole. An error that stands for a whole page shows only one key, but it names that backend.
   */
  private boolean gaveWayAtHitBackend(Page page) {
    Stream<Backend> refusing =
        page.answers().stream()
            .filter(answer -> answer.version() == Answer.OVERLOADED)
            .map(answer -> answer.key().backend());
    Stream<Backend> named =
        Backend.ALL.stream()
            .filter(backend -> page.answers().size() == 1)
            .filter(backend -> page.error().contains("since " + backend.label + " is busy"));
    return page.kind() == Kind.CRAWLER
        && Stream.concat(refusing, named).anyMatch(backend -> faults.backendHit(backend, page));
  }

  private void judge(Answer answer, Page page, Supplier<String> evidence) {
    Key key = answer.key();
    int newest = count(key, Write::sent, page.arrived());
    boolean right = couldBe(answer, 0, newest);
    verdict.check(
        answer.version() == Answer.NIL ? Promise.NEVER_NIL : Promise.RIGHT, right, evidence);
    if (page.read() == Read.PIPELINED) {
      verdict.check(Promise.IN_ORDER, right, evidence);
    }
    if (!right) {
      return;
    }
    double readAt = page.tookMs() <= page.kind().deadlineMs ? page.arrived() : page.sent();
    boolean named =
        faults.hit(key.backend().host(), Set.of(Effect.FEED_WELL), readAt, readAt)
            && !faults.hit(page.server(), DEAF, page.sent() - RECOVERY_MS, readAt);
    boolean untold =
        omitted.contains(key)
            && faults.hit(page.server(), Set.of(Effect.UNTOLD), readAt - STALE_MS, readAt);
    int oldest =
        count(key, Write::acknowledged, readAt - (named ? STALE_MS : key.backend().boundMs()));
    if (!untold
        && !faults.hit(
            key.backend().host(), Set.of(Effect.FEED_OMITS), readAt - STALE_MS, readAt)) {
      verdict.check(Promise.FRESH, couldBe(answer, oldest, newest), evidence);
    }

    boolean current = couldBe(answer, count(key, Write::acknowledged, page.sent()), newest);
    switch (page.read()) {
      case SKIPPING -> verdict.check(Promise.SKIP_CACHE, current, evidence);
      case AFTER_DROP -> verdict.check(Promise.DROP, current, evidence);
      case FINAL -> verdict.check(Promise.NO_DATA_LOST, current, evidence);
      default -> {}
    }
  }

  /** Whether the key held that answer after some number of its writes in that range. */
  private boolean couldBe(Answer answer, int oldest, int newest) {
    List<Write> ofKey = writes.getOrDefault(answer.key(), List.of());
    for (int made = newest; made >= oldest; made--) {
      int version = made == 0 ? 0 : ofKey.get(made - 1).version();
      if (answer.version() == Answer.NIL
          ? answer.key().isAbsent(version)
          : answer.version() == version) {
        return true;
      }
    }
    return false;
  }

  /** How many of the key's writes had got that far by then. */
  private int count(Key key, ToDoubleFunction<Write> stage, double time) {
    List<Write> ofKey = writes.getOrDefault(key, List.of());
    int low = 0;
    for (int high = ofKey.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (stage.applyAsDouble(ofKey.get(middle)) <= time) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private String describe(Answer answer, Page page) {
    double dueBy = page.sent() - answer.key().backend().boundMs();
    List<String> near =
        writes.getOrDefault(answer.key(), List.of()).stream()
            .skip(Math.max(0, count(answer.key(), Write::acknowledged, dueBy) - 2))
            .filter(write -> write.sent() <= page.arrived() && !answer.failed())
            .map(write -> "v%d at %.1f".formatted(write.version(), write.acknowledged()))
            .toList();
    List<String> fetched =
        fetches.stream()
            .filter(
                fetch ->
                    fetch.ended() >= page.sent() - DEADLINE_MS && fetch.arrived() <= page.arrived())
            .filter(fetch -> fetch.key().equals(answer.key()))
            .limit(4)
            .map(
                fetch -> "%s %.0f..%.0f".formatted(fetch.process(), fetch.arrived(), fetch.ended()))
            .toList();
    return "%s gave %d, written %s, fetched %s; %s"
        .formatted(answer.key(), answer.version(), near, fetched, faults.describe(page));
  }
}
