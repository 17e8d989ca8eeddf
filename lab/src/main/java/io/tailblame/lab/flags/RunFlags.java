package io.tailblame.lab.flags;

import io.tailblame.allocator.Allocators;
import io.tailblame.lab.scenario.Limits;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.ScenarioReader;
import io.tailblame.lab.score.KindSummary;
import io.tailblame.lab.score.Summary;
import io.tailblame.lab.score.Window;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Units;
import io.tailblame.server.dashboard.Dashboard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags of every command that runs a scenario. A bad one is a {@link ConfigException}. */
public final class RunFlags {
  /** The exit code when the run itself could not be carried out. */
  public static final int FAILED = 3;

  /** The value of a flag that switches something. */
  public enum Switch {
    ON,
    OFF
  }

  @Option(
      names = "--policy",
      paramLabel = "NAME",
      description = "tail-blame (the default), robinhood, static or shared-lru.")
  private String policy = Allocators.TAIL_BLAME;

  @Option(
      names = "--pool",
      paramLabel = "on|off",
      description = "Whether servers read from each other. Default: on.")
  private Switch pool = Switch.ON;

  @Option(names = "--seed", paramLabel = "N", description = "Replaces the scenario's seed.")
  private @Nullable Long seed;

  @Option(names = "--warmup", paramLabel = "T", description = "Replaces its warm-up, such as 30s.")
  private @Nullable String warmup;

  @Option(names = "--duration", paramLabel = "T", description = "Replaces its scored duration.")
  private @Nullable String duration;

  @Option(names = "--zones", paramLabel = "N", description = "Replaces its number of zones.")
  private @Nullable Integer zones;

  @Option(names = "--no-disk", description = "Runs a scenario that sets 'disk' on memory alone.")
  private boolean noDisk;

  @Option(names = "--json", paramLabel = "FILE", description = "Writes the scores to this file.")
  private @Nullable Path json;

  @Option(names = "--html", paramLabel = "FILE", description = "Writes charts of the run to it.")
  private @Nullable Path html;

  private @Nullable Dashboard report;

  /** Returns the policy's name, which must be one of {@code known}. */
  public String policy(List<String> known) {
    if (!known.contains(policyName())) {
      throw new ConfigException(
          "--policy: cannot use '" + policy + "'; write one of " + String.join(", ", known));
    }
    return policyName();
  }

  private String policyName() {
    return policy.toLowerCase(Locale.ROOT);
  }

  public boolean pooled() {
    return pool == Switch.ON;
  }

  /** Returns the scenario as the flags change it. Call it before the run, since it checks them. */
  public Scenario applyTo(Scenario scenario) {
    if (json != null) {
      checkWritable("--json", json);
    }
    if (html != null) {
      checkWritable("--html", html);
      report =
          Dashboard.report(
              scenario.name() + ", " + policyName() + ", pool " + (pooled() ? "on" : "off"));
    }
    Scenario changed =
        (noDisk ? scenario.withoutDisk() : scenario)
            .withRun(
                seed == null ? scenario.seed() : seed,
                warmup == null ? scenario.warmupNanos() : nanos("--warmup", warmup),
                duration == null ? scenario.durationNanos() : nanos("--duration", duration));
    if (changed.durationNanos() == 0) {
      throw new ConfigException("--duration: nothing would be scored; make it longer than 0");
    }
    Limits.check("--warmup and --duration", changed);
    if (zones != null && (zones < 1 || zones > scenario.servers())) {
      throw new ConfigException("--zones: write a number from 1 to " + scenario.servers());
    }
    return zones == null ? changed : Limits.check("--zones", changed.withZones(zones));
  }

  /** For a command that has no scores or charts to write. */
  public void refuseFiles(String because) {
    if (json != null || html != null) {
      throw new ConfigException((json != null ? "--json: " : "--html: ") + because);
    }
  }

  /** Returns where to put the controller's statuses, or null if nobody asked. */
  public @Nullable Dashboard report() {
    return report;
  }

  /** Refuses an output file now, rather than at the end of a long run. */
  public static void checkWritable(String flag, Path file) {
    Path folder = file.toAbsolutePath().getParent();
    Path existing = Files.exists(file) || folder == null ? file : folder;
    if (Files.isDirectory(file) || !Files.isWritable(existing)) {
      throw new ConfigException(
          flag + ": cannot write " + file + "; name a file in a folder that you can write to");
    }
  }

  /** Parses the duration that a flag was given. */
  public static long nanos(String flag, String text) {
    try {
      long nanos = Units.durationNanos(text);
      if (nanos > ScenarioReader.MAX_RUN_NANOS) {
        throw new IllegalArgumentException("the limit is 48h");
      }
      return nanos;
    } catch (IllegalArgumentException e) {
      throw new ConfigException(flag + ": cannot use '" + text + "'; " + e.getMessage());
    }
  }

  /**
   * Prints the final table, writes the files that were asked for, and returns the exit code.
   *
   * @param extra further fields for the file
   */
  public int finish(Scenario scenario, Summary summary, Map<String, ?> extra) throws IOException {
    System.out.println();
    System.out.print(summary.table());
    if (json != null) {
      Map<String, Object> about = new LinkedHashMap<>();
      about.put("scenario", scenario.name());
      about.put("policy", policyName());
      about.put("pool", pooled() ? "on" : "off");
      about.put("seed", scenario.seed());
      about.putAll(extra);
      summary.writeJson(json, about);
    }
    if (html != null && report != null) {
      for (Window window : summary.windows()) {
        report.addMeasured(window.startNanos() / 1e9, window.p99Ms());
      }
      report.finish(
          new Dashboard.Scores(
              scenario.kind(0).goalNanos() / 1e6,
              scenario.warmupNanos() / 1e9,
              summary.windowsOverGoal(),
              summary.slowPages(),
              summary.failedPages(),
              summary.p99Ms(),
              summary.longestBreachSeconds(),
              summary.missRatio(),
              summary.kinds().stream()
                  .filter(kind -> scenario.namesKinds())
                  .map(RunFlags::scoresOf)
                  .toList()));
      Files.writeString(html, report.html());
    }
    return summary.exitCode();
  }

  private static Dashboard.KindScores scoresOf(KindSummary kind) {
    return new Dashboard.KindScores(
        kind.name(), kind.windowsOverGoal(), kind.p99Ms(), kind.failedPages(), kind.thinPages());
  }
}
