package io.tailblame.allocator.model;

import java.util.function.DoubleUnaryOperator;

/** A weighted mean that forgets. It has no bias toward zero while it is young. */
public final class Average implements Inheritable {
  private double sum;
  private double weight;

  /** Adds a value with a weight, after multiplying the weight of all before it by {@code kept}. */
  void add(double value, double itsWeight, double kept) {
    sum = sum * kept + value * itsWeight;
    weight = weight * kept + itsWeight;
  }

  void setTo(Average other) {
    sum = other.sum;
    weight = other.weight;
  }

  boolean isEmpty() {
    return weight == 0;
  }

  /** Returns the weight of all that it still remembers. */
  double weight() {
    return weight;
  }

  double get() {
    return weight > 0 ? sum / weight : 0;
  }

  /** Returns the weight that is left after {@code seconds}, with a memory of that length. */
  public static double kept(double seconds, double memorySeconds) {
    return Math.exp(-seconds / memorySeconds);
  }

  @Override
  public void exchange(DoubleUnaryOperator exchange) {
    sum = exchange.applyAsDouble(sum);
    weight = exchange.applyAsDouble(weight);
  }
}
