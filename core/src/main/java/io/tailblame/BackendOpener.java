package io.tailblame;

import io.tailblame.engine.BackendSettings;
import io.tailblame.internal.source.SettlingSource;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.NonBlocking;
import io.tailblame.source.Source;
import io.tailblame.time.Clock;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one way by which a backend is made ready for an engine, whether an app built it or the fleet
 * file named it. This is for tailblame's own modules. Any thread may call it.
 *
 * <p>It keeps code that may block off the cache's own threads, and keeps a source that names no
 * dataset out of the pool.
 */
public final class BackendOpener implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BackendOpener.class);

  /** Leaves room, beside a loader's calls, for those that were cancelled and have yet to return. */
  private static final int MAX_LOADER_THREADS = 256;

  private static final int MAX_FEED_THREADS = 4;

  /** A backend that is ready to be added. Close it once the engine has let go of its source. */
  public static final class ReadyBackend implements AutoCloseable {
    private final BackendSettings settings;
    private final List<AppCalls> calls;

    private ReadyBackend(BackendSettings settings, List<AppCalls> calls) {
      this.settings = settings;
      this.calls = calls;
    }

    public BackendSettings settings() {
      return settings;
    }

    /** Cancels the calls to its source and feed. */
    @Override
    public void close() {
      calls.forEach(AppCalls::close);
    }
  }

  private final AppThreads threads = new AppThreads(LoaderThread::new);
  private final Clock clock;

  /** Its threads take the calling thread's context class loader. */
  public BackendOpener(Clock clock) {
    this.clock = clock;
  }

  /** Makes a backend ready. */
  public ReadyBackend open(BackendSettings wanted) {
    return open(wanted, "", null);
  }

  /**
   * Does the same for an app.
   *
   * @param loader makes the source, in place of that of the settings
   */
  ReadyBackend open(
      BackendSettings wanted, String version, @Nullable Function<AppCalls, Source> loader) {
    // Any code may block, so each fetch must be able to have a thread. Otherwise they would queue
    // here, oldest first, and all be late.
    AppCalls fetches = newCalls(Math.max(MAX_LOADER_THREADS, wanted.maxFetches()));
    AppCalls polls = newCalls(MAX_FEED_THREADS);
    ChangeFeed feed = wanted.feed();
    Source source =
        loader == null
            ? isolate(wanted.source(), feed, fetches, polls)
            : SettlingSource.always(loader.apply(fetches), clock);
    BackendSettings settings =
        pooledOnlyIfNamed(
            wanted
                .withSource(version.isEmpty() ? source : source.withDatasetPart(version))
                .withFeed(feed == null ? null : AppFeed.around(feed, polls)));
    if (wanted.pooled() && !settings.pooled()) {
      LOG.info(
          "Backend {} has no version, and its source names no dataset, so it will not pool with other servers",
          wanted.name());
    }
    return new ReadyBackend(settings, List.of(fetches, polls));
  }

  /** Returns a feed that may be asked on the cache's own threads, as a relay needs. */
  public ChangeFeed openFeed(ChangeFeed feed) {
    return AppFeed.around(feed, newCalls(MAX_FEED_THREADS));
  }

  /** Returns the settings to put in force when those of an open backend are edited. */
  public static BackendSettings edit(BackendSettings open, BackendSettings wanted) {
    return pooledOnlyIfNamed(wanted.withSource(open.source()).withFeed(open.feed()));
  }

  /** Nothing else would show that a peer has other settings, or other code. */
  private static BackendSettings pooledOnlyIfNamed(BackendSettings settings) {
    return settings.withPooled(settings.pooled() && !settings.source().dataset().isBlank());
  }

  private Source isolate(
      Source source, @Nullable ChangeFeed feed, AppCalls fetches, AppCalls polls) {
    if (!(source instanceof NonBlocking)) {
      return SettlingSource.always(new AppSource(source, fetches, polls), clock);
    }
    // The app's own feed may wrap a log, and leave out that its answers are provisional.
    return feed == null || feed instanceof NonBlocking
        ? SettlingSource.ifProvisional(source, clock)
        : SettlingSource.always(source, clock);
  }

  private AppCalls newCalls(int maxThreads) {
    return new AppCalls(new Lane(threads::start, threads.classLoader, maxThreads));
  }

  /** Waits up to 1 s for its threads to end. */
  @Override
  public void close() {
    threads.retire(System.nanoTime() + Tailblame.CLOSE_WAIT_NANOS);
  }
}
