package io.tailblame.internal.freshness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Counter;
import io.tailblame.source.Position;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Looks for changes that one backend's feed omits. Any thread may call it.
 *
 * <p>Now and then it has an entry that is in use fetched again. Any value that arrives for a
 * renewed entry is compared with it, and if they differ the key is a suspect. It is cleared if the
 * feed names it within 2 s, or within 15 s of the end of a stall. Otherwise it is fetched once
 * more: a value that has differed again is one that always does, and a value that has not is an
 * omitted change.
 */
public final class SpotChecks {
  /** Each fetch earns this much of a check. */
  private static final double PER_FETCH = 1.0 / 200;

  private static final double MAX_SAVED = 2;

  // A cache that always hits makes no fetches, and earns nothing. Its cell checks anyway, after
  // 30 s of use. A fault of set-up is there from the start, so a young cache checks sooner, after
  // an eighth of its age: once, and then while that keeps its checks within 1% of its fetches.
  private static final int AGE_DIVISOR = 8;
  private static final int LEAST_TICKS_APART = 20;
  private static final int MOST_TICKS_APART = 120;
  private static final int LEAST_FETCHES_A_CHECK = 100;

  private static final double MOST_STRETCH = 1.5;

  /** A wary cell checks about once a second, even if the server that found the omission is gone. */
  private static final int WARY_TICKS_APART = 4;

  private static final int MAX_SUSPECTS = 16;
  private static final long EXPLAINED_WITHIN_NANOS = SECONDS.toNanos(2);

  /** A feed whose evidence is this old renews nothing for a usual lookup. */
  private static final long STALLED_NANOS = MILLISECONDS.toNanos(1500);

  /** Writers may be backing off for this long after what carries their changes has come back. */
  private static final long RECOVERY_NANOS = SECONDS.toNanos(15);

  private static final long GIVE_UP_NANOS = SECONDS.toNanos(60);

  /** A fetch that was asked for has begun by this much later, or was passed over. */
  private static final long BEGINS_WITHIN_NANOS = MILLISECONDS.toNanos(100);

  private static final class Suspect {
    final Key key;
    final long valueHash;
    final long foundNanos;

    /** A check goes on to its second fetch at once. What a lookup found waits for the ration. */
    final boolean foundByCheck;

    /** The feed has not named the key between its entry's fetch and here. */
    Position unnamedUpTo;

    /** The end of the first stall that may have held its change up. Later stalls excuse nothing. */
    long stallEndedNanos = Long.MIN_VALUE;

    /** When the feed's 2 s were seen to be over, and when the second fetch was asked for. */
    long unexplainedNanos = Long.MAX_VALUE;

    long askedNanos = Long.MAX_VALUE;

    Suspect(Key key, long valueHash, long foundNanos, boolean foundByCheck, Position unnamedUpTo) {
      this.key = key;
      this.valueHash = valueHash;
      this.foundNanos = foundNanos;
      this.foundByCheck = foundByCheck;
      this.unnamedUpTo = unnamedUpTo;
    }

    boolean awaitsSecondFetch() {
      return unexplainedNanos != Long.MAX_VALUE && askedNanos == Long.MAX_VALUE;
    }
  }

  final KeyPicker picker = new KeyPicker();

  private final BackendRecorder recorder;
  private final FeedJudge judge;
  private final SplittableRandom random;
  private final List<Suspect> suspects = new ArrayList<>();
  private volatile int suspectCount;
  private volatile boolean off;

  /** What to fetch in this tick. */
  private @Nullable Key due;

  /** The last key that was fetched for a first look. */
  private @Nullable Key taken;

  /** The last tick at which the feed was stalled. */
  private long stalledNanos = Long.MIN_VALUE;

  private boolean stalled;
  private double saved;
  private long creditedFetches;
  private long busyTicks;
  private long checkedAtTick;
  private long checks;

  /** When the cell last heard of a check, from this server or another. */
  private long sharedAtTick;

  private boolean checkIsNews;

  /**
   * What the next wait is multiplied by, so that one server of a cell goes first, and servers with
   * no pool check apart.
   */
  private double stretch;

  public SpotChecks(String backend, BackendRecorder recorder, long seed) {
    this.random = new SplittableRandom(seed);
    this.recorder = recorder;
    this.judge = new FeedJudge(backend, recorder, seed);
    restartWait();
  }

  /** Returns a key to fetch from the backend at once, or null. There is at most one a tick. */
  public synchronized @Nullable Key take(long nowNanos) {
    Key key = due;
    due = null;
    if (key == null) {
      return null;
    }
    Suspect suspect = suspect(key);
    boolean second = suspect != null && suspect.awaitsSecondFetch();
    if (!isPaidFor() || judge.isWary() || busyTicks - sharedAtTick >= MOST_TICKS_APART / 2) {
      checkIsNews = true;
      sharedAtTick = busyTicks;
    }
    restartWait();
    if (suspect != null && second) {
      suspect.askedNanos = nowNanos;
    }
    taken = second ? null : key;
    saved = Math.max(-MAX_SAVED, saved - 1);
    checks++;
    recorder.count(Counter.SPOT_CHECKS);
    return key;
  }

  /** Returns whether the next check comes of a difference that the feed did not explain. */
  public synchronized boolean isFollowingUp() {
    Suspect next = due == null ? null : suspect(due);
    return judge.isSuspicious() || (next != null && next.awaitsSecondFetch());
  }

  /** Returns what the caller should log, once it holds no lock. */
  synchronized List<Runnable> takeLogLines() {
    return judge.takeLogLines();
  }

  boolean hasSuspects() {
    return suspectCount > 0;
  }

  /** Ends all checks, for a backend whose keys cannot be fetched at will. */
  public void turnOff() {
    off = true;
  }

  boolean hasRoom() {
    return !off && suspectCount < MAX_SUSPECTS;
  }

  /**
   * Compares an arrival with an entry that the feed says is unchanged up to a position. Both must
   * be plain.
   */
  synchronized void compare(Key key, Value held, Value arrival, Position upTo, long nowNanos) {
    if (!same(held, arrival) && !onlyReordered(held, arrival) && hasRoom()) {
      boolean foundByCheck = key.equals(taken);
      suspects.add(
          new Suspect(Key.wrap(key.toBytes()), hash(arrival), nowNanos, foundByCheck, upTo));
      taken = foundByCheck ? null : taken;
      suspectCount = suspects.size();
    }
  }

  synchronized boolean isSuspect(Key key) {
    return suspect(key) != null;
  }

  /** Judges a suspect by a plain value that has arrived. */
  synchronized void follow(Key key, Value arrival, long evidenceNanos, long nowNanos) {
    Suspect suspect = suspect(key);
    if (suspect == null) {
      return;
    }
    if (hash(arrival) != suspect.valueHash) {
      suspects.remove(suspect);
    } else if (isSecondFetch(suspect, evidenceNanos)) {
      suspects.remove(suspect);
      judge.omitted(key, nowNanos);
    }
    suspectCount = suspects.size();
  }

  /**
   * A peer's copy of the first fetch would prove nothing. But with the feed not believed, no copy
   * is that old, so lookups keep up the checks on a backend that has no time for them.
   */
  private boolean isSecondFetch(Suspect suspect, long evidenceNanos) {
    return judge.trust() == Trust.BELIEVED
        ? evidenceNanos >= suspect.askedNanos
            && evidenceNanos - suspect.askedNanos <= BEGINS_WITHIN_NANOS
        : evidenceNanos >= suspect.unexplainedNanos;
  }

  /** Returns whether the cell should now be told of a check. */
  public synchronized boolean takeCheckNews() {
    boolean checked = checkIsNews;
    checkIsNews = false;
    return checked;
  }

  /** Returns the verdict, if the cell should now be told of one. */
  public synchronized @Nullable Verdict takeWarning(long nowNanos) {
    return judge.takeWarning(nowNanos) ? judge.verdict(nowNanos) : null;
  }

  /** Makes the next {@link #takeWarning} give the verdict, if there is one. */
  public synchronized void remindSoon() {
    judge.remindSoon();
  }

  /** Counts a peer's check as this server's, which starts its wait again. */
  public synchronized void peerChecked() {
    sharedAtTick = busyTicks;
    restartWait();
  }

  /** Returns when the feed may be believed again, which is in the past if it is now. */
  public synchronized long distrustedUntilNanos() {
    return judge.distrustedUntilNanos();
  }

  /** Takes on a verdict that was reached elsewhere. */
  public synchronized void distrustUntil(long nanos) {
    judge.distrustUntil(nanos);
  }

  /** Does the same for the last process's. */
  synchronized void resume(Verdict verdict, long nowNanos) {
    judge.adopt(verdict, nowNanos);
  }

  /** Does the same for a peer's, which may have ended while this server was away. */
  synchronized void hear(Verdict verdict, long firstNanos, long nowNanos) {
    judge.hear(verdict, firstNanos, nowNanos);
  }

  synchronized void accusedBySource(long nowNanos) {
    judge.accusedBySource(nowNanos);
  }

  /** Stops believing the feed for a moment, for values that may have escaped a verdict. */
  public synchronized void makeUpForVerdict(long nowNanos) {
    judge.makeUpForVerdict(nowNanos);
  }

  public synchronized Verdict verdict(long nowNanos) {
    return judge.verdict(nowNanos);
  }

  /**
   * Clears the suspects that the feed or a drop has explained, and picks the next key to fetch.
   *
   * @param changedAfter tells whether the feed may have named a key after a position, or the key
   *     has just been dropped
   * @return how far the feed is now believed
   */
  synchronized Trust tick(FeedState feed, BiPredicate<Key, Position> changedAfter, long nowNanos) {
    suspects.removeIf(
        each ->
            changedAfter.test(each.key, each.unnamedUpTo)
                || each.foundNanos <= feed.firstNanos()
                || nowNanos - each.foundNanos > GIVE_UP_NANOS);
    suspectCount = suspects.size();
    Position position = feed.position();
    noteStall(feed, nowNanos);
    for (Suspect each : suspects) {
      each.unnamedUpTo = position == null ? each.unnamedUpTo : position;
      // A feed that always lags never ends its stall, though a longer bound lets it renew.
      long graceNanos = stalled ? RECOVERY_NANOS : EXPLAINED_WITHIN_NANOS;
      if (feed.evidenceNanos() >= each.foundNanos + graceNanos
          && feed.evidenceNanos() >= each.stallEndedNanos + RECOVERY_NANOS) {
        each.unexplainedNanos = Math.min(each.unexplainedNanos, nowNanos);
      }
    }
    judge.tick(nowNanos);
    if (feed.trust() != Trust.BELIEVED && judge.trust() == Trust.BELIEVED) {
      suspects.clear(); // The verdict has ended their entries on every server.
      suspectCount = 0;
    }
    due = next(picker.take(random.nextLong()));
    return judge.trust();
  }

  private void noteStall(FeedState feed, long nowNanos) {
    stalled = Math.max(feed.firstNanos(), feed.evidenceNanos()) < nowNanos - STALLED_NANOS;
    if (stalled) {
      stalledNanos = nowNanos;
      return;
    }
    for (Suspect each : suspects) {
      if (each.stallEndedNanos + RECOVERY_NANOS < each.foundNanos) {
        each.stallEndedNanos = stalledNanos;
      }
    }
  }

  private @Nullable Key next(@Nullable Key picked) {
    long fetches = recorder.total(Counter.FETCHES);
    saved = Math.min(MAX_SAVED, saved + PER_FETCH * (fetches - creditedFetches));
    creditedFetches = fetches;
    busyTicks += picked == null ? 0 : 1;
    // A cache that has just started is at its hardest on the backend, and has no old entry.
    if (judge.trust() != Trust.BELIEVED || busyTicks < stretch * LEAST_TICKS_APART) {
      return null;
    }
    for (Suspect each : suspects) {
      if (each.awaitsSecondFetch() && (each.foundByCheck || mayCheck())) {
        return each.key;
      }
    }
    return mayCheck() && hasRoom() ? picked : null;
  }

  private boolean mayCheck() {
    boolean affordable =
        checkedAtTick == 0 || (checks + 1) * LEAST_FETCHES_A_CHECK <= creditedFetches - checks;
    long byAge = Math.max(LEAST_TICKS_APART, Math.min(MOST_TICKS_APART, busyTicks / AGE_DIVISOR));
    long apart = judge.isWary() ? WARY_TICKS_APART : affordable ? byAge : MOST_TICKS_APART;
    return isPaidFor() || busyTicks - checkedAtTick >= stretch * apart;
  }

  private void restartWait() {
    checkedAtTick = busyTicks;
    stretch = random.nextDouble(1, MOST_STRETCH);
  }

  /** After an omission, every tick has a check until the feed is cleared or caught. */
  private boolean isPaidFor() {
    return saved >= 1 || judge.isSuspicious();
  }

  private @Nullable Suspect suspect(Key key) {
    return suspects.stream().filter(each -> each.key.equals(key)).findAny().orElse(null);
  }

  static boolean same(Value one, Value other) {
    return one.found() == other.found() && Arrays.equals(one.bytes(), other.bytes());
  }

  /**
   * Each JVM has its own order for the members of some maps and sets, so two processes may give one
   * value the same bytes in different orders.
   */
  private static boolean onlyReordered(Value one, Value other) {
    return one.found() == other.found()
        && one.bytes().length == other.bytes().length
        && Arrays.equals(countsOf(one.bytes()), countsOf(other.bytes()));
  }

  private static int[] countsOf(byte[] bytes) {
    int[] counts = new int[1 << Byte.SIZE];
    for (byte each : bytes) {
      counts[Byte.toUnsignedInt(each)]++;
    }
    return counts;
  }

  private static long hash(Value value) {
    return value.found() ? Key.wrap(value.bytes()).hash() : 0;
  }
}
