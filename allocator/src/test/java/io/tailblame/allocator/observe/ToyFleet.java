package io.tailblame.allocator.observe;

import static java.util.Comparator.comparingDouble;

import io.tailblame.allocator.Allocators;
import io.tailblame.allocator.plan.Allocator;
import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.allocator.plan.Decision;
import io.tailblame.internal.stats.Condition;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.stats.HeatScale;
import io.tailblame.internal.stats.LatencyScale;
import io.tailblame.internal.stats.Series;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Share;
import io.tailblame.policy.Terms;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * Makes the observations of a fleet with no randomness in it. Each page calls each backend once.
 * Under hard limits a backend holds its share at once. Under lending, space goes where it saves the
 * most cost, within the terms, and 2% of the cache can change hands in a second. Its shadow cache
 * is split equally.
 */
public final class ToyFleet {
  public static final long MS = 1_000_000;
  public static final AllocatorSettings SETTINGS = AllocatorSettings.of(150 * MS);
  public static final double CAPACITY_BYTES = 1e9;
  public static final double PAGES_PER_SECOND = 10_000;

  /** Its keys fall in 16 classes, each with the same uses and twice the bytes of the one before. */
  public static final class Backend {
    public double dataBytes = 2 * CAPACITY_BYTES;
    public double incurable = 0.02;
    public double medianNanos = 10 * MS;
    public double slowdown = 1;
    public long delayNanos;
    public double ceilingPerSecond = Double.MAX_VALUE;
    public double filledPart = 1;
    public double peerHitRatio = -1;
    public double failing;
    public boolean idle;
    public double copyPart;
    public double skew = 1;
    public double fetchesPerSecond;
    public double heldPart = -1;
  }

  public final Map<String, Backend> backends = new LinkedHashMap<>();
  public Allocator allocator;
  public Allocation allocation = Allocation.SHARED;
  public Decision last;
  public double coverage = 1;
  public double ageSeconds = 0.5;

  public ToyFleet(String policy, AllocatorSettings settings, String... names) {
    allocator = Allocators.create(policy, settings);
    Arrays.stream(names).forEach(name -> backends.put(name, new Backend()));
  }

  public Backend backend(String name) {
    return backends.get(name);
  }

  public double part(String name) {
    Share share = allocation.shares().get(name);
    return share == null ? 1.0 / backends.size() : share.millionths() / 1e6;
  }

  public ToyFleet run(int seconds) {
    for (int i = 0; i < seconds; i++) {
      last = allocator.step(observe(), allocation);
      allocation = last.allocation();
      for (int slice = 0; slice < 200 && allocation.mode() == Allocation.Mode.LENDING; slice++) {
        trade(1e-4);
      }
    }
    return this;
  }

  public double held(String name) {
    boolean lent = allocation.mode() == Allocation.Mode.LENDING;
    Backend backend = backend(name);
    backend.heldPart = lent && backend.heldPart >= 0 ? backend.heldPart : part(name);
    return backend.heldPart;
  }

  public Terms terms(String name) {
    return allocation.shares().get(name).terms();
  }

  private void trade(double slice) {
    String receiver = Collections.max(backends.keySet(), comparingDouble(n -> worth(n, slice)));
    String donor = Collections.min(backends.keySet(), comparingDouble(n -> worth(n, -slice)));
    if (worth(receiver, slice) > worth(donor, -slice)) {
      backend(receiver).heldPart += slice;
      backend(donor).heldPart -= slice;
    }
  }

  /** Returns the worth to a backend of the slice above what it holds, or below. */
  private double worth(String name, double slice) {
    double part = held(name) + Math.min(0, slice);
    if (part < terms(name).leastMillionths() / 1e6) {
      return Double.POSITIVE_INFINITY;
    }
    Backend backend = backend(name);
    double rank =
        Math.floor(Math.log(part * CAPACITY_BYTES / backend.dataBytes * 65536 + 1) / Math.log(2));
    boolean wanted = rank < 16 && part < terms(name).mostMillionths() / 1e6;
    double usesPerByte = (1 - backend.incurable) / (backend.dataBytes * Math.pow(2, rank));
    return wanted ? terms(name).missCost() * usesPerByte : 0;
  }

  public Observation observe() {
    double[] pages = Latencies.empty();
    Map<String, BackendObservation> observed = new LinkedHashMap<>();
    backends.forEach(
        (name, backend) -> observed.put(name, observe(backend, held(name), 1.0 / backends.size())));
    double waiting = backends.values().stream().mapToDouble(b -> b.fetchesPerSecond).sum();
    double scale = Math.min(1, PAGES_PER_SECOND / waiting);
    for (BackendObservation backend : observed.values()) {
      backend.fetchLatency().addTo(backend.get(Series.BLOCKED), scale);
      backend.blocked().addTo(pages, 1);
    }
    pages[0] += Math.max(0, PAGES_PER_SECOND - waiting);
    var none = new Latencies(Latencies.empty());
    int heard = (int) Math.round(40 * coverage);
    return new Observation(
        1,
        40,
        heard,
        coverage,
        ageSeconds,
        CAPACITY_BYTES,
        new Latencies(pages),
        0,
        none,
        none,
        Set.of(),
        observed);
  }

  private static BackendObservation observe(Backend backend, double part, double sharedPart) {
    var seen = new BackendObservation();
    seen.heldBytes = part * backend.filledPart * CAPACITY_BYTES;
    if (backend.idle) {
      for (int rank = 0; rank < 16; rank++) {
        seen.get(Series.HOME_BYTES)[20 - rank] = backend.dataBytes / (1 << (16 - rank));
      }
      backend.fetchesPerSecond = 0;
      return seen;
    }
    seen.get(Series.HOME_USES)[HeatScale.UNSEEN] = backend.incurable * PAGES_PER_SECOND;
    for (int rank = 0; rank < 16; rank++) {
      seen.get(Series.HOME_BYTES)[20 - rank] = backend.dataBytes / (1 << (16 - rank));
      seen.get(Series.HOME_USES)[20 - rank] = (1 - backend.incurable) * PAGES_PER_SECOND / 16;
    }
    double fetches = missesPerSecond(backend, seen.heldBytes);
    seen.counters[Counter.SAMPLED_MISSES.index()] = fetches;
    seen.counters[Counter.SHADOW_MISSES.index()] =
        missesPerSecond(backend, sharedPart * CAPACITY_BYTES);
    backend.fetchesPerSecond = fetches;
    double served = Math.min(fetches, backend.ceilingPerSecond / backend.slowdown);
    boolean queued = served < fetches;
    seen.get(Series.BLOCKED)[LatencyScale.FAILED] = served * backend.failing;
    served *= 1 - backend.failing;
    for (int i = 0; i < 100; i++) {
      double z = Math.log((i + 0.5) / (99.5 - i)) / 1.7;
      double nanos = backend.medianNanos * backend.slowdown * Math.exp(0.5 * z);
      int bucket = LatencyScale.bucket((long) nanos + backend.delayNanos + (queued ? 500 * MS : 0));
      seen.get(Series.FETCH_LATENCY)[bucket] += served / 100;
    }
    seen.greatestDemand = backend.skew * backend.dataBytes / CAPACITY_BYTES;
    seen.copyBytes = backend.copyPart * CAPACITY_BYTES;
    seen.counters[Counter.LOOKUPS.index()] = PAGES_PER_SECOND;
    seen.counters[Counter.FETCHES.index()] = fetches;
    seen.counters[Counter.FETCH_FAILURES.index()] = fetches - served;
    seen.counters[Counter.FAILED_LOOKUPS.index()] = fetches - served;
    seen.counters[Counter.FETCH_MICROS.index()] =
        served * seen.fetchLatency().quantileNanos(0.5) / 1000;
    seen.counters[Counter.FILLED_BYTES.index()] = served * 50_000;
    if (backend.peerHitRatio >= 0) {
      seen.counters[Counter.PEER_ASKS.index()] = fetches;
      seen.counters[Counter.PEER_HITS.index()] = fetches * backend.peerHitRatio;
    }
    return seen;
  }

  private static double missesPerSecond(Backend backend, double heldBytes) {
    double missed = backend.incurable;
    double left = heldBytes;
    for (int rank = 0; rank < 16; rank++) {
      double bytes = backend.dataBytes / (1 << (16 - rank));
      missed += (1 - backend.incurable) / 16 * (1 - Math.min(1, left / bytes));
      left = Math.max(0, left - bytes);
    }
    return missed * PAGES_PER_SECOND;
  }

  /** Returns an observation of nothing but these rates, fetch latencies and fetches in flight. */
  public static BackendObservation seen(
      Map<Counter, Double> perSecond, double[] latencies, double inFlight) {
    var seen = new BackendObservation();
    seen.fetchesInFlight = inFlight;
    perSecond.forEach((counter, rate) -> seen.counters[counter.index()] = rate);
    new Latencies(latencies).addTo(seen.get(Series.FETCH_LATENCY), 1);
    return seen;
  }

  /** Returns the same observation, with a server that has a price for the backend. */
  public static BackendObservation priced(BackendObservation seen) {
    seen.conditions.put(Condition.OVERLOADED, new BackendObservation.Reported(1, "", Map.of()));
    return seen;
  }
}
