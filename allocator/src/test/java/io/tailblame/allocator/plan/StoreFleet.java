package io.tailblame.allocator.plan;

import static io.tailblame.allocator.observe.ToyFleet.MS;
import static io.tailblame.allocator.observe.ToyFleet.SETTINGS;

import io.tailblame.allocator.observe.ReportMerger;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import io.tailblame.internal.stats.BackendRecorder;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.PageTrace;
import io.tailblame.internal.stats.Recorder;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Store;
import io.tailblame.internal.store.Tier;
import io.tailblame.policy.Allocation;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/** One server's real store and recorder under the allocator, in virtual time. */
final class StoreFleet {
  private static final long CAPACITY_BYTES = 32 << 20;

  /** Each page reads one of its keys. */
  final class Backend {
    int keys = 3000;

    /** At 1 its keys are equally popular. Above that, a few are far busier than the rest. */
    double skew = 1;

    int valueBytes = 8000;
    double millis;
    double slowdown = 1;

    /** All its keys change once in so many seconds, unless this is 0. */
    int changeSeconds;

    /** A crawler asks for so many absent keys, which are answered at once. */
    int absentPerSecond;

    /** Each page also hits ten of so many tiny keys, which keep changing and being refreshed. */
    int hotKeys;

    boolean idle;
    boolean down;
    boolean feedSilent;

    private final Partition entries;
    private final BackendRecorder counts;
    private long version;

    private Backend(String name, double millis) {
      this.millis = millis;
      entries = store.open(name);
      counts = recorder.open(name);
    }

    double held() {
      return (double) store.usage().get(counts.name).heldBytes() / CAPACITY_BYTES;
    }

    void recover() {
      slowdown = 1;
      changeSeconds = absentPerSecond = 0;
      idle = down = feedSilent = false;
    }

    private void startSecond() {
      counts.feedAge(feedSilent ? 60_000 * MS : 0);
      if (changeSeconds > 0 && second % changeSeconds == 0) {
        version++;
        counts.changed(LongStream.range(0, keys).map(rank -> key(rank).hash()).toArray());
      }
      PageTrace crawl = recorder.startPage();
      for (int i = 0; i < absentPerSecond; i++) {
        read(crawl, key(random.nextLong()), 0, 0.3);
      }
      crawl.finishUntimed();
    }

    private void readHotKeys(PageTrace page) {
      for (int i = 0; i < 10 && hotKeys > 0; i++) {
        long hash = key(-1L - random.nextInt(hotKeys)).hash();
        counts.changed(hash);
        page.lookup(counts, hash, Tier.HOME, 20);
        if (i == 0) {
          counts.fetchStarted(1);
          counts.count(Counter.REFRESHES);
          counts.fetchEnded(latencyNanos(millis), false);
          counts.filled(hash, Tier.HOME, 20);
        }
      }
    }

    private long read(PageTrace page) {
      readHotKeys(page);
      Key key = key((long) (keys * Math.pow(random.nextDouble(), skew)));
      return idle ? 0 : read(page, key, valueBytes, millis * slowdown);
    }

    /** Returns how long the page waited. */
    private long read(PageTrace page, Key key, int bytes, double medianMillis) {
      boolean hit = entries.read(key, ValueSink.DISCARD) == version && !feedSilent && !down;
      page.lookup(counts, key.hash(), Tier.HOME, hit ? bytes : -1);
      if (hit) {
        return 0;
      }
      long nanos = latencyNanos(medianMillis);
      counts.fetchStarted(1);
      counts.fetchEnded(nanos, down);
      page.waited(counts, Key.of("any"), nanos, false);
      if (down) {
        List.of(Counter.FETCH_ERRORS, Counter.FAILED_LOOKUPS, Counter.LOOKUP_ERRORS)
            .forEach(counts::count);
        page.failedBy(counts);
      } else {
        entries.write(key, Value.standIn(new byte[0], bytes), version, Tier.HOME);
        counts.filled(key.hash(), Tier.HOME, bytes);
      }
      return nanos;
    }
  }

  private final Store store = ArenaStore.sizesOnly(CAPACITY_BYTES);
  private final Recorder recorder = new Recorder(1);
  private final ReportMerger merger = new ReportMerger();
  private final SplittableRandom random = new SplittableRandom(1);
  private long second;

  final List<Backend> backends = new ArrayList<>();
  Allocator allocator = new TailBlame(SETTINGS);
  Decision last = Decision.keep(Allocation.SHARED);
  int pagesPerSecond = 200;

  Backend add(String name, double millis) {
    var backend = new Backend(name, millis);
    backends.add(backend);
    return backend;
  }

  void changeLeader() {
    byte[] learned = allocator.learned();
    allocator = new TailBlame(SETTINGS);
    allocator.restore(learned);
  }

  void run(int seconds) {
    for (int i = 0; i < seconds; i++) {
      step(1);
    }
  }

  /** Lets time pass with only one second's pages in it, and decides once. */
  void step(int seconds) {
    backends.forEach(Backend::startSecond);
    boolean fails = backends.stream().anyMatch(backend -> backend.down);
    for (int i = 0; i < pagesPerSecond; i++) {
      PageTrace page = recorder.startPage();
      page.finish(backends.stream().mapToLong(it -> it.read(page)).max().orElse(0), fails);
    }
    second += seconds;
    long nanos = second * 1000 * MS;
    merger.accept("s1", 1, second, recorder.measure(store, nanos), 0, nanos);
    last = allocator.step(merger.observe(nanos), last.allocation());
    store.allocate(last.allocation());
  }

  private static Key key(long rank) {
    return Key.wrap(ByteBuffer.allocate(Long.BYTES).putLong(rank).array());
  }

  private long latencyNanos(double medianMillis) {
    return (long) (medianMillis * MS * Math.exp(0.4 * random.nextGaussian()));
  }
}
