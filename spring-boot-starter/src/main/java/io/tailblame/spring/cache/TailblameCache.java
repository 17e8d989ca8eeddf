package io.tailblame.spring.cache;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.springframework.transaction.support.TransactionSynchronizationManager.getResourceMap;
import static org.springframework.transaction.support.TransactionSynchronizationManager.isActualTransactionActive;
import static org.springframework.transaction.support.TransactionSynchronizationManager.isCurrentTransactionReadOnly;

import io.tailblame.AsideCache;
import io.tailblame.AsideCache.AsideLookup;
import io.tailblame.engine.Aside.FreshEntry;
import io.tailblame.spring.SpringTransactions;
import io.tailblame.time.Clock;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One of Spring's caches, as a backend. Thread-safe.
 *
 * <p>A value that follows its own miss is a load, and is as old as that miss. Any other {@code put}
 * is a write: it evicts its key everywhere, and is then stored here as one of the {@link Puts}.
 */
final class TailblameCache {
  private static final Logger LOG = LoggerFactory.getLogger(TailblameCache.class);

  /**
   * How long a miss waits with {@code sync = true}, in a thread for which no other can be waiting.
   */
  private static final long SYNC_PATIENCE_NANOS = SECONDS.toNanos(30);

  /** After this many loads that were too old for it, a waiter runs the method itself. */
  private static final int MAX_USELESS_LOADS = 2;

  /**
   * An entry with no span would count as changed, and lose a longer bound. This one is well inside
   * the deadline that each hit has to spare.
   */
  private static final long LEAST_SPAN_NANOS = MILLISECONDS.toNanos(100);

  /**
   * A put that is stored so soon after its write began can be dated now, with what a hit has to
   * spare.
   */
  private static final long QUICK_WRITE_NANOS = MILLISECONDS.toNanos(250);

  /** Outside a request, nothing shows how long ago a put's value was read. */
  private static final long LONGEST_JOB_NANOS = HOURS.toNanos(1);

  /** What a lookup comes to: a value, or else the load that the caller must now make. */
  private record Found(@Nullable Object value, @Nullable OpenLoad load) {}

  final Puts puts;
  private final KeySpelling spelling;
  private final String name;
  private final long boundNanos;
  private final AsideCache entries;
  private final EntryCodec codec;
  private final @Nullable AppChangeTables changeTables;
  private final Map<String, OpenLoad> running = new ConcurrentHashMap<>();
  private final Set<String> explained = ConcurrentHashMap.newKeySet();

  /** How long the change table may renew an entry. */
  private volatile long spanNanos;

  /** Which ids its watch can name, if it watches a column. */
  private volatile @Nullable Predicate<Object> watchedIds;

  TailblameCache(
      String name,
      Duration bound,
      AsideCache entries,
      Puts puts,
      KeySpelling spelling,
      Function<Consumer<String>, EntryCodec> codec,
      @Nullable AppChangeTables changeTables) {
    this.name = name;
    this.boundNanos = bound.toNanos();
    this.entries = entries;
    this.puts = puts;
    this.spelling = spelling;
    this.changeTables = changeTables;
    this.codec =
        codec.apply(why -> explain("keeps some values on the heap, outside its capacity", why));
  }

  /** Lets the change table keep entries: all of them, or those whose key begins with an id. */
  void renew(long spanNanos, @Nullable Predicate<Object> onlyIds) {
    this.watchedIds = onlyIds;
    this.spanNanos = spanNanos;
  }

  @Nullable AppChangeTables changeTables() {
    return changeTables;
  }

  /** Logs why the cache does less than it might, once for each effect. */
  void explain(String effect, String why) {
    if (explained.add(effect)) {
      LOG.warn("Cache {} {}: {}", name, effect, why);
    }
  }

  String name() {
    return name;
  }

  void drop(String change) {
    puts.noteDrop(change);
    if (puts.areMade()) {
      entries.noteUnnamed(change); // Its row will be signed, and passed over.
    }
    entries.drop(change);
  }

  @Nullable Object get(Object key) {
    boolean willEnd = CallScope.ofAnnotation() != null;
    Found found = find(codec.keyOf(key), willEnd, /* sync= */ false);
    if (found.load() != null) {
      CallScope.begin(found.load());
    }
    return found.value();
  }

  /** Returns null, and stores nothing, if the loader gives null. */
  @Nullable Object get(Object key, Supplier<@Nullable Object> loader) {
    Found found = find(codec.keyOf(key), /* willEnd= */ true, /* sync= */ !CallScope.isLoading());
    OpenLoad load = found.load();
    if (load == null) {
      return found.value();
    }
    Object value = CallScope.load(load, loader);
    if (value == null) {
      load.end();
    } else {
      finish(load, value);
    }
    return value;
  }

  /**
   * Looks for a value, and then waits for a thread that is loading it.
   *
   * @param willEnd whether the caller's own load is sure to be ended, so that others may wait for
   *     it
   */
  private Found find(CacheKey key, boolean willEnd, boolean sync) {
    boolean mustLoad = TransactionEvictions.isChanging(this) || AsideCache.isInLoader();
    AsideLookup lookup = entries.open(key.text());
    FreshEntry entry = mustLoad ? null : lookup.read();
    Object value = use(key, entry);
    if (entry != null && value != null) {
      lookup.hit(entry);
    }
    long askedNanos = Clock.SYSTEM.nanos();
    long untilNanos = askedNanos + (sync ? SYNC_PATIENCE_NANOS : OpenLoad.PATIENCE_NANOS);
    int uselessLoads = 0;
    for (boolean patient = !mustLoad;
        value == null;
        patient = sync && uselessLoads < MAX_USELESS_LOADS) {
      checkSpelling(key);
      OpenLoad load = new OpenLoad(this, key, lookup, snapshotNanos(lookup));
      if (UncommittedReads.arePossible()) {
        load.read(OpenLoad.UNCOMMITTED, OpenLoad.UNDATED);
      }
      if (!willEnd) {
        lookup.close();
        return new Found(null, load);
      }
      boolean shared = load.asOfNanos() != OpenLoad.UNDATED;
      OpenLoad other = shared ? running.putIfAbsent(key.text(), load) : null;
      if (other == null || !patient || !await(other, askedNanos, untilNanos)) {
        lookup.beginLoad();
        load.onEnd(
            () -> {
              running.remove(key.text(), load);
              if (load.failed()) {
                lookup.fail();
              }
              lookup.close();
            });
        return new Found(null, load);
      }
      value = use(key, lookup.read());
      // The store may have refused the value, as for its size or for an eviction since.
      byte[] loaded = other.result();
      if (value == null && loaded != null) {
        if (other.asOfNanos() >= askedNanos) {
          CallScope.noteRead(name, other.asOfNanos());
          value = codec.decode(key, loaded);
        }
        uselessLoads++;
      }
    }
    lookup.close();
    return new Found(value, null);
  }

  private void checkSpelling(CacheKey key) {
    CallScope scope = CallScope.ofAnnotation();
    if (scope != null && changeTables != null && spelling.findsDoubt(scope.call(), key)) {
      explain(
          "is cleared by each of another instance's evictions",
          "a key of %s may be a hash or a set, which other instances spell differently. Make it of the arguments themselves"
              .formatted(scope.call().getMethod().getName()));
      drop(CacheKey.EVERY_KEY);
    }
  }

  /** Waits past the limit if the load's value will be fresh enough, and it needs no row's lock. */
  private boolean await(OpenLoad other, long askedNanos, long untilNanos) {
    BooleanSupplier useful =
        () -> spanOf(other) > 0 || askedNanos - other.beganNanos < boundNanos / 2;
    boolean writing = isActualTransactionActive() && !isCurrentTransactionReadOnly();
    return other.await(untilNanos - Clock.SYSTEM.nanos())
        || (!writing && other.awaitWhileAtWork(useful));
  }

  private @Nullable Object use(CacheKey key, @Nullable FreshEntry entry) {
    CallScope.noteRead(name, entry == null ? Long.MAX_VALUE : entry.evidenceNanos());
    return entry == null ? null : codec.decode(key, entry.value().bytes());
  }

  /**
   * Returns how old the data may be that this thread now reads. A transaction may read a snapshot,
   * and a session that stays open for a request gives back the entities that it has already read.
   */
  private long snapshotNanos(AsideLookup lookup) {
    OptionalLong transaction = SpringTransactions.beganNanos();
    boolean inOne = transaction.isPresent() || isActualTransactionActive();
    if (inOne && !isCurrentTransactionReadOnly() && callThatMustCommit() == null) {
      explain(
          "stores nothing that is loaded in a writing transaction",
          "it may never commit. Mark the caller's transaction readOnly, if it is");
      return OpenLoad.UNDATED;
    }
    if (!inOne && getResourceMap().isEmpty()) {
      return Clock.SYSTEM.nanos();
    }
    Long pageNanos = lookup.pageBeganNanos();
    if (pageNanos == null && (transaction.isEmpty() || SpringTransactions.beganInSession())) {
      explain(
          "stores nothing that is loaded in a session of unknown age",
          "open it in a request, or in a transaction whose manager is a bean");
      return OpenLoad.UNDATED;
    }
    return Math.min(
        transaction.orElse(Long.MAX_VALUE), pageNanos == null ? Long.MAX_VALUE : pageNanos);
  }

  /** Returns the annotated call, if it has begun a writing transaction outside the interceptor. */
  private static @Nullable CallScope callThatMustCommit() {
    CallScope scope = CallScope.ofAnnotation();
    return scope != null
            && scope.ownsItsTransaction()
            && isActualTransactionActive()
            && !isCurrentTransactionReadOnly()
        ? scope
        : null;
  }

  /** Returns false unless the value is that of a cached method which has just missed. */
  boolean completeLoad(Object key, Object value) {
    OpenLoad load =
        CallScope.ofAnnotation() == null ? null : CallScope.take(open -> open.isFor(this, key));
    if (load != null) {
      finish(load, value);
    }
    return load != null;
  }

  /** Takes any other put, in a cache that has a source. */
  void put(Object original, Object value) {
    CallScope scope = CallScope.ofAnnotation();
    OpenLoad miss = scope == null ? CallScope.take(open -> open.isFor(this, original)) : null;
    if (miss != null && !(isActualTransactionActive() && !isCurrentTransactionReadOnly())) {
      putAfterMiss(miss, value);
      return;
    }
    CacheKey key = codec.keyOf(original);
    checkSpelling(key);
    puts.expect();
    announce(key.change());
    AsideLookup lookup = entries.open(key.text());
    Long pageNanos = lookup.pageBeganNanos();
    long beganNanos = writeBeganNanos(pageNanos, scope);
    long readNanos = pageNanos != null ? beganNanos : Math.max(1, beganNanos - LONGEST_JOB_NANOS);
    boolean mayBeThin = lookup.mayLackAPart();
    lookup.discard();
    Eviction ofKey = new Eviction(this, key.change());
    if (mayBeThin || (scope != null && scope.evictions.mayHaveOutdated(ofKey))) {
      return;
    }
    boolean lasts = scope != null && !scope.hasReadCached() && spanNanos > 0 && watchedIds == null;
    if (!lasts && boundNanos <= SECONDS.toNanos(2)) {
      explain(
          "keeps some puts for under 2 s, and then runs the cached method",
          "only a transaction's @CachePut is known to be current. If the cache holds data that exists nowhere else, set %s=false"
              .formatted(CacheableProperties.switchOf(name)));
    }
    // A session gives back an entity as it was before the thread's own earlier write.
    boolean isCurrent = scope != null && !puts.wasDroppedBetween(key, readNanos, scope.beganNanos);
    TransactionEvictions.putOnceCommitted(
        ofKey, () -> keep(key, value, beganNanos, readNanos, lasts && isCurrent));
  }

  /** Returns when the call, or its transaction or request, began. */
  private static long writeBeganNanos(@Nullable Long pageNanos, @Nullable CallScope scope) {
    long nanos = scope == null ? Clock.SYSTEM.nanos() : scope.beganNanos;
    nanos = Math.min(nanos, SpringTransactions.beganNanos().orElse(nanos));
    return pageNanos == null ? nanos : Math.min(nanos, pageNanos);
  }

  /**
   * Stores a put, unless another write may have overtaken it.
   *
   * @param readNanos the earliest that its value is taken to have been read
   */
  private void keep(CacheKey key, Object value, long beganNanos, long readNanos, boolean lasts) {
    long nowNanos = Clock.SYSTEM.nanos(); // The store bars it for any change from now on.
    if ((lasts || nowNanos - beganNanos < QUICK_WRITE_NANOS)
        && !puts.othersDroppedSince(key, readNanos)
        && !entries.wasNamedSince(key.text(), readNanos)) {
      long span = Math.max(LEAST_SPAN_NANOS, lasts ? spanNanos : 0);
      entries.store(key.text(), codec.encode(key, value), nowNanos, span);
    }
  }

  /**
   * The app's own put may be a write, though it follows a miss. So its value is never renewed, and
   * other instances are told of it. If another value has got in first, it must evict.
   */
  private void putAfterMiss(OpenLoad load, Object value) {
    store(load, value, LEAST_SPAN_NANOS);
    FreshEntry kept = load.lookup.read();
    if (kept == null || !Arrays.equals(kept.value().bytes(), load.result())) {
      announce(load.key.change());
    } else if (changeTables != null) {
      puts.expect();
      entries.noteUnnamed(load.key.change());
      changeTables.insertLater(List.of(new Eviction(this, load.key.change())));
    }
  }

  /** Ends a load, and stores its value once the call's own transaction has committed. */
  private void finish(OpenLoad load, Object value) {
    long span = Math.max(LEAST_SPAN_NANOS, spanOf(load));
    CallScope uncommitted = callThatMustCommit();
    if (uncommitted != null) {
      uncommitted.storeAtEnd(load, () -> store(load, value, span));
      return;
    }
    try {
      store(load, value, span);
    } finally {
      load.end();
    }
  }

  private void store(OpenLoad load, Object value, long span) {
    if (load.asOfNanos() == OpenLoad.UNDATED) {
      return;
    }
    byte[] encoded = codec.encode(load.key, value); // This reads each part that is in the value.
    if (load.lookup.mayLackAPart()) {
      explain(
          "stores nothing that is loaded for a page which has met a part that was left out",
          "the value may lack that part");
    } else {
      load.succeed(encoded);
      long settled = entries.spanAfterUnnamed(load.key.text(), load.asOfNanos(), span);
      entries.store(
          load.key.text(), encoded, load.asOfNanos(), Math.max(LEAST_SPAN_NANOS, settled));
    }
  }

  private long spanOf(OpenLoad load) {
    if (OpenLoad.UNCOMMITTED.equals(load.builtFrom())) {
      explain("does not renew what is read under READ_UNCOMMITTED", "no rollback evicts it");
      return 0;
    }
    if (load.builtFrom() != null) {
      explain(
          "does not renew values that are built from other cached ones",
          "one read " + load.builtFrom() + ". Cache only the inner method, or read the database");
      return 0;
    }
    long span = spanNanos; // It is set last, so it is read first.
    if (span == 0) {
      return 0;
    }
    Predicate<Object> ids = watchedIds;
    if (ids != null && !CallScope.beginsWithArgument(load.key)) {
      explain(
          "does not renew keys that do not begin with an id that is their method's first argument",
          "its watched column cannot name them. Give them a cache that watches *");
      return 0;
    }
    Object id = load.key.id();
    if (ids != null && id != null && !ids.test(id)) {
      explain(
          "does not renew ids that are not spelt as its watched column is",
          "no write can name this %s. Pass the column's own value, or watch *"
              .formatted(id.getClass().getSimpleName()));
      return 0;
    }
    return span;
  }

  void announce(String change) {
    Eviction eviction = new Eviction(this, change);
    CallScope scope = CallScope.ofAnnotation();
    TransactionEvictions.overtakePuts(eviction, scope == null ? null : scope.evictions);
    if (scope != null && !scope.evictions.hear(eviction)) {
      eviction.dropHere();
    } else {
      TransactionEvictions.announce(eviction, /* onlyAtCommit= */ false);
    }
  }
}
