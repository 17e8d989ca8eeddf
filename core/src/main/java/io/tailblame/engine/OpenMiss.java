package io.tailblame.engine;

import io.tailblame.data.Key;
import io.tailblame.data.TraceParent;
import io.tailblame.data.Value;
import io.tailblame.engine.LookupException.Kind;
import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.internal.fetch.Failure;
import io.tailblame.internal.fetch.Standing;
import io.tailblame.internal.fetch.Standing.Terms;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.pack.ZstdCompressor;
import io.tailblame.internal.peer.Search;
import io.tailblame.internal.stats.Counter;
import io.tailblame.time.Scheduler;
import io.tailblame.time.Tasks;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** A {@link Miss} on its way. Peers, the backend and its deadline race to end it, with no lock. */
final class OpenMiss extends Search implements Miss {
  private static final int OPEN = 0;
  private static final int ENDING = 1;
  private static final int ENDED = 2;
  private static final VarHandle STATE;

  static {
    try {
      STATE = MethodHandles.lookup().findVarHandle(OpenMiss.class, "state", int.class);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }

  final Backend backend;

  /** When its page goes on without it, or the largest long if the page needs it. */
  final long leftOutNanos;

  /** Whether it is a fresh read, or follows a drop. */
  private final boolean direct;

  boolean freshRead;

  /** Whether the key has an entry that newer evidence from the feed would make a hit. */
  boolean revivable;

  /** Whether the key has no entry, and is at home elsewhere. */
  boolean newCopy;

  /** Whether it must sit out a fetch that began too early for it. */
  boolean stuck;

  // Written by whoever ends it, and read once it has ended.
  long waitNanos;
  boolean onPeer;
  boolean gaveWay;
  long freshUntilNanos = Long.MAX_VALUE;
  private @Nullable Value value;
  private @Nullable LookupException failure;

  private final Round round;
  private @Nullable Runnable listener;
  private IntPredicate hasRoomFor = lengthBytes -> true;

  @SuppressWarnings("FieldCanBeFinal") // Written through STATE.
  private volatile int state = OPEN;

  /** Whether it has been left out, and its value is still sought for the next page. */
  private volatile boolean fillsCache;

  /** It ends that search at the deadline. */
  private volatile Scheduler.@Nullable Timer fillTimer;

  /** Whether no server fetches it until its page has paid. */
  final boolean awaitsBill;

  /** What it has been asked to pay, or 0. Written under the lock of its {@link Bill}. */
  double price;

  private volatile boolean paid;

  OpenMiss(Round round, Backend backend, Key key, long oldestNanos, boolean direct) {
    super(backend.pooled, key, oldestNanos, round.expiryNanos(backend));
    this.leftOutNanos = round.leftOutNanos(backend);
    this.round = round;
    this.backend = backend;
    this.direct = direct;
    this.awaitsBill =
        !isOptional() && (Standing.isMinor(round.standing) || pooled.fetcher().mayHavePrice());
    if (awaitsBill) {
      round.bill().expect(this);
    }
  }

  @Override
  public boolean isUse() {
    return !freshRead;
  }

  @Override
  public @Nullable Value value() {
    return ended() ? value : null;
  }

  @Override
  public @Nullable Value takeValue() {
    Value taken = value();
    if (taken != null) {
      value = null;
    }
    return taken;
  }

  @Override
  public @Nullable LookupException failure() {
    return ended() ? failure : null;
  }

  @Override
  public Value valueOrThrow() {
    Value found = value();
    if (found == null) {
      LookupException failed = failure();
      throw failed == null ? new IllegalStateException("the lookup has not ended") : failed;
    }
    return found;
  }

  @Override
  public void whenEnded(Runnable listener) {
    this.listener = listener;
  }

  @Override
  public void unpackOnlyIf(IntPredicate hasRoomFor) {
    this.hasRoomFor = hasRoomFor;
  }

  @Override
  public void abandon() {
    if (STATE.compareAndSet(this, OPEN, ENDING)) {
      end(backend.scheduler.nanos());
    }
  }

  boolean ended() {
    return state == ENDED;
  }

  @Override
  public boolean skipsCaches() {
    return direct;
  }

  @Override
  public boolean waiting(long nowNanos) {
    return (state == OPEN || fillsCache) && super.waiting(nowNanos);
  }

  @Override
  public boolean asksPrice() {
    return !paid;
  }

  @Override
  public void quoted(double price) {
    if (state == OPEN || fillsCache) {
      round.bill().add(this, price);
    }
  }

  void pay() {
    paid = true;
    startAgain();
  }

  boolean isAlone() {
    return round.hasOneMiss() && !isOptional();
  }

  boolean isOptional() {
    return leftOutNanos != Long.MAX_VALUE;
  }

  @Override
  public int standing() {
    Terms terms = isAlone() ? Terms.ALONE : awaitsBill ? Terms.TOGETHER : Terms.UNAWARE;
    return Standing.on(terms, round.standing);
  }

  @Override
  protected long deadlineNanos() {
    return round.deadlineNanos(backend);
  }

  @Override
  protected boolean mayRetry() {
    return state == OPEN && super.mayRetry();
  }

  @Override
  protected Evidenced keep(Evidenced arrival) {
    boolean passedOver =
        newCopy
            && !fillsCache // The next page may have no time for the hop either.
            && takes(arrival)
            && !pooled.wantsEveryCopy(arrival.value().sizeBytes())
            && backend.freshness.passesOverCopy(key, arrival.value());
    return passedOver ? arrival : super.keep(arrival);
  }

  @Override
  public @Nullable TraceParent traceParent() {
    return round.traceParent;
  }

  @Override
  public void answer(Evidenced answer, long backendNanos) {
    if (state != OPEN) {
      endFill(/* unmet= */ false);
      return;
    }
    int plainBytes = ZstdCompressor.plainBytes(answer.value());
    boolean wanted = plainBytes == 0 || hasRoomFor.test(plainBytes);
    Value plain = wanted ? backend.packer.plain(key, answer.value()) : null;
    if (wanted && plain == null) {
      Dispatch.after(this::fetchHere);
      return;
    }
    long nowNanos = backend.scheduler.nanos();
    // A change that was heard of while it waited does not take its deadline from it.
    long untilNanos =
        Math.max(
            round.endsNanos, answer.evidenceNanos() + backend.freshness.leaseNanos(key, answer));
    if (nowNanos > untilNanos) {
      fail(round.tooLate(backend));
    } else if (STATE.compareAndSet(this, OPEN, ENDING)) {
      value = plain;
      freshUntilNanos = untilNanos;
      onPeer = peerNanos > backendNanos;
      end(nowNanos);
    }
  }

  @Override
  public void fail(Failure why) {
    endFill(why.kind() == Failure.Kind.BACKEND_BUSY || why.kind() == Failure.Kind.OVERLOADED);
    if (state != OPEN || awaitsRetryAfter(why)) {
      return;
    }
    Kind kind =
        switch (why.kind()) {
          case BACKEND, LOST, BACKEND_BUSY, UNREACHED -> Kind.BACKEND;
          case OVERLOADED, GAVE_WAY -> Kind.OVERLOADED;
          case REFUSED -> Kind.REFUSED;
        };
    fail(new LookupException(kind, backend.name(), why.reason(), why.cause()), why.kind());
  }

  void fail(LookupException why) {
    fail(why, null);
  }

  /** Ends an optional lookup whose time is up. Its search goes on. */
  void leaveOut(LookupException why) {
    if (state == OPEN) {
      fillsCache = true;
      long leftNanos = Math.max(0, expiresNanos - backend.scheduler.nanos());
      fillTimer =
          backend.scheduler.schedule(leftNanos, () -> endFill(round.isBackendsFailure(this, why)));
    }
    fail(why);
  }

  private void endFill(boolean unmet) {
    if (fillsCache) {
      fillsCache = false;
      countPartIf(unmet);
      Scheduler.Timer timer = fillTimer;
      if (timer != null) {
        timer.cancel();
      }
    }
  }

  private void countPartIf(boolean unmet) {
    if (unmet && !Standing.isMinor(round.standing)) {
      backend.recorder.count(Counter.UNMET_PARTS);
    }
  }

  /** A minor page gets only what the others leave, so its failure is no cause for a budget. */
  private boolean isUnmet(LookupException why, Failure.@Nullable Kind cause) {
    return !Standing.isMinor(round.standing)
        && (cause == Failure.Kind.BACKEND_BUSY
            || (why.kind() != Kind.BACKEND && round.isBackendsFailure(this, why)));
  }

  private void fail(LookupException why, Failure.@Nullable Kind cause) {
    if (!STATE.compareAndSet(this, OPEN, ENDING)) {
      return;
    }
    if (isOptional() && why.kind() != Kind.REFUSED) {
      failure = why.leftOut();
      backend.recorder.count(Counter.LEFT_OUT);
      countPartIf(!fillsCache && isUnmet(why, cause));
    } else if (cause == Failure.Kind.GAVE_WAY) {
      failure = why;
      gaveWay = true;
      backend.recorder.count(Counter.GAVE_WAY);
    } else {
      failure = why;
      backend.recorder.count(Counter.FAILED_LOOKUPS);
      if (!isUnmet(why, cause)) {
        backend.recorder.count(Counter.LOOKUP_ERRORS);
      }
    }
    end(backend.scheduler.nanos());
  }

  private void end(long nowNanos) {
    waitNanos = nowNanos - round.beganNanos();
    if (round.weight > 0) {
      round.sample(backend, key, value == null ? 0 : value.sizeBytes());
    }
    STATE.setVolatile(this, ENDED);
    if (listener != null) {
      Tasks.runLogged(listener);
    }
    round.missEnded();
  }
}
