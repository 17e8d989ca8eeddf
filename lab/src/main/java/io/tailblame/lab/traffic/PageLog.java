package io.tailblame.lab.traffic;

import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Units;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * A user's own pages, to run in place of a scenario's traffic.
 *
 * <p>Each backend's keys get ids in order of first appearance. That roughly ranks them by
 * popularity, so the scenario's writes, which go by rank, land on plausible keys.
 */
public final class PageLog {
  private final Path file;
  private final List<PageRequest> pages;
  private final List<List<Integer>> sizes;

  /** Takes pages in order of time, on any clock and with no server, and sizes by id less one. */
  public PageLog(Path file, List<PageRequest> pages, List<List<Integer>> sizes) {
    this.file = file;
    this.pages = pages;
    this.sizes = sizes;
  }

  /** Reads a JSON Lines file whose lookups are of the scenario's backends. */
  public static PageLog read(Path file, Scenario scenario) {
    return new PageLogReader(file, scenario).read();
  }

  /** Returns the scenario, cut short if the log ends first. */
  public Scenario fit(Scenario scenario) {
    long spanNanos = pages.get(pages.size() - 1).arrivalNanos() - startNanos() + 1;
    if (spanNanos <= scenario.warmupNanos()) {
      throw new ConfigException(
          "%s: the log covers %s, which is all warm-up; give a longer log or a shorter --warmup"
              .formatted(file, Units.formatDuration(spanNanos)));
    }
    long durationNanos = Math.min(scenario.durationNanos(), spanNanos - scenario.warmupNanos());
    return scenario.withRun(scenario.seed(), scenario.warmupNanos(), durationNanos);
  }

  private long startNanos() {
    return pages.get(0).arrivalNanos();
  }

  /** Returns the pages, routed as the scenario says. A page's first key stands for its product. */
  public Workload replay(Scenario scenario, Timeline timeline) {
    Iterator<PageRequest> remaining = pages.iterator();
    Router router = new Router(scenario, timeline);
    SplittableRandom random = Seeds.random(scenario.seed(), "replay", 0);
    return new Workload() {
      @Override
      public @Nullable PageRequest next() {
        PageRequest page = remaining.hasNext() ? remaining.next() : null;
        if (page == null || page.arrivalNanos() - startNanos() >= scenario.endNanos()) {
          return null;
        }
        long nanos = page.arrivalNanos() - startNanos();
        int server = router.route(page.lookups() == 0 ? 0 : page.ids()[0], nanos, random);
        return new PageRequest(nanos, server, page.kind(), 0, page.backends(), page.ids());
      }

      @Override
      public int sizeBytes(int backend, long id) {
        return sizes.get(backend).get((int) id - 1);
      }
    };
  }
}
