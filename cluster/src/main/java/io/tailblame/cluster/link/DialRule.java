package io.tailblame.cluster.link;

import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** When a {@link Dialer} dials. It is called on the dialer's event loop. */
public interface DialRule {
  /** Dials whenever there is no link. */
  DialRule ALWAYS = () -> null;

  /** When a machine is dialled. All but the first two wait for a place in a {@link DialWindow}. */
  enum Turn {
    /** Not until the dialer is hurried or reviewed. */
    NONE,

    NOW,
    FIRST,
    USUAL,

    /** For a machine that is likely to dial this one sooner. */
    LATE,

    /** For one that is likely to fail. */
    LAST
  }

  /** Returns the pace that it shares with other dialers, if any. */
  @Nullable DialPace pace();

  /**
   * Returns the turn of a machine that has no link, and is asked again before each try. A turn in
   * the window becomes the first once a link is lost, and the last once a try has failed.
   */
  default Turn turnOf(InetSocketAddress machine) {
    return Turn.NOW;
  }

  /** Takes how many machines the addresses stand for, before any of them is dialled. */
  default void found(int machines) {}

  /** Returns whether names are looked up all the time, and not only after a try has failed. */
  default boolean watchesNames() {
    return true;
  }
}
