package io.tailblame.audit;

import java.io.PrintStream;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Counts the cases and the violations of each promise. Any thread may call it. */
public final class Verdict {
  private static final int EXAMPLES = 8;
  private static final int KEPT_VIOLATIONS = 500;

  private static final class Tally {
    long cases;
    long violations;
    @Nullable Supplier<String> last;
    final List<String> examples = new ArrayList<>();
    final List<Supplier<String>> first = new ArrayList<>();
  }

  private final Map<Promise, Tally> tallies = new EnumMap<>(Promise.class);
  private final Set<Promise> required = EnumSet.noneOf(Promise.class);

  public synchronized void check(Promise promise, boolean kept, Supplier<String> evidence) {
    Tally tally = tally(promise);
    tally.cases++;
    if (kept) {
      return;
    }
    if (tally.first.size() < KEPT_VIOLATIONS) {
      tally.first.add(evidence);
    }
    // The first few, then ever fewer, and the last, so that one burst does not hide the others.
    boolean shown = ++tally.violations <= EXAMPLES || Long.bitCount(tally.violations) == 1;
    if (shown) {
      tally.examples.add(evidence.get());
    }
    tally.last = shown ? null : evidence;
  }

  /** Says that the run fails unless each of these has a case. */
  public synchronized void require(Set<Promise> promises) {
    required.addAll(promises);
  }

  synchronized List<Promise> unexercised() {
    return required.stream().filter(promise -> tally(promise).cases == 0).toList();
  }

  synchronized boolean passed() {
    return broken().isEmpty() && unexercised().isEmpty();
  }

  public synchronized List<Promise> broken() {
    return tallies.keySet().stream().filter(promise -> tally(promise).violations > 0).toList();
  }

  synchronized long violations(Promise promise) {
    return tally(promise).violations;
  }

  /** Describes the first few hundred violations of each promise, one to a line. */
  synchronized List<String> evidence() {
    return broken().stream()
        .flatMap(promise -> tally(promise).first.stream().map(text -> promise + " " + text.get()))
        .toList();
  }

  /** Ends with the promises that had no case. */
  synchronized void print(PrintStream out) {
    EnumSet<Promise> unseen = EnumSet.allOf(Promise.class);
    unseen.removeIf(promise -> tally(promise).cases > 0);
    for (Promise promise : EnumSet.complementOf(unseen)) {
      Tally tally = tally(promise);
      String state = tally.violations > 0 ? "BROKEN" : "kept";
      out.printf(
          "%-6s %-13s %,11d cases %,7d violations  %s%n",
          state, promise, tally.cases, tally.violations, promise.text);
      tally.examples.forEach(example -> out.println("         " + example));
      if (tally.last != null) {
        out.println("         " + tally.last.get());
      }
    }
    unexercised().forEach(promise -> out.println("FAILED " + promise + " was never exercised"));
    out.println("unseen " + unseen);
  }

  private Tally tally(Promise promise) {
    return tallies.computeIfAbsent(promise, unused -> new Tally());
  }
}
