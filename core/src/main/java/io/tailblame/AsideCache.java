package io.tailblame;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.engine.Aside;
import io.tailblame.engine.Aside.FreshEntry;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.internal.freshness.ChangeTimes;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.NonBlocking;
import io.tailblame.source.Position;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A backend whose callers load their own misses, as with Spring's cache annotations. It shares the
 * cache's space and takes blame as any other does, but it is not pooled and has no spot checks.
 * This is for tailblame's own modules. Any thread may call it.
 */
public final class AsideCache {
  private static final long NOT_LOADING = Long.MIN_VALUE;

  /** A request's workers are done with its parts within this time. */
  private static final long LATELY_NANOS = SECONDS.toNanos(30);

  private final Tailblame cache;
  private final Backend backend;
  private final Aside entries;
  private final ChangeTimes changes = new ChangeTimes();
  private final ChangeTimes unnamed = new ChangeTimes();

  private final class TimedFeed implements ChangeFeed, NonBlocking {
    private final ChangeFeed inner;

    TimedFeed(ChangeFeed inner) {
      this.inner = inner;
    }

    @Override
    public CompletableFuture<Changes> changesSince(@Nullable Position since) {
      return ChangeFeed.askThen(inner, since, answer -> changes.note(answer, nanos()));
    }
  }

  /** Adds the backend to the cache. Its feed must not block. */
  public AsideCache(
      Tailblame cache, String name, @Nullable ChangeFeed feed, Duration maxStaleness) {
    BackendSettings settings =
        BackendSettings.of(name, batch -> batch.failAll("only its annotated methods can load it"))
            .withFeed(feed == null ? null : new TimedFeed(feed))
            .withMaxStalenessNanos(maxStaleness.toNanos())
            .withPooled(false)
            .withRefresh(false);
    this.cache = cache;
    this.backend = cache.addBackend(cache.opener.open(settings));
    this.entries = new Aside(backend);
  }

  /** See {@link Aside#spellKeysBy}. */
  public void spellKeysBy(UnaryOperator<String> spelling) {
    entries.spellKeysBy(cache.engine(), spelling);
  }

  /** Runs a task on the thread of each {@link BackendCache} lookup, which may be inside a load. */
  public static void watchOtherLookups(Tailblame cache, Runnable watcher) {
    cache.lookupWatcher = watcher;
  }

  /** Returns whether the thread runs a backend's loader, which must be given nothing cached. */
  public static boolean isInLoader() {
    return Thread.currentThread() instanceof LoaderThread;
  }

  /** Says that a page's request ended in an error. If a load threw, the page counts as failed. */
  public static void endedInError(Page page) {
    page.failIfLoadThrew();
  }

  /** Begins a lookup, in the page that is bound to the calling thread, or in a page by itself. */
  public AsideLookup open(String key) {
    return new AsideLookup(TextKeys.toKey(key));
  }

  /**
   * See {@link Aside#store}. A load may have read a backend with a longer bound on another thread,
   * where that cannot be seen. So if its key changed within the longest bound, the value lasts only
   * until that bound has passed.
   */
  public void store(String text, byte[] value, long asOfNanos, long spanNanos) {
    Key key = TextKeys.toKey(text);
    long boundNanos = longestBoundNanos();
    long unsettledNanos = changes.lastNanos(key) + boundNanos - asOfNanos;
    boolean mayBeOld = boundNanos > Lease.USUAL_BOUND_NANOS && unsettledNanos > 0;
    entries.store(
        key,
        Value.wrap(value),
        asOfNanos,
        mayBeOld ? Math.min(spanNanos, unsettledNanos) : spanNanos);
  }

  /** Returns whether the feed may have named a key at or after an instant. */
  public boolean wasNamedSince(String text, long nanos) {
    return changes.lastNanos(TextKeys.toKey(text)) >= nanos;
  }

  /** Notes a change of this server's own, which its feed will not name. */
  public void noteUnnamed(String change) {
    Position any = new Position(0, 0);
    var unused =
        unnamed.note(new Changes(any, any, List.of(TextKeys.toKey(change)), 0, false), nanos());
  }

  /**
   * Returns how long a load may be renewed. What is loaded soon after a named change may have been
   * built from older values, and is not renewed. This does the same for an unnamed change.
   */
  public long spanAfterUnnamed(String text, long asOfNanos, long spanNanos) {
    long changedNanos = unnamed.lastNanos(TextKeys.toKey(text));
    if (changedNanos == 0 || changedNanos + longestBoundNanos() <= asOfNanos) {
      return spanNanos;
    }
    return changedNanos + Lease.USUAL_BOUND_NANOS > asOfNanos
        ? 0
        : Math.min(spanNanos, changedNanos + longestBoundNanos() - asOfNanos);
  }

  private long longestBoundNanos() {
    return cache.engine().backends().stream()
        .mapToLong(each -> each.settings().maxStalenessNanos())
        .max()
        .orElse(0);
  }

  /** Forgets a key or a wildcard on this server, and bars what was loaded before now. */
  public void drop(String change) {
    backend.dropHere(TextKeys.toKey(change));
  }

  /** One thread's lookup. After a miss, its page waits for this backend until it is closed. */
  public final class AsideLookup implements AutoCloseable {
    private final Key key;
    private final Page page;
    private final boolean ownsPage;
    private final long askedNanos = nanos();
    private long loadBeganNanos = NOT_LOADING;
    private int hitSizeBytes = -1;
    private boolean failed;

    private AsideLookup(Key key) {
      Page bound = cache.boundPage.get();
      this.key = key;
      this.ownsPage = bound == null;
      this.page = bound == null ? cache.openPage() : bound;
    }

    /** Returns when the thread's page began, or null if it has none. */
    public @Nullable Long pageBeganNanos() {
      return ownsPage ? null : page.beganNanos();
    }

    /**
     * Returns whether a load may lack a part: its page has left one out, or its thread has read
     * such a part of any page since its own began. A thread with no page may be working for any
     * page, so then it is enough that one has lately left a part out.
     */
    public boolean mayLackAPart() {
      return page.isThin()
          || Part.wasGapReadSince(page.beganNanos())
          || (ownsPage && cache.leftOutNanos > askedNanos - LATELY_NANOS);
    }

    /** Returns the key's entry, if there is a fresh one. */
    public @Nullable FreshEntry read() {
      return entries.read(key, askedNanos);
    }

    /** Says that the entry answered the lookup, with no wait. */
    public void hit(FreshEntry entry) {
      hitSizeBytes = entry.sizeBytes();
    }

    /** Says that the caller now loads the value itself. */
    public void beginLoad() {
      loadBeganNanos = nanos();
      entries.loadBegan(key);
    }

    /** Ends it in place of {@link #close}, if it was only asked about its page. */
    public void discard() {
      if (ownsPage) {
        page.close();
      }
    }

    /** Says that the load threw. */
    public void fail() {
      failed = true;
    }

    @Override
    public void close() {
      if (loadBeganNanos != NOT_LOADING) {
        entries.loadEnded(nanos() - loadBeganNanos, failed);
      }
      page.addLookup(backend, key, hitSizeBytes, hitSizeBytes < 0 ? nanos() - askedNanos : 0);
      if (failed) {
        page.loadThrew(backend);
      }
      if (ownsPage) {
        page.failIfLoadThrew();
        page.close();
      }
    }
  }

  private long nanos() {
    return cache.engine().scheduler().nanos();
  }
}
