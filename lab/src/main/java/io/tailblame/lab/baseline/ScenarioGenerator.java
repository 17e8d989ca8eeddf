package io.tailblame.lab.baseline;

import io.tailblame.lab.traffic.Seeds;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * Makes up a scenario from a seed, to test a policy on fleets that nobody tuned it for. Each takes
 * 1 to 50 million lookups.
 *
 * <p>It knows no policy but equal shares and one shared LRU. Each backend is given workers for the
 * lighter load of those two, at a utilisation drawn from a wide range. Events then push some
 * backends to around their limit or past it. Nothing ensures that a split can cure them, or that
 * one is needed.
 */
final class ScenarioGenerator {
  /** What sets a family of scenarios apart. Traits can be combined. */
  enum Trait {
    /**
     * It is sized for the fleet's caches together, so its memory is scarce even with the pool on,
     * and it may lose servers. Its events are no worse than a cache that kept everything could
     * bear.
     */
    POOLED,
    /** No backend has a second spell, and spells are short, so history foretells nothing. */
    ONE_OFF,
    /** A third of the quick backends have only 1.25 to 2 times the workers that the peak needs. */
    LEAN,
    /**
     * Its servers are in zones, and it suffers large failures, which no cache may be able to bear.
     */
    FAILURES,
    /** It has kinds of page, with optional parts, fresh reads and a crawler. */
    KINDS,
    /** Its servers are in two to four zones, and have no more memory for that. */
    ZONES,
    /** Its servers have a half to an eighth of the memory, and a disk for the rest or more. */
    DISKS
  }

  private static final double MIN_CACHE_BYTES = 16 << 20;

  /** With everything cached, a pooled scenario's backend stays under this utilisation. */
  private static final double BEARABLE_UTILISATION = 0.6;

  /** And it makes under this part of the pages slow. */
  private static final double BEARABLE_SLOW_PAGES = 0.002;

  private enum Kind {
    /** Quick until its workers run out. */
    QUEUEING,
    /** Never short of workers, but a miss takes a good part of the goal. */
    SLOW,
    /** So many keys that space hardly helps. */
    UNCACHEABLE
  }

  private static final class Draft {
    final Kind kind;
    final String name;
    final double onPages;
    final int lookups;
    final Demand demand;
    double utilisation;
    double serviceMs;
    double serviceSigma;

    /** Its misses for each lookup under a plain cache, and under one that keeps everything. */
    double missRatio;

    double leastMissRatio;

    /** The parts of its lookups that are fresh reads, and that ask for every key alike. */
    double freshPart;

    double crawledPart;

    Draft(Kind kind, String name, double onPages, int lookups, Demand demand) {
      this.kind = kind;
      this.name = name;
      this.onPages = onPages;
      this.lookups = lookups;
      this.demand = demand;
    }
  }

  private final long seed;
  private final Set<Trait> traits;
  private final boolean pooled;
  private final SplittableRandom random;
  private final StringBuilder yaml = new StringBuilder();
  private final int servers;
  private final int goalMs;
  private final double pagesPerSecond;
  private final double keptSeconds;
  private final int warmupSeconds;
  private final int durationSeconds;

  /** How many caches each hold their own copy of a key. */
  private final int caches;

  private ScenarioGenerator(long seed, Set<Trait> traits) {
    this.seed = seed;
    this.traits = traits;
    pooled = traits.contains(Trait.POOLED);
    random = Seeds.random(seed, "scenario", 0);
    servers = (int) (pooled ? between(4, 25) : between(3, 41));
    goalMs = 10 * (int) between(6, 30);
    pagesPerSecond = Math.rint(pooled ? between(400, 1000) : between(600, 2000));
    keptSeconds = pooled ? between(4, 30) : between(8, 150);
    warmupSeconds = 30 * (int) Math.min(12, 4 + keptSeconds / 15);
    durationSeconds = pooled ? 240 : 480;
    caches = pooled ? 1 : servers;
  }

  /** Returns the text of a scenario file. */
  static String generate(long seed, Set<Trait> traits) {
    return new ScenarioGenerator(seed, traits).write();
  }

  static String name(long seed, Set<Trait> traits) {
    String family = traits.stream().sorted().map(Trait::name).collect(Collectors.joining("_"));
    return (traits.isEmpty() ? "generated" : family.toLowerCase(Locale.ROOT).replace('_', '-'))
        + "-"
        + seed;
  }

  private String write() {
    List<Draft> backends = new ArrayList<>();
    for (int count = (int) between(4, pooled ? 13 : 21); backends.size() < count; ) {
      backends.add(draft(backends.size(), count));
    }
    double heldBytes = backends.stream().mapToDouble(b -> b.demand.heldBytes(keptSeconds)).sum();
    double cacheBytes = pooled ? heldBytes / servers : heldBytes;
    double valueScale = Math.max(1, MIN_CACHE_BYTES / cacheBytes);
    List<String> names = backends.stream().map(backend -> backend.name).toList();
    KindGenerator kinds = traits.contains(Trait.KINDS) ? new KindGenerator(seed, names) : null;
    double peak = random.nextBoolean() ? 1 : between(1.3, 2.2);
    int peakAt = warmupSeconds + random.nextInt(durationSeconds - 150);
    line("name: %s%nseed: 1%nservers: %d", name(seed, traits), servers);
    writeSpace(cacheBytes * valueScale / 1024);
    line("goal: %dms%ndeadline: %dms%nwindow: 5s", goalMs, Math.min(1000, goalMs * 10 / 3));
    line("warmup: %ds%nduration: %ds", warmupSeconds, durationSeconds);
    line(
        "pages_per_second: [[0s, %1$.0f], [%3$ds, %1$.0f], [%4$ds, %2$.0f], [%5$ds, %2$.0f],"
            + " [%6$ds, %1$.0f]]",
        pagesPerSecond, pagesPerSecond * peak, peakAt, peakAt + 30, peakAt + 120, peakAt + 150);
    line("products: {count: %d, zipf: %.2f}", backends.get(0).demand.keys(), between(0.8, 1.2));
    line("server_skew: %.2f", random.nextInt(4) == 0 ? between(0.2, 0.8) : 0);
    if (kinds != null) {
      line("pages:");
      kinds.kinds(goalMs).forEach(kind -> line("  - {%s}", kind));
      for (Draft backend : backends) {
        backend.freshPart = kinds.freshPart(backend.name);
        backend.crawledPart = kinds.crawledPart();
      }
    }
    line("backends:");
    for (Draft backend : backends) {
      writeBackend(backend, heldBytes / backends.size(), valueScale, peak);
    }
    line("events:");
    writeEvents(backends, peak);
    FailureGenerator failures = new FailureGenerator(seed, servers, names);
    if (traits.contains(Trait.FAILURES)) {
      failures.events(warmupSeconds, durationSeconds).forEach(event -> line("  - {%s}", event));
    }
    if (traits.contains(Trait.FAILURES) || traits.contains(Trait.ZONES)) {
      line("zones: %d", failures.zones());
    }
    return yaml.toString();
  }

  private void writeSpace(double kilobytes) {
    if (!traits.contains(Trait.DISKS)) {
      line("cache: %.0fKB", kilobytes);
      return;
    }
    SplittableRandom disks = Seeds.random(seed, "disks", 0);
    double diskKilobytes = kilobytes * disks.nextDouble(1, 4);
    line("cache: %.0fKB", kilobytes / disks.nextInt(2, 9));
    line("disk: %.0fKB", diskKilobytes);
    line("disk_writes: %.0fKB", diskKilobytes / disks.nextInt(30, 300));
  }

  private Draft draft(int index, int count) {
    double choice = index < 2 ? 0.7 * random.nextDouble() : random.nextDouble();
    Kind kind = choice < 0.55 ? Kind.QUEUEING : choice < 0.8 ? Kind.SLOW : Kind.UNCACHEABLE;
    double onPages = kind == Kind.SLOW || random.nextInt(3) == 0 ? between(0.15, 1) : 1;
    int lookups = (int) between(1, kind == Kind.SLOW ? 3 : 3 + 30.0 / count);
    double perSecond = pagesPerSecond * onPages * lookups / caches;
    double keysPerUse =
        switch (kind) {
          case QUEUEING -> pooled ? between(0.3, 1.5) : between(0.1, 2);
          case SLOW -> pooled ? between(0.15, 0.8) : between(0.03, 0.5);
          case UNCACHEABLE -> between(50, 1000);
        };
    Demand demand =
        new Demand(
            perSecond,
            20 + (long) (perSecond * keptSeconds * keysPerUse),
            kind == Kind.UNCACHEABLE ? between(0.4, 0.85) : between(0.7, 1.25),
            between(200, 30_000));
    String name = kind.name().toLowerCase(Locale.ROOT) + "-" + index;
    return new Draft(kind, name, onPages, lookups, demand);
  }

  private void writeBackend(Draft backend, double equalBytes, double valueScale, double peak) {
    Demand demand = backend.demand;
    double writes = random.nextInt(5) == 0 ? between(0.005, 0.03) : between(0.0002, 0.003);
    double ifEqual = demand.missRatio(demand.secondsKeptIn(equalBytes, warmupSeconds));
    double incurable = writes + backend.freshPart;
    double missRatio =
        Math.min(ifEqual, demand.missRatio(keptSeconds)) + incurable + backend.crawledPart;
    double serviceMs =
        goalMs * (backend.kind == Kind.SLOW ? between(0.1, 0.3) : between(0.02, 0.08));
    double serviceSigma = between(0.3, backend.kind == Kind.SLOW ? 0.6 : 0.8);
    double meanServiceSeconds = serviceMs / 1000 * StrictMath.exp(serviceSigma * serviceSigma / 2);
    double busy = caches * demand.lookupsPerSecond() * missRatio * meanServiceSeconds;
    double utilisation = backend.kind == Kind.SLOW ? 0.01 : between(0.1, 0.7 / peak);
    if (traits.contains(Trait.LEAN) && backend.kind != Kind.SLOW && random.nextInt(3) == 0) {
      utilisation = 1 / (peak * between(1.25, 2));
    }
    double workers = Math.ceil(busy / utilisation);
    backend.serviceMs = serviceMs;
    backend.serviceSigma = serviceSigma;
    backend.missRatio = missRatio;
    backend.leastMissRatio = demand.missRatio(warmupSeconds) + incurable;
    backend.utilisation = busy / workers;
    double valueSigma = between(0.2, 1);
    double medianBytes =
        demand.valueBytes() * valueScale / StrictMath.exp(valueSigma * valueSigma / 2);
    line(
        "  - {name: %s, on_pages: %.2f, lookups: %d, keys: %d, zipf: %.2f, by_product: %b,",
        backend.name,
        backend.onPages,
        backend.lookups,
        demand.keys(),
        demand.zipf(),
        backend.kind != Kind.UNCACHEABLE && random.nextInt(3) == 0);
    line(
        "     value: %.0fB, value_sigma: %.2f, writes_per_second: %.3f,",
        Math.min(medianBytes, 256 << 10), valueSigma, writes * demand.lookupsPerSecond());
    line(
        "     workers: %.0f, service: %.2fms, service_sigma: %.2f}",
        workers, serviceMs, serviceSigma);
  }

  private void writeEvents(List<Draft> backends, double peak) {
    List<Draft> left = new ArrayList<>(backends);
    left.removeIf(backend -> backend.kind != Kind.SLOW && backend.utilisation < 0.08);
    if (traits.contains(Trait.ONE_OFF)) {
      writeOneOffSpells(left, peak);
    } else {
      writeRepeatedSpells(left, 2 + random.nextInt(1 + backends.size() / 3), peak);
    }
    if (pooled && random.nextInt(3) == 0) {
      line(
          "  - {at: %ds, for: %.0fs, restart_servers: %.0f}",
          warmupSeconds + random.nextInt(durationSeconds / 2),
          between(10, 60),
          Math.ceil(servers * between(0.08, 0.3)));
    } else if (!pooled && random.nextInt(3) == 0) {
      line(
          "  - {at: %ds, backends: [%s], new_keys: %.2f}",
          warmupSeconds + random.nextInt(durationSeconds),
          backends.get(random.nextInt(backends.size())).name,
          between(0.1, 0.5));
    }
  }

  private void writeRepeatedSpells(List<Draft> left, int mostOffenders, double peak) {
    int offenders = Math.min(left.size(), mostOffenders);
    double spellSeconds = pooled ? between(15, 80) : between(20, 150);
    int everySeconds = (int) Math.min(durationSeconds, spellSeconds * offenders * between(1, 2));
    for (int i = 0; i < offenders; i++) {
      line(
          "  - {at: %ds, for: %.0fs, every: %ds, %s}",
          warmupSeconds / 2 + i * everySeconds / offenders,
          spellSeconds,
          everySeconds,
          drawSpell(left, spellSeconds, peak));
    }
  }

  /** Gives each offender a turn of the scored time, and one spell somewhere within its turn. */
  private void writeOneOffSpells(List<Draft> left, double peak) {
    int offenders = Math.min(left.size(), 1 + random.nextInt(6));
    for (int i = 0; i < offenders; i++) {
      double turnSeconds = (double) durationSeconds / offenders;
      double spellSeconds = between(10, 35);
      line(
          "  - {at: %.0fs, for: %.0fs, %s}",
          warmupSeconds + i * turnSeconds + random.nextDouble(turnSeconds - spellSeconds),
          spellSeconds,
          drawSpell(left, spellSeconds, peak));
    }
  }

  /** Takes one of the backends that are left, and returns what happens to it. */
  private String drawSpell(List<Draft> left, double spellSeconds, double peak) {
    Draft backend = left.remove(random.nextInt(left.size()));
    double limit = backend.kind == Kind.UNCACHEABLE ? between(0.5, 0.9) : between(1.1, 2.2);
    double factor =
        backend.kind == Kind.SLOW
            ? between(0.5, 1.2) * goalMs / backend.serviceMs
            : Math.min(15, limit / backend.utilisation);
    while (pooled && factor > 1 && !isBearable(backend, factor, peak)) {
      factor = Math.max(1, factor * 0.95);
    }
    boolean traffic =
        backend.kind != Kind.SLOW && factor < 4 && random.nextInt(pooled ? 2 : 4) == 0;
    return text("backends: [%s], ", backend.name)
        + (traffic
            ? text("traffic: %.1f", factor)
            : text("slowdown: %.1f, ramp: %.0fs", factor, spellSeconds * random.nextDouble(0.6)));
  }

  /** Returns whether a cache that kept everything would ride out this slowdown at the peak. */
  private boolean isBearable(Draft backend, double factor, double peak) {
    double load = backend.utilisation * backend.leastMissRatio / backend.missRatio;
    double z = StrictMath.log(goalMs / (backend.serviceMs * factor)) / backend.serviceSigma;
    double overGoal = 1 / (1 + StrictMath.exp(1.5976 * z + 0.070566 * z * z * z));
    double missesPerPage = backend.onPages * backend.lookups * backend.leastMissRatio;
    return load * factor * peak < BEARABLE_UTILISATION
        && missesPerPage * overGoal < BEARABLE_SLOW_PAGES;
  }

  /** Returns a number whose logarithm is even between those of the bounds. */
  private double between(double low, double high) {
    return low * StrictMath.pow(high / low, random.nextDouble());
  }

  private void line(String format, Object... arguments) {
    yaml.append(text(format, arguments)).append('\n');
  }

  private static String text(String format, Object... arguments) {
    return String.format(Locale.ROOT, format, arguments);
  }
}
