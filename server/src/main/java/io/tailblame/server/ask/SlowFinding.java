package io.tailblame.server.ask;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import io.tailblame.cluster.ask.Answers;
import io.tailblame.internal.watch.SlowPage;
import io.tailblame.server.status.Text;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The fleet's latest slow pages. Those that missed their goals come first. */
public record SlowFinding(Turnout servers, List<Page> pages) implements Finding {
  /** A part of a page's time under this is left out of the text. */
  private static final double NOTABLE_PART = 0.02;

  public enum Verdict {
    FAILED,
    OVER,
    NEAR
  }

  /**
   * One page. See {@link SlowPage}.
   *
   * @param key the lookup that held it up longest or failed it, if one did
   */
  public record Page(
      double secondsAgo,
      String server,
      String kind,
      double seconds,
      double goalSeconds,
      Verdict verdict,
      String blame,
      @Nullable String key,
      @Nullable Double keySeconds,
      @Nullable String error,
      Map<String, Double> secondsBy) {}

  static SlowFinding of(Answers<List<SlowPage.Aged>> answers, int limit) {
    List<Page> pages =
        answers.given().entrySet().stream()
            .flatMap(server -> server.getValue().stream().map(it -> Map.entry(server.getKey(), it)))
            .sorted(Map.Entry.comparingByValue(SlowPage.Aged.WORTH_SHOWING))
            .limit(limit)
            .map(each -> page(each.getKey(), each.getValue()))
            .toList();
    return new SlowFinding(Turnout.of(answers), pages);
  }

  private static Page page(String server, SlowPage.Aged aged) {
    SlowPage page = aged.page();
    SlowPage.Lookup lookup = page.lookup();
    Map<String, Double> secondsBy = new LinkedHashMap<>();
    page.nanosBy().forEach((part, nanos) -> secondsBy.put(part, nanos / 1e9));
    return new Page(
        aged.agoNanos() / 1e9,
        server,
        page.kind(),
        page.latencyNanos() / 1e9,
        page.goalNanos() / 1e9,
        page.failed() ? Verdict.FAILED : page.missedGoal() ? Verdict.OVER : Verdict.NEAR,
        page.blame(),
        lookup == null ? null : new KeyName(lookup.backend(), lookup.key()).toString(),
        lookup == null ? null : lookup.nanos() / 1e9,
        page.failure().isEmpty() ? null : KeyName.harmless(page.failure()),
        secondsBy);
  }

  @Override
  public boolean succeeded() {
    return servers.answered() > 0;
  }

  @Override
  public String describe() {
    Text text = new Text();
    if (!pages.isEmpty()) {
      text.rowEndingIn(
          "held up by; where the time went", "ago", "server", "kind", "took", "goal", "verdict");
      pages.forEach(page -> addRow(text, page));
      text.line("");
    } else if (succeeded()) {
      text.line("No such page has failed or come near its goal in the last 10 minutes.");
    }
    return servers.addTo(text, "answered").toString();
  }

  private static void addRow(Text text, Page page) {
    String parts =
        page.secondsBy().entrySet().stream()
            .filter(part -> part.getValue() >= NOTABLE_PART * page.seconds())
            .map(part -> part.getKey() + " " + Text.duration(part.getValue()))
            .collect(joining(", "));
    text.rowEndingIn(
        requireNonNullElse(page.key(), page.blame())
            + "; "
            + parts
            + (page.error() == null ? "" : "; " + page.error()),
        Text.duration(page.secondsAgo()),
        page.server(),
        page.kind(),
        Text.duration(page.seconds()),
        Text.duration(page.goalSeconds()),
        page.verdict() == Verdict.NEAR ? "near" : page.verdict().name());
  }
}
