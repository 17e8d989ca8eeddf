package io.tailblame.lab.check;

import java.util.List;
import java.util.Map;

/**
 * What the checker made of a run.
 *
 * @param checkedReads how many values were checked
 * @param maxStalenessNanos the longest that a replaced value was still served
 * @param violations a count for every kind, in the order of {@link Violation}
 * @param evidence an account of a few violations of each kind, the first among them
 */
public record Verdict(
    long checkedReads,
    long maxStalenessNanos,
    Map<Violation, Long> violations,
    List<String> evidence) {
  public boolean clean() {
    return violations.values().stream().allMatch(count -> count == 0);
  }
}
