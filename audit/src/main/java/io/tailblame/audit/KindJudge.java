package io.tailblame.audit;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.tailblame.audit.History.Answer;
import io.tailblame.audit.History.Fetch;
import io.tailblame.audit.History.Page;
import io.tailblame.audit.History.Shortage;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Judges what a page's kind adds to the promises: its optional parts and its priority. */
final class KindJudge {
  /** A kind that loses no more of its pages than this was not refused. */
  private static final double STRAY_SHARE = 0.01;

  private final Verdict verdict;
  private final FaultIndex faults;

  private KindJudge(History history, Verdict verdict) {
    this.verdict = verdict;
    faults = new FaultIndex(history);
  }

  static void judge(History history, Verdict verdict) {
    var judge = new KindJudge(history, verdict);
    for (Page page : history.pages) {
      if (page.kind() != Kind.UNNAMED && page.isAnswered()) {
        page.answers().forEach(answer -> judge.part(answer, page));
        judge.waited(page);
      }
    }
    history.shortages.forEach(judge::priorities);
    Map<Key, List<Fetch>> fetches = history.fetches.stream().collect(groupingBy(Fetch::key));
    history.shortages.forEach(shortage -> judge.wholePages(shortage, fetches));
  }

  private void part(Answer answer, Page page) {
    Backend backend = answer.key().backend();
    boolean optional = page.kind().canDoWithout(backend);
    boolean serverTroubled = faults.serverHit(page) || faults.surged(page);
    Supplier<String> evidence =
        () -> "%s gave %d; %s".formatted(answer.key(), answer.version(), faults.describe(page));
    if (answer.version() == Answer.LEFT_OUT) {
      boolean due =
          page.tookMs() >= page.kind().waitMs(backend)
              || serverTroubled
              || faults.backendHit(backend, page);
      verdict.check(Promise.LEFT_OUT, optional && due, evidence);
    } else if (optional && !serverTroubled) {
      verdict.check(Promise.OPTIONAL, !answer.failed(), evidence);
    }
  }

  /**
   * A page that needs a backend is judged only if it is thin, and no other fault could delay it.
   */
  private void waited(Page page) {
    List<Backend> backends = page.answers().stream().map(a -> a.key().backend()).toList();
    List<Backend> optional = backends.stream().filter(page.kind()::canDoWithout).toList();
    boolean judged = optional.size() == backends.size() || isThinByALoneFault(page, optional);
    if (judged && page.error().isEmpty() && !faults.serverDown(page)) {
      double waitMs = optional.stream().mapToDouble(page.kind()::waitMs).max().orElseThrow();
      verdict.check(
          Promise.PART_WAIT,
          page.tookMs() <= waitMs + PageJudge.SLACK_MS,
          () -> faults.describe(page));
    }
  }

  private boolean isThinByALoneFault(Page page, List<Backend> optional) {
    List<String> hosts = optional.stream().map(Backend::host).toList();
    List<Backend> needed =
        page.answers().stream()
            .map(answer -> answer.key().backend())
            .filter(backend -> !optional.contains(backend))
            .toList();
    return !optional.isEmpty()
        && page.answers().stream().anyMatch(answer -> answer.version() == Answer.LEFT_OUT)
        && needed.stream().map(Backend::host).noneMatch(hosts::contains)
        && faults.near(page).stream().allMatch(fault -> hosts.contains(fault.target()));
  }

  /** A kind that loses pages must lose a smaller share than the kind below it. */
  private void priorities(Shortage shortage) {
    List<Double> lost = Kind.RANKED.stream().map(kind -> lostShare(kind, shortage)).toList();
    String figures =
        "%s: %s lost these shares of their pages: %.3f, %.3f, %.3f"
            .formatted(shortage.what(), Kind.RANKED, lost.get(0), lost.get(1), lost.get(2));
    System.out.println(figures);
    if (lost.stream().allMatch(share -> share <= STRAY_SHARE)) {
      return;
    }
    for (int rank = 1; rank < lost.size(); rank++) {
      boolean kept = lost.get(rank) <= STRAY_SHARE || lost.get(rank) < lost.get(rank - 1);
      verdict.check(Promise.PRIORITY, kept, () -> figures);
    }
  }

  /** Only HTTP backends record their fetches. A key that another page wanted proves nothing. */
  private void wholePages(Shortage shortage, Map<Key, List<Fetch>> fetches) {
    Map<Key, Long> askers =
        shortage.pages().stream()
            .flatMap(page -> page.answers().stream().map(Answer::key))
            .filter(key -> key.backend().isHttp())
            .collect(groupingBy(key -> key, counting()));
    for (Page page : shortage.pages()) {
      boolean refusedAtOnce = !page.error().isEmpty() && page.tookMs() <= PageJudge.SLACK_MS;
      List<Key> own =
          page.answers().stream()
              .map(Answer::key)
              .filter(key -> askers.getOrDefault(key, 0L) == 1)
              .toList();
      if (refusedAtOnce && !own.isEmpty()) {
        List<Fetch> wasted =
            own.stream()
                .flatMap(key -> fetches.getOrDefault(key, List.of()).stream())
                .filter(fetch -> fetch.arrived() >= page.sent())
                .filter(fetch -> fetch.arrived() <= page.sent() + page.kind().deadlineMs)
                .toList();
        verdict.check(Promise.WHOLE_PAGES, wasted.isEmpty(), () -> wasted + " for " + page.brief());
      }
    }
  }

  private double lostShare(Kind kind, Shortage shortage) {
    return shortage.pages().stream()
        .filter(page -> page.kind() == kind)
        .mapToInt(page -> page.error().isEmpty() ? 0 : 1)
        .average()
        .orElse(0);
  }
}
