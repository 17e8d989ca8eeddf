package io.tailblame.internal.store;

import java.util.List;

/**
 * What a store found in its memory as it started.
 *
 * @param crashed whether the last process was killed, and did not stop
 * @param entries how many whole entries it took up, fresh or not
 * @param losses says of each thing that it discarded why it did
 */
public record Inheritance(boolean crashed, long entries, List<String> losses) {
  static final Inheritance NOTHING = new Inheritance(false, 0, List.of());
}
