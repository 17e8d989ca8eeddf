package io.tailblame.allocator.model;

import java.util.function.DoubleUnaryOperator;

/** Something that an allocator has learned, and that a successor should inherit. */
interface Inheritable {
  /**
   * Replaces each learned number with what {@code exchange} returns for it, always in one order.
   * One method thus serves to save, to count and to restore.
   */
  void exchange(DoubleUnaryOperator exchange);

  static void exchange(double[] numbers, DoubleUnaryOperator exchange) {
    for (int i = 0; i < numbers.length; i++) {
      numbers[i] = exchange.applyAsDouble(numbers[i]);
    }
  }
}
