package io.tailblame.engine;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.freshness.Freshness;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.freshness.Reading;
import io.tailblame.internal.peer.Pool;
import io.tailblame.internal.peer.PooledBackend;
import io.tailblame.internal.stats.FetchCause;
import io.tailblame.internal.store.Tier;
import io.tailblame.internal.watch.Dropped;
import io.tailblame.internal.watch.KeyRates;
import io.tailblame.internal.watch.KeyState;
import io.tailblame.internal.watch.SlowPage;
import io.tailblame.internal.watch.Watch;
import io.tailblame.time.Scheduler;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Answers an operator's questions about one engine. Looking at a key causes no fetch, and counts as
 * no use. Any thread may call it, but a search may take milliseconds.
 *
 * @hidden
 */
// It is for the cluster module. Javadoc allows that tag on a class, though Error Prone does not.
@SuppressWarnings({"exports", "InvalidBlockTag"})
public final class Inspector {
  /** In the largest fleet, a peer is asked what it has heard once a second. */
  private static final long HEARING_NANOS = SECONDS.toNanos(2);

  private static final long POLL_NANOS = MILLISECONDS.toNanos(25);

  private final Engine engine;
  private final Scheduler scheduler;
  private final Watch watch;

  /** Has the engine remember slow pages and busy keys from now on. */
  public Inspector(Engine engine) {
    this.engine = engine;
    this.scheduler = engine.scheduler();
    this.watch = engine.watch();
    watch.keepHistory(scheduler.nanos());
  }

  /** Sets the goal of pages in a fleet that lists no kinds. */
  public void setGoal(long nanos) {
    watch.slowPages.setUnlistedGoal(nanos);
  }

  /** See {@link Pool#heardOfNamesake}. */
  public void heardOfNamesake() {
    Pool pool = engine.pool();
    if (pool != null) {
      pool.heardOfNamesake();
    }
  }

  public boolean hasBackend(String name) {
    return engine.backend(name) != null;
  }

  /** Returns the latest of the wanted pages that were near or over their goal. */
  public List<SlowPage.Aged> slowPages(Predicate<SlowPage> wanted, int count) {
    return watch.slowPages.latest(wanted, count, scheduler.nanos());
  }

  /** See {@link Watch#rates}. */
  public Collection<KeyRates> rates(Predicate<String> backends) {
    return watch.rates(backends, scheduler.nanos());
  }

  /**
   * Returns what a page of the main kind would find now, or nothing if there is no such backend.
   */
  public Optional<KeyState> explain(String name, Key key) {
    return Optional.ofNullable(engine.backend(name))
        .map(backend -> explain(backend, spelt(name, key)));
  }

  private Key spelt(String backend, Key typed) {
    UnaryOperator<String> spelling = watch.spellings.get(backend);
    return spelling == null ? typed : Key.of(spelling.apply(typed.toString()));
  }

  /** An argument names the keys of every call that starts with it, which are its group. */
  private Key toDrop(String backend, Key typed) {
    Key key = spelt(backend, typed);
    return key.equals(typed) ? key : Key.of(key + "*");
  }

  private KeyState explain(Backend backend, Key key) {
    Freshness freshness = backend.freshness;
    HeapSink sink = new HeapSink();
    Reading entry = freshness.peek(key, sink);
    long nowNanos = scheduler.nanos();
    long endsNanos =
        nowNanos + engine.pageKinds().main().deadlineOr(backend.settings.deadlineNanos());
    long oldestNanos =
        Math.max(endsNanos - backend.pooled.leaseNanos(nowNanos), scheduler.wokeNanos());
    boolean feedAnswers = freshness.feed().evidenceNanos() >= nowNanos - Lease.NANOS;
    return new KeyState(
        key,
        placeOf(backend.pooled, key),
        entry.present() ? describe(entry, sink.value(), feedAnswers, nowNanos) : null,
        freshness.disk().mayHold(key) && freshness.feed().evidenceNanos() >= oldestNanos,
        entry.satisfies(oldestNanos, endsNanos) ? "" : whyMissed(freshness, key, nowNanos).name(),
        backend.fetcher.isFetching(key),
        watch.fetchLog.latest(backend.name(), key, nowNanos));
  }

  /** The store cannot tell a drop from an eviction, but a recent drop is still on record. */
  private static FetchCause whyMissed(Freshness freshness, Key key, long nowNanos) {
    if (freshness.droppedLately(key, nowNanos) != Long.MIN_VALUE) {
      return FetchCause.FRESH_READ;
    }
    return freshness.heardOfDropSince(key, nowNanos - 2 * Lease.NANOS)
        ? FetchCause.CHANGE
        : freshness.whyMissed(key);
  }

  private static KeyState.Entry describe(
      Reading entry, Value value, boolean feedAnswers, long nowNanos) {
    long evidenceNanos = entry.evidenceNanos();
    return new KeyState.Entry(
        value.found(),
        value.sizeBytes(),
        evidenceNanos <= Lease.NO_EVIDENCE ? -1 : Math.max(0, nowNanos - evidenceNanos),
        entry.renewed() && feedAnswers);
  }

  private static KeyState.Place placeOf(PooledBackend backend, Key key) {
    if (backend.poolFor(key) == null) {
      return KeyState.Place.ALONE;
    }
    if (backend.tierOf(key) != Tier.HOME) {
      return KeyState.Place.AWAY;
    }
    return backend.isFleetHome(key) ? KeyState.Place.HOME : KeyState.Place.CELL_HOME;
  }

  /**
   * Drops keys as an app does, and waits until every peer has shown that it has heard, or for 2 s.
   * It gives nothing if there is no such backend, and gives up any entries that an earlier process
   * kept for one.
   */
  public CompletableFuture<Optional<Dropped>> drop(String name, List<Key> keys) {
    CompletableFuture<Optional<Dropped>> none = new CompletableFuture<>();
    Backend backend = engine.backendOrGiveUp(name, () -> none.complete(Optional.empty()));
    if (backend == null) {
      return none;
    }
    List<Key> meant = keys.stream().map(key -> toDrop(name, key)).toList();
    meant.forEach(backend::drop);
    List<Key> respelt = meant.stream().filter(key -> !keys.contains(key)).distinct().toList();
    CompletableFuture<Boolean> durable = new CompletableFuture<>();
    engine.confirmDrops(durable::complete);
    CompletableFuture<List<String>> heard = new CompletableFuture<>();
    Pool pool = engine.pool();
    if (pool == null) {
      heard.complete(List.of());
    } else {
      awaitHearing(pool, pool.dropPosition(), scheduler.nanos() + HEARING_NANOS, heard);
    }
    return durable.thenCombine(
        heard, (safe, peers) -> Optional.of(new Dropped(safe, peers, respelt)));
  }

  /** Returns the last receipts that were kept with this cache, or no bytes. */
  public ByteBuffer keptReceipts() {
    return engine.disks.receipts.read();
  }

  /** Keeps receipts for the drops so far, once those would outlive this process. */
  public void keepReceipts(ByteBuffer receipts) {
    engine.confirmDrops(
        safe -> {
          boolean unused = safe && engine.disks.receipts.replace(receipts);
        });
  }

  private void awaitHearing(
      Pool pool, long position, long untilNanos, CompletableFuture<List<String>> heard) {
    Map<String, Boolean> peers = pool.haveHeardDrops(position);
    if (peers.containsValue(false) && scheduler.nanos() < untilNanos) {
      scheduler.schedule(POLL_NANOS, () -> awaitHearing(pool, position, untilNanos, heard));
    } else {
      heard.complete(peers.keySet().stream().filter(peers::get).toList());
    }
  }
}
