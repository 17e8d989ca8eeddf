package io.tailblame;

import io.tailblame.BackendOpener.ReadyBackend;
import io.tailblame.engine.Backend;
import io.tailblame.engine.Engine;
import io.tailblame.internal.jvm.MemoryCheck;
import io.tailblame.internal.jvm.RecordCaches;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.policy.PageKinds;
import io.tailblame.time.SystemScheduler;
import io.tailblame.time.Tasks;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A read-through cache for pages that fan out to many backends. An app makes one, and shares it
 * among its threads.
 *
 * <pre>{@code
 * Tailblame cache = Tailblame.builder().capacityBytes(1L << 30).build();
 * BackendCache<String> reviews =
 *     cache.backend("reviews", Codec.utf8()).feed(reviewChanges).buildBulk(reviewService::findAll);
 *
 * try (Page page = cache.openPage()) {
 *   var review = page.get(reviews, "17");
 *   var price = page.get(prices, "17");
 *   return render(review.join(), price.join());
 * }
 * }</pre>
 *
 * <p>By itself it lets all backends compete for one space. Once its {@link #engine()} has joined a
 * fleet, controllers move that space to the backends that block slow pages, and servers read from
 * each other.
 */
public final class Tailblame implements AutoCloseable {
  static final long CLOSE_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long LONGEST_QUEUED_NANOS = TimeUnit.MINUTES.toNanos(1);

  @SuppressWarnings("ThreadLocalUsage") // A page belongs to one cache.
  final ThreadLocal<@Nullable Page> boundPage = new ThreadLocal<>();

  /** When a page last left a part out. */
  volatile long leftOutNanos = Long.MIN_VALUE;

  final @Nullable Executor executor;
  final PageSweeper<Page> unsent;
  final PageSweeper<PageWaiters> leftForCallers;
  final RoundSender sender;
  final BackendOpener opener;
  final AppKinds kinds;
  volatile boolean closed;
  volatile @Nullable Runnable lookupWatcher;

  private final SystemScheduler scheduler;
  private final SystemScheduler deadlines = new SystemScheduler("tailblame-deadlines");
  private final Engine engine;

  private final AppThreads callbackThreads = new AppThreads(Tasks.daemons("tailblame-callback"));

  private final Map<String, ReadyBackend> opened = new ConcurrentHashMap<>();

  private final Map<String, Callbacks> callbacks = new ConcurrentHashMap<>();

  private Tailblame(ArenaStore store, @Nullable Executor executor) {
    this.executor = executor;
    this.scheduler = new SystemScheduler();
    this.opener = new BackendOpener(scheduler);
    this.engine = new Engine(store, scheduler, deadlines, new SecureRandom().nextLong());
    this.kinds = new AppKinds(engine);
    this.sender = new RoundSender(scheduler);
    this.unsent =
        new PageSweeper<>(
            engine, Page.GATHER_NANOS, Page.GATHER_NANOS / 4, Page::sweepRound, Page::rescueRound);
    this.leftForCallers =
        new PageSweeper<>(
            engine,
            PageWaiters.SWEEP_NANOS,
            PageWaiters.SWEEP_NANOS,
            PageWaiters::sweep,
            PageWaiters::sweep);
  }

  public static Builder builder() {
    return new Builder();
  }

  /** Starts to describe a backend. Its name must be the same on every server of a fleet. */
  public <V> BackendBuilder<V> backend(String name, Codec<V> codec) {
    return new BackendBuilder<>(this, name, codec);
  }

  /**
   * Returns a backend that the cache already has, such as one from the fleet file. If an edit
   * removes it, its lookups fail until another edit adds it again.
   *
   * @throws IllegalArgumentException if there is none of that name
   */
  public <V> BackendCache<V> existingBackend(String name, Codec<V> codec) {
    Backend backend = engine.backend(name);
    if (backend == null) {
      throw new IllegalArgumentException(
          "there is no backend named %s, only %s"
              .formatted(name, engine.backends().stream().map(Backend::name).toList()));
    }
    return new BackendCache<>(this, backend, codec, true);
  }

  /**
   * Removes a backend and frees its space. Its lookups fail from now on, and its loaders are
   * interrupted.
   */
  public void removeBackend(String name) {
    ReadyBackend backend = opened.remove(name);
    callbacks.remove(name);
    engine.removeBackend(name);
    if (backend != null) {
      backend.close();
    }
  }

  /**
   * Replaces the app's kinds of page, at any time. Pages that are open keep their kind. A page that
   * names no kind is of the first. With no kinds, every lookup is needed and all pages are equal.
   *
   * <p>Every server of a fleet should have the same kinds. If the server reads a fleet file, these
   * come after that file's kinds, and replace any of the same name, through every edit.
   *
   * @throws IllegalArgumentException if two have the same name, or there are over 32
   */
  public void setPageKinds(List<PageKind> kinds) {
    this.kinds.setFromCode(new PageKinds(kinds.stream().map(kind -> kind.settings).toList()));
  }

  /** Replaces the kinds that come from a fleet file. This is for tailblame's own modules. */
  public void setPageKindsOfFile(PageKinds kinds) {
    this.kinds.setFromFile(kinds);
  }

  /** Opens a page of the first kind, which starts now. Close it when its response is ready. */
  public Page openPage() {
    return new Page(this, kinds.current().main(), 0);
  }

  /**
   * Opens a page of a {@linkplain #setPageKinds declared} kind.
   *
   * @throws IllegalArgumentException if there is no kind of that name
   */
  public Page openPage(String kind) {
    return openPage(kind, Duration.ZERO);
  }

  /**
   * Opens a page whose request has already queued for one of the app's threads. That time counts in
   * the page's latency, and no backend is blamed for it. A page that has queued for over 150 ms, or
   * 50 ms in an overload, is refused at its first miss, so that the app's queue drains.
   *
   * @param queued a negative time, as from another machine's clock, counts as none
   */
  public Page openPage(Duration queued) {
    return new Page(this, kinds.current().main(), queuedNanos(queued));
  }

  /**
   * Does the same for a page of a declared kind. The 150 ms grow fourfold with each declared
   * priority above the first kind's, and shrink fourfold with each below it.
   *
   * @throws IllegalArgumentException if there is no kind of that name
   */
  public Page openPage(String kind, Duration queued) {
    PageKinds declared = kinds.current();
    io.tailblame.policy.PageKind named = declared.named(kind);
    if (named == null) {
      List<String> names = declared.all().stream().map(it -> it.name()).toList();
      throw new IllegalArgumentException(
          "there is no kind of page named %s, %s"
              .formatted(kind, names.isEmpty() ? "as none is declared" : "only " + names));
    }
    return new Page(this, named, queuedNanos(queued));
  }

  private static long queuedNanos(Duration queued) {
    return Math.min(Math.max(0, TimeUnit.NANOSECONDS.convert(queued)), LONGEST_QUEUED_NANOS);
  }

  /** Returns the page that is {@linkplain Page#bind bound} to the calling thread. */
  public Optional<Page> currentPage() {
    return Optional.ofNullable(boundPage.get());
  }

  /** Returns the cache at the level of bytes, to join it to a fleet or to measure it. */
  public Engine engine() {
    return engine;
  }

  /**
   * Fails the lookups that are waiting, interrupts the loaders, and waits up to 1 s for its threads
   * to end. If it is still in a fleet, it first waits up to 10 s for its peers to hear its
   * invalidations. Sources and feeds stay the caller's to close.
   */
  @Override
  public void close() {
    engine.passDropsOn();
    engine.close();
    closed = true;
    sender.close();
    unsent.visitAll();
    leftForCallers.visitAll();
    opened.keySet().forEach(this::removeBackend);
    scheduler.close();
    deadlines.close();
    long untilNanos = System.nanoTime() + CLOSE_WAIT_NANOS;
    opener.close();
    callbackThreads.retire(untilNanos);
    RecordCaches.evict();
  }

  /** Adds a backend, which is closed when it is removed. */
  Backend addBackend(ReadyBackend ready) {
    Backend backend = engine.addBackend(ready.settings());
    opened.put(backend.name(), ready);
    return backend;
  }

  /** Every handle on a backend shares its threads. */
  Callbacks callbacksOf(String backend) {
    return callbacks.computeIfAbsent(backend, name -> new Callbacks(callbackThreads));
  }

  /** Describes a cache. Only the capacity must be given. */
  public static final class Builder {
    private long capacityBytes;
    private @Nullable Executor executor;
    private LongFunction<ArenaStore> store = ArenaStore::new;

    private Builder() {}

    /**
     * Sets the memory for all backends' entries and their index. It is taken at once, outside the
     * heap, so the JVM's {@code -XX:MaxDirectMemorySize} must allow for it.
     */
    public Builder capacityBytes(long capacityBytes) {
      this.capacityBytes = capacityBytes;
      return this;
    }

    /**
     * Sets where the callbacks of misses run. By default they run on threads of the cache's own,
     * where they may block. While 512 of one backend's do, adding a stage to one of its misses
     * fails that future with a {@link java.util.concurrent.RejectedExecutionException}.
     */
    public Builder executor(Executor executor) {
      this.executor = executor;
      return this;
    }

    /** Sets what makes the store from the capacity. This is for tailblame's own modules. */
    public Builder store(LongFunction<ArenaStore> store) {
      this.store = store;
      return this;
    }

    /**
     * Builds the cache. Its threads take the calling thread's context class loader, and no thread's
     * inheritable thread-locals.
     *
     * @throws IllegalStateException if the capacity does not fit in memory beside the largest heap
     */
    public Tailblame build() {
      if (capacityBytes <= 0) {
        throw new IllegalStateException("set capacityBytes to the memory that the cache may use");
      }
      MemoryCheck.requireRoomFor(capacityBytes);
      return new Tailblame(store.apply(capacityBytes), executor);
    }
  }
}
