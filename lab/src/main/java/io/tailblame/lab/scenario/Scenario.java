package io.tailblame.lab.scenario;

import io.tailblame.policy.PageKinds;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The world that a run takes place in. Every time counts from the start of the run, warm-up
 * included. Servers and backends are numbered from 0.
 *
 * @param zones how many zones the servers are dealt out to
 * @param cacheBytes the capacity of each server
 * @param disk each server's disk cache, or null for none
 */
public record Scenario(
    String name,
    long seed,
    int servers,
    int zones,
    long cacheBytes,
    @Nullable Disk disk,
    long goalNanos,
    long deadlineNanos,
    long windowNanos,
    long warmupNanos,
    long durationNanos,
    Pages pages,
    List<BackendSpec> backends,
    List<Event> events,
    Content content) {

  /** A disk cache's size, and how much its server may write to it on average. */
  public record Disk(long bytes, double writeBytesPerSecond) {}

  /** What the values are made of. */
  public enum Content {
    /** Random characters, which are not worth compressing. */
    RANDOM,
    /** Made-up product records. */
    JSON
  }

  public Scenario {
    backends = List.copyOf(backends);
    events = List.copyOf(events);
  }

  /** Returns when the last page may arrive. */
  public long endNanos() {
    return warmupNanos + durationNanos;
  }

  /**
   * Returns the longest that a page takes on servers that keep their deadline, retries included.
   */
  public long longestPageNanos() {
    long attemptNanos = longestDeadlineNanos();
    return attemptNanos + pages.retries().times() * (pages.retries().pauseNanos() + attemptNanos);
  }

  /** Returns the longest of its own deadline and those of its kinds of page. */
  public long longestDeadlineNanos() {
    return pages.kinds().stream()
        .mapToLong(PageKind::deadlineNanos)
        .reduce(deadlineNanos, Math::max);
  }

  /** Returns whether a fleet needs to be told more of its pages than its own goal and deadline. */
  public boolean namesKinds() {
    PageKind first = kind(0);
    return pages.kinds().size() > 1
        || !first.name().equals(KindReader.ONLY_KIND)
        || first.goalNanos() != goalNanos
        || first.deadlineNanos() != deadlineNanos
        || !first.optional().isEmpty();
  }

  public PageKind kind(int number) {
    return pages.kinds().get(number);
  }

  /** Returns its kinds of page as the fleet is told them. */
  public PageKinds kindsForFleet() {
    return new PageKinds(pages.kinds().stream().map(kind -> kind.forFleet(backends)).toList());
  }

  /** Returns the number of the backend with this name, or -1. */
  /**
   * Returns the number of the kind that a recorded page names. That is the first kind if the page
   * names none, or the scenario lists none.
   *
   * @throws IllegalArgumentException if the scenario lists only other kinds
   */
  public int kindIndex(String kind) {
    List<String> names = pages.kinds().stream().map(PageKind::name).toList();
    if (kind.isBlank() || !namesKinds()) {
      return 0;
    }
    for (int number = 0; number < names.size(); number++) {
      if (names.get(number).equalsIgnoreCase(kind.strip())) {
        return number;
      }
    }
    throw new IllegalArgumentException(
        "the scenario's pages have no '" + kind + "'; they have " + names);
  }

  public int backendIndex(String backend) {
    return backends.stream().map(BackendSpec::name).toList().indexOf(backend);
  }

  /** Returns the same world with another seed and length. Events keep their times. */
  public Scenario withRun(long newSeed, long newWarmupNanos, long newDurationNanos) {
    return new Scenario(
        name,
        newSeed,
        servers,
        zones,
        cacheBytes,
        disk,
        goalNanos,
        deadlineNanos,
        windowNanos,
        newWarmupNanos,
        newDurationNanos,
        pages,
        backends,
        events,
        content);
  }

  /** Returns how many relays the fleet has: two if an event hits them, and otherwise none. */
  public int relays() {
    return events.stream()
            .map(Event::effect)
            .anyMatch(
                effect -> effect == Event.Effect.RELAYS_DOWN || effect == Event.Effect.RELAYS_HUNG)
        ? 2
        : 0;
  }

  /** Returns the number of a server's zone. */
  public int zoneOf(int server) {
    return server % zones;
  }

  /** Returns the number of a server's cell. Each zone has as few and as equal cells as it can. */
  public int cellOf(int server, int mostServers) {
    return server % (zones * ((servers - 1) / (zones * mostServers) + 1));
  }

  /** Returns the same world in another number of zones. */
  public Scenario withZones(int newZones) {
    return withFleet(servers, newZones, cacheBytes, disk, pages, backends);
  }

  /** Returns the same world with another capacity on each server. */
  public Scenario withCache(long newCacheBytes) {
    return withFleet(servers, zones, newCacheBytes, disk, pages, backends);
  }

  public Scenario withoutDisk() {
    return withFleet(servers, zones, cacheBytes, null, pages, backends);
  }

  /**
   * Returns a fleet of another size in which each server sees the same traffic and each backend the
   * same utilisation, so that turnover without pooling is unchanged. Writes are not scaled, since
   * every server sees all of them.
   */
  public Scenario scaledTo(int newServers) {
    return scaled(newServers, newServers / (double) servers);
  }

  /** Returns the same fleet at another peak of pages a second, with workers in proportion. */
  public Scenario withPeakRate(double pagesPerSecond) {
    return scaled(servers, pagesPerSecond / pages.peakPerSecond());
  }

  private Scenario scaled(int newServers, double factor) {
    List<BackendSpec> scaled = backends.stream().map(b -> b.scaled(factor, 1)).toList();
    return withFleet(newServers, zones, cacheBytes, disk, pages.withRateTimes(factor), scaled);
  }

  /** Returns the same world with caches, disks and values this many times smaller. */
  public Scenario shrunk(double factor) {
    List<BackendSpec> smaller = backends.stream().map(b -> b.scaled(1, 1 / factor)).toList();
    Disk smallerDisk =
        disk == null
            ? null
            : new Disk((long) (disk.bytes() / factor), disk.writeBytesPerSecond() / factor);
    return withFleet(servers, zones, (long) (cacheBytes / factor), smallerDisk, pages, smaller);
  }

  private Scenario withFleet(
      int newServers,
      int newZones,
      long newCacheBytes,
      @Nullable Disk newDisk,
      Pages newPages,
      List<BackendSpec> newBackends) {
    return new Scenario(
        name,
        seed,
        newServers,
        newZones,
        newCacheBytes,
        newDisk,
        goalNanos,
        deadlineNanos,
        windowNanos,
        warmupNanos,
        durationNanos,
        newPages,
        newBackends,
        events,
        content);
  }
}
