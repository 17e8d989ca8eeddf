package io.tailblame.lab.scenario;

import java.util.List;

/**
 * One repetition of {@code deploy_servers} or {@code replace_servers}. Only its start is known
 * beforehand: each group gets its signal when the one before is ready again.
 *
 * @param groups the servers that are stopped together, in order
 * @param downNanos the time from a server's exit to its next start
 * @param newMachines whether each comes back with a new id and no files
 */
public record Deploy(
    long startNanos, List<List<Integer>> groups, long downNanos, boolean newMachines) {
  /** A server that has not exited this long after its signal is killed. */
  public static final long GRACE_NANOS = 30_000_000_000L;
}
