package io.tailblame.cluster.link;

import org.jspecify.annotations.Nullable;

/** When a {@link Dialer} dials. It is asked on the dialer's event loop, before each try. */
public interface DialRule {
  /** Dials whenever there is no link. */
  DialRule ALWAYS = () -> null;

  /** Returns the pace that it shares with other dialers, if any. */
  @Nullable DialPace pace();

  /**
   * Returns false to leave the machines alone until the dialer is {@linkplain Dialer#hurry
   * hurried}.
   */
  default boolean needsLink() {
    return true;
  }

  /** Returns whether its machines are among hundreds, so that even a first try waits its turn. */
  default boolean isOneOfACrowd() {
    return false;
  }

  /** Returns whether such a first try goes last, since the other end is likely to dial sooner. */
  default boolean yields() {
    return false;
  }

  /** Returns whether its names may stand for more machines than it has links to. */
  default boolean seeksMore() {
    return true;
  }
}
