package io.tailblame.lab.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;

/** Counts violations, and keeps an account of the first few of each kind. For any thread. */
final class Findings {
  private static final int ACCOUNTS_PER_KIND = 10;

  private final Map<Violation, Long> counts = new EnumMap<>(Violation.class);
  private final List<String> evidence = new ArrayList<>();

  Findings() {
    for (Violation kind : Violation.values()) {
      counts.put(kind, 0L);
    }
  }

  synchronized void add(Violation kind, Supplier<String> account) {
    if (counts.merge(kind, 1L, Long::sum) <= ACCOUNTS_PER_KIND) {
      evidence.add(kind.label() + ": " + account.get());
    }
  }

  synchronized Verdict verdict(long checkedReads, long maxStalenessNanos) {
    return new Verdict(
        checkedReads,
        maxStalenessNanos,
        Collections.unmodifiableMap(new EnumMap<>(counts)),
        List.copyOf(evidence));
  }

  static String seconds(long nanos) {
    return String.format(Locale.ROOT, "%.4f s", nanos / 1e9);
  }
}
