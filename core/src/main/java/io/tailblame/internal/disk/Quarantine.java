package io.tailblame.internal.disk;

import java.util.ArrayList;
import java.util.List;

/**
 * Holds what the last process kept, in memory and on disk, until that is proved to lack no
 * confirmed drop or verdict. Kept values start as misses, and only this class releases them. Any
 * thread may call it. See docs/internals/drops.md.
 */
public final class Quarantine {
  /** One backend's kept values. */
  public interface Kept {
    void release();

    /** Ends the values for good. */
    void discard();
  }

  private enum State {
    CLOSED,
    OPEN,
    GIVEN_UP
  }

  private final Runnable discardUnopened;
  private final List<Kept> held = new ArrayList<>();
  private volatile State state;

  /**
   * @param hadPeers whether another server may have taken a drop since the last process ended
   * @param discardUnopened ends what is kept of the backends that have not been opened
   */
  Quarantine(boolean hadPeers, Runnable discardUnopened) {
    this.state = hadPeers ? State.CLOSED : State.OPEN;
    this.discardUnopened = discardUnopened;
  }

  public boolean isClosed() {
    return state == State.CLOSED;
  }

  /** Takes values that have heard every drop that this process has. */
  public synchronized void admit(Kept values) {
    switch (state) {
      case CLOSED -> held.add(values);
      case OPEN -> values.release();
      case GIVEN_UP -> values.discard();
    }
  }

  /** Takes the proof that this process has heard every confirmed drop and verdict. */
  public synchronized void open() {
    if (isClosed()) {
      held.forEach(Kept::release);
      held.clear();
      state = State.OPEN;
    }
  }

  /** Takes the news that there will be no such proof. */
  public synchronized void giveUp() {
    if (isClosed()) {
      held.forEach(Kept::discard);
      held.clear();
      discardUnopened.run();
      state = State.GIVEN_UP;
    }
  }
}
