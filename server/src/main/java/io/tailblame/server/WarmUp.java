package io.tailblame.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.peer.Warming;
import io.tailblame.internal.peer.Warming.Need;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Units;
import io.tailblame.time.Scheduler;
import io.tailblame.time.Tasks;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides how long a new JVM has to compile its code before it takes pages. Any thread may call it.
 *
 * <p>A server plays a {@link Rehearsal}, takes over its peers' asks as its loop keeps up, and is
 * ready once that real work has been compiled too. The rehearsal is played in one of two ways:
 *
 * <ul>
 *   <li>{@linkplain #rehearseAlone Alone}, before anything real is open. Its pages can then wait
 *       for the compiler, which takes the least processor time.
 *   <li>{@linkplain #rehearseInFleet In the fleet}, by a pooled sidecar that has run before, and so
 *       is being missed. It joins at once, and ends the rehearsal when the fleet needs it.
 * </ul>
 *
 * <p>See journal/warming-in-the-fleet.md.
 */
final class WarmUp implements AutoCloseable {
  static final String VARIABLE = "TAILBLAME_WARM_UP";

  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
  private static final AtomicBoolean DONE = new AtomicBoolean();

  /** On a starved machine it is cut short, since a start must end. */
  private static final long USUAL_LIMIT_NANOS = SECONDS.toNanos(45);

  /** Nobody planned for this server's absence, and it cannot ask whether any other is serving. */
  private static final long CRASH_LIMIT_NANOS = SECONDS.toNanos(2);

  /** A server that was hurried says for this long that it is cold, so that others hurry too. */
  private static final long HURRIED_NANOS = SECONDS.toNanos(10);

  /** So many pages before it is ready are an app's, and not a monitor's. */
  private static final long EARLY_PAGES = 100;

  private static final long LOOK_NANOS = MILLISECONDS.toNanos(50);

  private static volatile boolean stopping;

  private final Scheduler scheduler;
  private final @Nullable Long givenLimitNanos;

  /** Completes when the rehearsal's last turn has been played. */
  private final CompletableFuture<@Nullable Void> played = new CompletableFuture<>();

  /** Completes when the port may open. */
  private final CompletableFuture<@Nullable Void> usable = new CompletableFuture<>();

  private volatile LongSupplier pages = () -> 0;
  private volatile boolean cold;
  private volatile boolean hurried;
  private volatile boolean ownsJvm;
  private volatile boolean closed;
  private volatile long endNanos;
  private volatile Need need = Need.WHEN_WARM;

  WarmUp(Scheduler scheduler) {
    this.scheduler = scheduler;
    String limit = System.getenv(VARIABLE);
    try {
      givenLimitNanos =
          limit == null || limit.isBlank() ? null : Units.durationNanos(limit.strip());
    } catch (IllegalArgumentException e) {
      throw new ConfigException(VARIABLE + ": " + e.getMessage());
    }
  }

  /** Ends it early, since the process has been told to stop. */
  static void cutShort() {
    stopping = true;
  }

  static boolean isCutShort() {
    return stopping;
  }

  /** Plays an app's rehearsal, unless this JVM has had one. */
  void rehearseInApp(boolean crashed, Consumer<Pace> rehearsal) {
    rehearseAlone(crashed, EagerCompiling.OWN_CODE, rehearsal);
  }

  /** Does the same for a sidecar. */
  void rehearseAlone(boolean crashed, Consumer<Pace> rehearsal) {
    ownsJvm = true;
    rehearseAlone(crashed, EagerCompiling.WHOLE_JVM, rehearsal);
  }

  private void rehearseAlone(boolean crashed, String awaitedMethods, Consumer<Pace> rehearsal) {
    if (begin(crashed ? CRASH_LIMIT_NANOS : USUAL_LIMIT_NANOS)) {
      rehearsal.accept(new LonePace(scheduler, endNanos, awaitedMethods));
    }
    if (ownsJvm) {
      collect();
    }
    played.complete(null);
  }

  /**
   * Begins a sidecar's rehearsal on another thread, unless this JVM has had one.
   *
   * @param crashed whether its port should open early, for an app that has nowhere else to go
   */
  void rehearseInFleet(boolean crashed, Consumer<Pace> rehearsal) {
    ownsJvm = true;
    if (begin(USUAL_LIMIT_NANOS)) {
      Tasks.daemons("tailblame-rehearsal").newThread(() -> play(crashed, rehearsal)).start();
    } else {
      played.complete(null);
    }
  }

  private void play(boolean crashed, Consumer<Pace> rehearsal) {
    CompilerWatch compilers = new CompilerWatch(scheduler);
    var cues =
        new FleetPace.Cues() {
          @Override
          public Need need() {
            return need;
          }

          @Override
          public boolean compilerIsQuiet() {
            return compilers.isQuiet();
          }

          @Override
          public void codeIsLoaded() {
            if (crashed) {
              usable.complete(null);
            }
          }

          @Override
          public void ended() {
            hurried = need != Need.WHEN_WARM;
            if (need == Need.NOW) {
              played.complete(null); // It does not wait for the rehearsal to be cleared away.
            }
          }
        };
    try {
      rehearsal.accept(new FleetPace(scheduler, endNanos, cues));
      if (!played.isDone() && pages.getAsLong() < EARLY_PAGES) {
        collect();
      }
    } catch (RuntimeException e) {
      LOG.warn("Could not warm up, so the first pages will be slow", e);
    } finally {
      played.complete(null);
    }
  }

  /** The first three collections under load would each copy all that the start has left alive. */
  private static void collect() {
    System.gc();
  }

  private boolean begin(long usualLimitNanos) {
    long limitNanos = givenLimitNanos == null ? usualLimitNanos : givenLimitNanos;
    endNanos = scheduler.nanos() + limitNanos;
    boolean first = !DONE.getAndSet(true);
    cold = first && limitNanos > 0;
    return first;
  }

  /**
   * Follows a server that has just joined its fleet.
   *
   * @param warming is null if it does not pool
   * @param joined completes when the server could take pages, were it warm
   * @return what completes when the server should take pages
   */
  CompletionStage<@Nullable Void> follow(@Nullable Warming warming, CompletionStage<Void> joined) {
    CompletableFuture<@Nullable Void> inPlace =
        CompletableFuture.allOf(played, joined.toCompletableFuture());
    if (warming == null || (!cold && played.isDone())) {
      return inPlace;
    }
    if (cold) {
      warming.begin();
    }
    Follower follower = new Follower(warming, inPlace);
    scheduler.schedule(0, follower);
    return follower.ready;
  }

  /**
   * Waits until the port may open.
   *
   * @param served counts the pages that then come. Those of an app end the warm-up.
   */
  void awaitOpening(LongSupplier served) {
    CompletableFuture.anyOf(played, usable).join();
    pages = served;
  }

  /** Ends a rehearsal that is still being played, as when the start has failed. */
  @Override
  public void close() {
    closed = true;
    need = Need.NOW;
  }

  /** Keeps the fleet's need up to date, and says when the server is ready. */
  private final class Follower implements Runnable {
    final CompletableFuture<@Nullable Void> ready = new CompletableFuture<>();

    private final Warming warming;
    private final CompletableFuture<@Nullable Void> inPlace;
    private final CompilerWatch compilers = new CompilerWatch(scheduler);
    private final Settling settling = new Settling(endNanos);

    Follower(Warming warming, CompletableFuture<@Nullable Void> inPlace) {
      this.warming = warming;
      this.inPlace = inPlace;
    }

    @Override
    public void run() {
      if (closed) {
        ready.complete(null);
        return;
      }
      Need ofFleet = warming.need();
      need = ofFleet == Need.WHEN_WARM && pages.getAsLong() >= EARLY_PAGES ? Need.SOON : ofFleet;
      // An app's JVM has other code to compile.
      boolean quiet = !ownsJvm || compilers.isQuiet();
      if (inPlace.isDone()
          && settling.isOver(need, quiet, warming.takesAllAsks(), scheduler.nanos())) {
        finish();
      } else {
        scheduler.schedule(LOOK_NANOS, this);
      }
    }

    private void finish() {
      if (cold && hurried) {
        LOG.info("The warm-up was cut short, since this server is needed for pages");
      }
      if (cold) {
        scheduler.schedule(hurried ? HURRIED_NANOS : 0, warming::end);
      }
      ready.complete(null);
    }
  }
}
