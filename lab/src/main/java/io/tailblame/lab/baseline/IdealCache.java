package io.tailblame.lab.baseline;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.scenario.PageKind;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.lab.score.PageEnd;
import io.tailblame.lab.score.Scores;
import io.tailblame.lab.traffic.PageGenerator;
import io.tailblame.lab.traffic.PageRequest;
import io.tailblame.lab.traffic.Seeds;
import io.tailblame.lab.traffic.Service;
import io.tailblame.lab.traffic.Workers;
import io.tailblame.lab.traffic.WriteGenerator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A yardstick for sizing a scenario's backends: one cache for the whole fleet, with three quarters
 * of its memory under S3-FIFO. It pays nothing for messages, loses nothing with a server or a feed,
 * and knows nothing of the future. It is no upper bound.
 *
 * <p>It serves a changed value for a while, and fetches it again when it is next read. At a slow
 * backend, a read near the end of that time starts the fetch early.
 */
final class IdealCache {
  private static final double USABLE_MEMORY = 0.75;
  private static final long SERVES_CHANGED_NANOS = MILLISECONDS.toNanos(1450);
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(40);
  private static final long EARLY_NANOS = MILLISECONDS.toNanos(600);
  private static final long NEVER = Long.MAX_VALUE;

  private static final class Entry {
    /** When its latest fetch ends. */
    long readyNanos;

    long endsNanos;

    /** When the value before that fetch's ends. */
    long earlierEndsNanos;
  }

  private final class Backend {
    final int number;
    final BackendSpec spec;
    final Workers workers;
    final Service service;
    final WriteGenerator writes;
    WriteGenerator.@Nullable Write nextWrite;
    long offeredBeforeNanos;
    double mostBusyWorkers;

    Backend(int number) {
      this.number = number;
      spec = scenario.backends().get(number);
      workers = new Workers(spec.workers());
      service =
          new Service(scenario, timeline, number, Seeds.random(scenario.seed(), "service", number));
      writes = new WriteGenerator(scenario, timeline, number);
      nextWrite = writes.next();
    }

    long keyOf(long id) {
      return id * backends.size() + number;
    }

    void writeUntil(long nanos) {
      for (; nextWrite != null && nextWrite.atNanos() <= nanos; nextWrite = writes.next()) {
        Entry entry = cache.peek(keyOf(nextWrite.id()));
        if (entry != null && !spec.feedCarriesValues()) {
          entry.endsNanos = Math.min(entry.endsNanos, nextWrite.atNanos() + SERVES_CHANGED_NANOS);
        }
      }
    }

    /** Returns when the lookup is answered. */
    long lookUp(long id, long nanos) {
      writeUntil(nanos);
      Entry entry = cache.use(keyOf(id));
      if (entry == null) {
        entry = new Entry();
        cache.add(keyOf(id), pages.sizeBytes(number, id), entry);
      }
      boolean slow = spec.serviceNanos() * timeline.slowdown(number, nanos) > SLOW_NANOS;
      if (nanos >= entry.endsNanos - (slow ? EARLY_NANOS : 0)) {
        long readyNanos = fetch(id, nanos);
        if (readyNanos == NEVER) {
          return nanos < entry.endsNanos ? nanos : NEVER;
        }
        entry.readyNanos = readyNanos;
        entry.earlierEndsNanos = entry.endsNanos;
        entry.endsNanos = spec.feed() ? NEVER : nanos + SERVES_CHANGED_NANOS;
      }
      return nanos < entry.earlierEndsNanos ? nanos : Math.max(nanos, entry.readyNanos);
    }

    long fetch(long id, long nanos) {
      scores.fetched(nanos, 1, pages.sizeBytes(number, id));
      long endNanos = service.admit(workers, id, nanos);
      return endNanos < 0 ? NEVER : endNanos;
    }

    void endWindow(boolean scored) {
      double busy = (service.offeredNanos() - offeredBeforeNanos) / (double) scenario.windowNanos();
      offeredBeforeNanos = service.offeredNanos();
      mostBusyWorkers = Math.max(mostBusyWorkers, scored ? busy : 0);
    }
  }

  final Scores scores;

  private final Scenario scenario;
  private final Timeline timeline;
  private final PageGenerator pages;
  private final S3Fifo<Entry> cache;
  private final List<Backend> backends = new ArrayList<>();

  /** Runs the whole scenario. */
  IdealCache(Scenario scenario) {
    this.scenario = scenario;
    timeline = new Timeline(scenario);
    pages = new PageGenerator(scenario, timeline, 0, 1);
    scores = new Scores(scenario);
    cache = new S3Fifo<>((long) (USABLE_MEMORY * scenario.servers() * scenario.cacheBytes()));
    while (backends.size() < scenario.backends().size()) {
      backends.add(new Backend(backends.size()));
    }
    PageRequest page = pages.next();
    for (int window = 0; window < scores.windows(); window++) {
      long endNanos = scores.windowEndNanos(window);
      for (; page != null && page.arrivalNanos() < endNanos; page = pages.next()) {
        serve(page);
      }
      backends.forEach(backend -> backend.endWindow(endNanos > scenario.warmupNanos()));
    }
  }

  /** Returns how many workers a backend is asked to keep busy, in its busiest scored window. */
  double workersNeeded(int backend) {
    return backends.get(backend).mostBusyWorkers;
  }

  private void serve(PageRequest page) {
    PageKind kind = scenario.kind(page.kind());
    long nanos = page.arrivalNanos();
    long latencyNanos = 0;
    int failed = 0;
    boolean thin = false;
    for (int i = 0; i < page.lookups(); i++) {
      Backend backend = backends.get(page.backends()[i]);
      long id = page.ids()[i];
      long waitNanos =
          (kind.fresh() ? backend.fetch(id, nanos) : backend.lookUp(id, nanos)) - nanos;
      for (PageKind.OptionalPart part : kind.optional()) {
        if (part.backend() == backend.number && waitNanos > part.waitNanos()) {
          waitNanos = part.waitNanos();
          thin = true;
        }
      }
      failed += waitNanos > kind.deadlineNanos() ? 1 : 0;
      latencyNanos = Math.max(latencyNanos, Math.min(waitNanos, kind.deadlineNanos()));
    }
    scores.page(
        new PageEnd(
            page.server(), page.kind(), nanos, latencyNanos, page.lookups(), failed, 0, thin));
  }
}
