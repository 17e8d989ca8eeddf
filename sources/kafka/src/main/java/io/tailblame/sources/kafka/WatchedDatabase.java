package io.tailblame.sources.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.Shared;
import io.tailblame.sources.support.sql.DatabaseIdentity;
import io.tailblame.time.Clock;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A database behind a service, whose restores and failovers send no record. Any thread may call it.
 *
 * <p>Each look is a new login, since an open connection would stay with an old primary. A process's
 * feeds share their looks.
 */
final class WatchedDatabase {
  private static final Shared<AtomicReference<Look>> LATEST = new Shared<>();
  private static final long LOOK_EVERY_NANOS = MILLISECONDS.toNanos(150);

  /** What a login found that began at this instant. */
  record Look(DatabaseIdentity identity, long beganNanos) {}

  private final String name;
  private final Callable<DatabaseIdentity> login;

  /** Is also the lock that lets one feed look at a time. */
  private final AtomicReference<Look> latest;

  WatchedDatabase(
      String url, @Nullable String user, @Nullable Supplier<String> password, List<String> tables) {
    login = DatabaseIdentity.readerFor(url).at(url, user, password, tables);
    name = url.replaceFirst("\\?.*", "");
    latest = LATEST.get(Arrays.asList(url, user, tables), AtomicReference::new);
  }

  /** Returns a recent look, for which it may wait. */
  Look look() throws Refusal {
    long sinceNanos = Clock.SYSTEM.nanos() - LOOK_EVERY_NANOS;
    synchronized (latest) {
      long nowNanos = Clock.SYSTEM.nanos();
      Look look = latest.get();
      if (look == null || look.beganNanos() < sinceNanos) {
        try {
          look = new Look(login.call(), nowNanos);
        } catch (Exception e) {
          throw new Refusal(
              "cannot check %s for a restore or failover: %s"
                  .formatted(name, Refusal.reasonFor(e)));
        }
        latest.set(look);
      }
      return look;
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
