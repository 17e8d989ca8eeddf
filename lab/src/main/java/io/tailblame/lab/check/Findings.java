package io.tailblame.lab.check;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Counts violations, and keeps an account of a few of each kind. For any thread. */
final class Findings {
  private static final int ACCOUNTS_PER_KIND = 10;

  /** Keeps every n-th account, and doubles n when it has too many, so they span the whole run. */
  private static final class Tally {
    long count;
    long stride = 1;
    List<String> accounts = new ArrayList<>();

    void add(Supplier<String> account) {
      if (count++ % stride != 0) {
        return;
      }
      accounts.add(account.get());
      if (accounts.size() > ACCOUNTS_PER_KIND) {
        stride *= 2;
        IntStream even = IntStream.iterate(0, at -> at <= ACCOUNTS_PER_KIND, at -> at + 2);
        accounts = new ArrayList<>(even.mapToObj(accounts::get).toList());
      }
    }
  }

  private final Map<Violation, Tally> tallies = new EnumMap<>(Violation.class);

  synchronized void add(Violation kind, Supplier<String> account) {
    tally(kind).add(() -> kind.label() + ": " + account.get());
  }

  synchronized Verdict verdict(long checkedReads, long maxStalenessNanos) {
    Map<Violation, Long> counts = new EnumMap<>(Violation.class);
    List<String> evidence = new ArrayList<>();
    for (Violation kind : Violation.values()) {
      counts.put(kind, tally(kind).count);
      evidence.addAll(tally(kind).accounts);
    }
    return new Verdict(
        checkedReads,
        maxStalenessNanos,
        Collections.unmodifiableMap(counts),
        List.copyOf(evidence));
  }

  private Tally tally(Violation kind) {
    return tallies.computeIfAbsent(kind, unused -> new Tally());
  }

  static String seconds(long nanos) {
    return String.format(Locale.ROOT, "%.4f s", nanos / 1e9);
  }
}
