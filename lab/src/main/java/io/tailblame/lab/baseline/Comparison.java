package io.tailblame.lab.baseline;

import static io.tailblame.lab.score.Summary.rounded;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A table of scenarios by contenders. It sets the first contender against the best of the rest. */
final class Comparison {
  /** A scenario is hard if every rival misses at least this share of its windows. */
  private static final double HARD_WINDOWS = 0.05;

  private static final double WORSE_RATIO = 1.2;
  private static final double NEGLIGIBLE_PAGES = 0.0005;

  private record Cell(double windowsOverGoal, double slowPages, double p99Ms) {}

  private final List<String> contenders;
  private final Map<String, List<Cell>> rows = new LinkedHashMap<>();

  Comparison(List<String> contenders) {
    this.contenders = contenders;
  }

  /** Adds the next cell of a scenario's row, from the JSON of its runs. */
  void add(String scenario, List<JsonNode> runs) {
    rows.computeIfAbsent(scenario, unused -> new ArrayList<>())
        .add(
            new Cell(
                mean(runs, "windows_over_goal"), mean(runs, "slow_pages"), mean(runs, "p99_ms")));
  }

  private static double mean(List<JsonNode> runs, String score) {
    return runs.stream().mapToDouble(run -> run.path(score).asDouble()).average().orElseThrow();
  }

  /** Returns the table in Markdown, with a verdict under it. */
  String markdown() {
    StringBuilder out = new StringBuilder("Mean windows over goal / slow pages / p99 in ms.\n\n");
    out.append("| scenario | ").append(String.join(" | ", contenders)).append(" | ratio |\n");
    out.append("| --- ".repeat(contenders.size() + 2)).append("|\n");
    List<Double> hardRatios = new ArrayList<>();
    List<String> worse = new ArrayList<>();
    rows.forEach(
        (scenario, cells) -> {
          out.append("| ").append(scenario);
          cells.forEach(cell -> out.append(" | ").append(text(cell)));
          List<Cell> rivals = cells.subList(Math.min(1, cells.size() - 1), cells.size());
          double first = cells.get(0).slowPages();
          double best = rivals.stream().mapToDouble(Cell::slowPages).min().orElseThrow();
          out.append(" | ").append(best == 0 ? "-" : rounded(first / best)).append(" |\n");
          if (rivals.stream().allMatch(cell -> cell.windowsOverGoal() >= HARD_WINDOWS)) {
            hardRatios.add(first / best);
          }
          if (first > best * WORSE_RATIO && first > NEGLIGIBLE_PAGES) {
            worse.add(scenario);
          }
        });
    if (contenders.size() > 1) {
      out.append(verdict(hardRatios, worse));
    }
    return out.toString();
  }

  private String verdict(List<Double> hardRatios, List<String> worse) {
    hardRatios.sort(Comparator.naturalOrder());
    int hard = hardRatios.size();
    String median =
        hard == 0 ? "-" : rounded((hardRatios.get(hard / 2) + hardRatios.get((hard - 1) / 2)) / 2);
    return """

    The ratio is the slow pages of %s over those of the best of the rest.
    Scenarios where each of the rest misses 5%% of windows or more: %d, with a median ratio of %s.
    Scenarios where it is over 1.2, and over 0.05%% of pages are slow: %s.
    """
        .formatted(
            contenders.get(0), hard, median, worse.isEmpty() ? "none" : String.join(", ", worse));
  }

  private static String text(Cell cell) {
    return "%s%% / %s%% / %s"
        .formatted(
            rounded(100 * cell.windowsOverGoal()),
            rounded(100 * cell.slowPages()),
            rounded(cell.p99Ms()));
  }
}
