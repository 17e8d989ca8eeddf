package io.tailblame.internal.peer;

import io.tailblame.data.TraceParent;
import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.internal.fetch.Failure;
import io.tailblame.internal.fetch.Waiter;
import io.tailblame.internal.freshness.Evidenced;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A peer's ask that this server passes on, toward the key's fleet home. See {@link OtherCells}. */
final class Errand extends Search {
  private static final Failure DECLINED =
      new Failure(Failure.Kind.UNREACHED, "this server will not fetch it");

  private final Waiter asker;
  private final Need need;
  private final boolean fromOtherCell;
  private final Predicate<Dispatch> fetch;

  /** Takes what has the asker wait for a fetch here, and returns whether it may. */
  Errand(
      PooledBackend backend,
      Waiter asker,
      Need need,
      boolean fromOtherCell,
      Predicate<Dispatch> fetch) {
    super(backend, asker.key, asker.oldestNanos, asker.expiresNanos);
    this.asker = asker;
    this.need = need;
    this.fromOtherCell = fromOtherCell;
    this.fetch = fetch;
  }

  @Override
  public boolean isOptional() {
    return need.background();
  }

  /** A peer's ask never goes to another peer, or two could wait for each other. */
  @Override
  boolean asksOwnCell() {
    return fromOtherCell;
  }

  @Override
  boolean asksOtherCells() {
    return !fromOtherCell;
  }

  @Override
  boolean isAskerAiling(long nowNanos) {
    return need.askerAiling();
  }

  /** The server whose page is waiting makes the one retry. */
  @Override
  boolean mayRetry() {
    return false;
  }

  /** A gateway keeps nothing, since the asker's cell will. */
  @Override
  protected Evidenced keep(Evidenced arrival) {
    return fromOtherCell ? arrival : super.keep(arrival);
  }

  @Override
  public void fetchHere(Dispatch dispatch) {
    if (!fetch.test(dispatch)) {
      dispatch.fail(asker, DECLINED);
    }
  }

  @Override
  public @Nullable TraceParent traceParent() {
    return asker.traceParent();
  }

  @Override
  public void answer(Evidenced answer, long backendNanos) {
    asker.answer(answer, backendNanos);
  }

  @Override
  public void fail(Failure failure) {
    asker.fail(failure);
  }
}
