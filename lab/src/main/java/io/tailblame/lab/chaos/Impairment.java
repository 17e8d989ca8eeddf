package io.tailblame.lab.chaos;

import io.tailblame.lab.fleet.Node;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What is wrong with a link.
 *
 * @param delayNanos for {@link Effect#DELAY}
 * @param share the share of the link's connections that suffer, from 0 to 1
 * @param diallers the servers whose connections suffer, or null for anyone's
 */
record Impairment(
    Effect effect,
    Direction direction,
    long delayNanos,
    double share,
    @Nullable Predicate<Node> diallers) {
  Impairment(Effect effect, Direction direction, long delayNanos, double share) {
    this(effect, direction, delayNanos, share, null);
  }

  /** Returns whether it hits a connection, whose dialler may not be known yet. */
  boolean hits(double luck, @Nullable Node dialler) {
    return luck < share && (diallers == null || (dialler != null && diallers.test(dialler)));
  }

  enum Effect {
    /** Bytes arrive late, in order. */
    DELAY,

    /** Nothing arrives, not even a close, until the link heals. Then it all does, as with TCP. */
    CUT,

    /**
     * Nothing ever arrives again on the connections it touches, as when a firewall forgets them.
     */
    BLACK_HOLE,

    /** Connections are closed, and whatever they were carrying is lost. */
    RESET
  }

  enum Direction {
    /** From the end that dialled. */
    OUT,
    BACK,
    BOTH;

    boolean includes(Direction way) {
      return this == BOTH || this == way;
    }
  }

  @Override
  public String toString() {
    return Faults.lower(effect)
        + (effect == Effect.DELAY ? " of " + delayNanos / 1_000_000 + " ms" : "")
        + (direction == Direction.BOTH ? "" : ", " + Faults.lower(direction) + " only")
        + (share < 1 ? ", on " + Math.round(share * 100) + "% of connections" : "");
  }
}
