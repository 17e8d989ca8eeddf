package io.tailblame.sources.support;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.time.Clock;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Collections;
import java.util.List;

/**
 * Gets one name past the JVM's cache where the system's resolver is out of reach. For one thread at
 * a time.
 *
 * <p>It takes turns among the name's last {@link Spellings}, so slowly that each has left the cache
 * before its next turn. Nothing else may look those spellings up.
 */
final class SpellingTurns {
  private final Spellings spellings;
  private final NameWatch.Resolver jvm;
  private final Clock clock;
  private final int turns;
  private final long secondsATurn;
  private long askedNanos;
  private int turn = -1;
  private InetAddress[] latest = {};

  /** A resolver may heed case, so other spellings count only once one has agreed with the name. */
  private boolean ignoresCase;

  SpellingTurns(Spellings spellings, NameWatch.Resolver jvm, int cachedSeconds, Clock clock) {
    this.spellings = spellings;
    this.jvm = jvm;
    this.clock = clock;
    turns = (int) Math.max(1, Math.min(spellings.count() - 1, cachedSeconds + 1L));
    secondsATurn = cachedSeconds / turns + 1L;
  }

  /** Returns how many of the first spellings it leaves to others. */
  int spare() {
    return spellings.count() - turns;
  }

  /** Returns how late a move can show. */
  long secondsATurn() {
    return secondsATurn;
  }

  InetAddress[] addresses() throws UnknownHostException {
    if (turn < 0 || clock.nanos() - askedNanos >= SECONDS.toNanos(secondsATurn)) {
      turn = (turn + 1) % turns;
      try {
        latest = jvm.resolve(spellings.get(spare() + turn));
      } catch (UnknownHostException e) {
        // The name keeps the addresses that it had, since the JVM's own may be older.
      }
      askedNanos = clock.nanos();
    }
    if (!ignoresCase) {
      InetAddress[] cached = jvm.resolve(spellings.host());
      ignoresCase = !Collections.disjoint(List.of(cached), List.of(latest));
      return ignoresCase ? latest : cached;
    }
    return latest;
  }
}
