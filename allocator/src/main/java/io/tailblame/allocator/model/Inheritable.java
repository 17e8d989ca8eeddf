package io.tailblame.allocator.model;

import java.util.function.DoubleUnaryOperator;
import java.util.stream.DoubleStream;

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

  default double[] numbers() {
    DoubleStream.Builder numbers = DoubleStream.builder();
    exchange(
        number -> {
          numbers.add(number);
          return number;
        });
    return numbers.build().toArray();
  }

  /** Returns whether a learned number can be right, and fits the float that it is saved as. */
  static boolean isSound(double number) {
    return number >= 0 && number <= Float.MAX_VALUE;
  }
}
