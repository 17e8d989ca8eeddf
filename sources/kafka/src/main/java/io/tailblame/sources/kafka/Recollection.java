package io.tailblame.sources.kafka;

import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.internal.memory.Tally;

/**
 * The room that all of a process's readers share for remembering past probes and transactions. A
 * reader that is refused more forgets sooner, which can cost only hits. The room is held for as
 * long as a reader runs, so it is kept apart from the budget for work in hand.
 */
final class Recollection {
  /** One allowance gets half its budget, so this is a sixteenth of the heap. */
  private static final Allowance ROOM =
      new Allowance(new MemoryBudget(Runtime.getRuntime().maxMemory() / 8, 0));

  private Recollection() {}

  static Tally newTally() {
    return new Tally(ROOM);
  }
}
