package io.tailblame.audit.trial;

import io.tailblame.audit.Threads.Task;
import java.util.List;

/** One part of what a trial puts behind its fleet: a source, a feed, or servers that they need. */
interface Piece {
  /** Its line among the backend's fields in the fleet file, if it has one. */
  default String setting() {
    return "";
  }

  /** Runs once every piece's setting is known, and before the fleet starts. */
  default void prepare() throws Exception {}

  /** Each strikes once, in a seeded order, while the fleet's own processes are hit too. */
  default List<Task> faults() {
    return List.of();
  }

  /** These cannot be undone. They follow the others, in this order. */
  default List<Task> lastingFaults() {
    return List.of();
  }

  /** These come last, when nothing else is being hit. */
  default List<Task> loneFaults() {
    return List.of();
  }

  /** Checks what only this piece saw, after the faults. */
  default void judge() {}
}
