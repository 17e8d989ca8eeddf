package io.tailblame.lab.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tailblame.lab.backend.Values;
import io.tailblame.lab.traffic.Keyspace;
import io.tailblame.lab.traffic.PageRequest;
import io.tailblame.time.Clock;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/** Verifies replies, and passes them and their pages on to be checked and scored. Thread-safe. */
final class Judge {
  private static final int QUOTED_BYTES = 40;

  private final Run run;
  private final Values[] values;
  private final LongAdder scoredPages = new LongAdder();
  private final LongAdder latePages = new LongAdder();
  private final LongAdder lateWarmupPages = new LongAdder();

  Judge(Run run) {
    this.run = run;
    this.values = new Values[run.scenario().backends().size()];
    Arrays.setAll(
        values,
        backend ->
            new Values(
                run.scenario().backends().get(backend).name(),
                new Keyspace(run.scenario(), run.timeline(), backend)::sizeBytes));
  }

  Run run() {
    return run;
  }

  Values values(int backend) {
    return values[backend];
  }

  /** Judges the value that one lookup got, which is the first {@code length} bytes. */
  void value(Flight flight, int lookup, byte[] bytes, int length, long arrivedNanos) {
    int backend = flight.page().backends()[lookup];
    long id = flight.page().ids()[lookup];
    long version = values[backend].versionOf(id, bytes, length);
    if (version == Values.WRONG) {
      String start = new String(bytes, 0, Math.min(length, QUOTED_BYTES), ISO_8859_1);
      wrong(flight, lookup, length + " bytes from '" + start.replaceAll("\\P{Print}", "?") + "'");
    } else {
      run.checker().read(flight.server(), backend, id, version, flight.sentNanos(), arrivedNanos);
    }
  }

  void wrong(Flight flight, int lookup, String got) {
    PageRequest page = flight.page();
    run.checker()
        .wrongValue(
            flight.server(),
            page.backends()[lookup],
            page.ids()[lookup],
            got,
            Clock.SYSTEM.nanos());
  }

  /** Ends a page that was sent, whether it was answered, cut off or given up on. */
  void ended(Flight flight, int failedLookups, long endedNanos) {
    run.checker().pageEnded(flight.server(), flight.sentNanos(), endedNanos);
    score(flight.page(), flight.server(), failedLookups);
  }

  void score(PageRequest page, int server, int failedLookups) {
    score(page, server, run.elapsedNanos() - page.arrivalNanos(), failedLookups);
  }

  void scoreEmpty(PageRequest page) {
    score(page, page.server(), 0, 0);
  }

  private void score(PageRequest page, int server, long latencyNanos, int failedLookups) {
    long arrivalNanos = page.arrivalNanos();
    run.scores().page(server, arrivalNanos, latencyNanos, page.lookups(), failedLookups);
    if (failedLookups == 0) {
      run.unfailed().page(server, arrivalNanos, latencyNanos, page.lookups(), 0);
    }
    long fromNanos = run.originNanos() + arrivalNanos;
    if (!run.checker().faults().wasHit(server, fromNanos, fromNanos + latencyNanos)) {
      run.undisturbed().page(server, arrivalNanos, latencyNanos, page.lookups(), failedLookups);
    }
  }

  void noteSending(PageRequest page, boolean late) {
    boolean scored = page.arrivalNanos() >= run.scenario().warmupNanos();
    scoredPages.add(scored ? 1 : 0);
    if (late) {
      noteLate(page);
    }
  }

  /** Fails a page that this process had no room to send. */
  void unsent(PageRequest page) {
    noteLate(page);
    score(page, page.server(), page.lookups());
  }

  private void noteLate(PageRequest page) {
    (page.arrivalNanos() >= run.scenario().warmupNanos() ? latePages : lateWarmupPages).increment();
  }

  PageLoad.Lateness lateness() {
    return new PageLoad.Lateness(
        Math.min(1, latePages.sum() / Math.max(1.0, scoredPages.doubleValue())),
        lateWarmupPages.sum());
  }
}
