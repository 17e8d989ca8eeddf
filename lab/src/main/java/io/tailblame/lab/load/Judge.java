package io.tailblame.lab.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tailblame.lab.backend.Values;
import io.tailblame.lab.traffic.Keyspace;
import io.tailblame.lab.traffic.PageRequest;
import io.tailblame.time.Clock;
import java.util.Arrays;

/** Verifies replies, and passes them and their pages on to be checked and scored. Thread-safe. */
final class Judge {
  private static final int QUOTED_BYTES = 40;

  private final Schedule schedule;
  private final Outcomes outcomes;
  private final Values[] values;

  Judge(Schedule schedule, Outcomes outcomes) {
    this.schedule = schedule;
    this.outcomes = outcomes;
    this.values = new Values[schedule.scenario().backends().size()];
    Arrays.setAll(
        values,
        backend ->
            new Values(
                schedule.scenario().backends().get(backend).name(),
                new Keyspace(schedule.scenario(), schedule.timeline(), backend)::sizeBytes));
  }

  Schedule schedule() {
    return schedule;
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
      outcomes.read(flight.server(), backend, id, version, flight.sentNanos(), arrivedNanos);
    }
  }

  void wrong(Flight flight, int lookup, String got) {
    PageRequest page = flight.page();
    outcomes.wrong(
        flight.server(), page.backends()[lookup], page.ids()[lookup], got, Clock.SYSTEM.nanos());
  }

  /** Ends a page that was sent, whether it was answered, cut off or given up on. */
  void ended(Flight flight, int failedLookups, long endedNanos) {
    outcomes.ended(flight.server(), flight.sentNanos(), endedNanos);
    score(flight.page(), flight.server(), failedLookups);
  }

  void score(PageRequest page, int server, int failedLookups) {
    long dueNanos = page.arrivalNanos();
    outcomes.scored(
        server, dueNanos, schedule.elapsedNanos() - dueNanos, page.lookups(), failedLookups);
  }

  void scoreEmpty(PageRequest page) {
    outcomes.scored(page.server(), page.arrivalNanos(), 0, 0, 0);
  }

  void noteSending(PageRequest page, boolean late) {
    outcomes.due(page.arrivalNanos());
    if (late) {
      outcomes.late(page.arrivalNanos());
    }
  }

  /** Fails a page that this process had no room to send. */
  void unsent(PageRequest page) {
    outcomes.late(page.arrivalNanos());
    score(page, page.server(), page.lookups());
  }
}
