package io.tailblame.allocator;

/** Overrides for experiments, read from system properties that start with {@code tune.}. */
final class Tune {
  private Tune() {}

  static double of(String name, double otherwise) {
    String value = System.getProperty("tune." + name);
    return value == null ? otherwise : Double.parseDouble(value);
  }
}
