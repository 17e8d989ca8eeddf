package io.tailblame.lab.sim;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.engine.BackendSettings;
import io.tailblame.lab.baseline.LruStore;
import io.tailblame.lab.check.Violation;
import io.tailblame.lab.flags.RunFlags;
import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.score.Summary;
import io.tailblame.server.config.ConfigException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that describe the cache that a user has now: LRU, with times to live and no feeds. */
final class PresentCache {
  private static final long SHORTEST_NANOS = SECONDS.toNanos(2);
  private static final long LONGEST_NANOS = TimeUnit.HOURS.toNanos(24);

  enum Place {
    LOCAL,
    SHARED
  }

  @Option(
      names = "--ttl",
      paramLabel = "[BACKEND=]T",
      split = ",",
      description = "Compares with your present cache, which has these times to live.")
  private List<String> ttls = new ArrayList<>();

  @Option(
      names = "--present",
      paramLabel = "local|shared",
      description = "Whether that cache is in each server (the default), or shared, as Redis is.")
  private @Nullable Place place;

  /** Returns the system to compare ours with, or null if none was asked for. */
  @Nullable Setup beside(Setup ours, Scenario scenario) {
    if (ttls.isEmpty() && place == null) {
      return null;
    }
    Map<String, Long> lives = livesOf(scenario);
    return new Setup(
        "shared-lru",
        ours.allocator().withPooling(place == Place.SHARED).withPacing(false),
        ours.cycleSeconds(),
        LruStore::new,
        settings -> expiring(settings, requireNonNull(lives.get(settings.name()))),
        Prefetch.OFF,
        ours.stepNanos(),
        ours.capacity());
  }

  /** With no feed, an entry lasts for its bound less the deadline. */
  private static BackendSettings expiring(BackendSettings settings, long ttlNanos) {
    return settings
        .withFeed(null)
        .withRefresh(false)
        .withMaxStalenessNanos(Math.min(LONGEST_NANOS, ttlNanos + settings.deadlineNanos()));
  }

  private Map<String, Long> livesOf(Scenario scenario) {
    Map<String, Long> lives = new HashMap<>();
    for (String ttl : ttls) {
      int equals = ttl.indexOf('=');
      String backend = ttl.substring(0, Math.max(0, equals)).strip();
      long nanos = RunFlags.nanos("--ttl", ttl.substring(equals + 1).strip());
      if (equals >= 0 && scenario.backends().stream().noneMatch(it -> it.name().equals(backend))) {
        throw new ConfigException("--ttl: there is no backend named '" + backend + "'");
      }
      if (nanos < SHORTEST_NANOS) {
        throw new ConfigException("--ttl: write 2s or more");
      }
      lives.put(backend, nanos);
    }
    for (BackendSpec backend : scenario.backends()) {
      if (lives.computeIfAbsent(backend.name(), name -> lives.get("")) == null) {
        throw new ConfigException(
            "--ttl: give one for " + backend.name() + ", or one for all, as in --ttl 60s");
      }
    }
    return lives;
  }

  /** Returns a table of the two runs. */
  static String compare(Summary present, Summary ours) {
    Map<String, Double> before = figuresOf(present);
    StringBuilder table = new StringBuilder(row("", "your cache", "tailblame"));
    figuresOf(ours)
        .forEach(
            (name, figure) ->
                table.append(
                    row(
                        name,
                        Summary.rounded(requireNonNull(before.get(name))),
                        Summary.rounded(figure))));
    return table.toString();
  }

  private static String row(String name, String present, String ours) {
    return "%-20s%12s%12s%n".formatted(name, present, ours);
  }

  static Map<String, Double> figuresOf(Summary run) {
    double stale = (double) run.verdict().violations().getOrDefault(Violation.STALE, 0L);
    Map<String, Double> figures = new LinkedHashMap<>();
    figures.put("windows_over_goal", run.windowsOverGoal());
    figures.put("slow_pages", run.slowPages());
    figures.put("p50_ms", run.p50Ms());
    figures.put("p99_ms", run.p99Ms());
    figures.put("miss_ratio", run.missRatio());
    figures.put("stale_reads", stale / Math.max(1, run.verdict().checkedReads()));
    figures.put("max_staleness_ms", run.verdict().maxStalenessNanos() / 1e6);
    return figures;
  }
}
