package io.tailblame.allocator.plan;

import static java.util.Objects.requireNonNull;

import io.tailblame.allocator.model.Average;
import io.tailblame.allocator.model.FleetModel;
import io.tailblame.allocator.model.LatencyModel;
import io.tailblame.allocator.observe.BackendObservation;
import io.tailblame.allocator.observe.Latencies;
import io.tailblame.allocator.observe.Observation;
import io.tailblame.internal.stats.Counter;
import io.tailblame.policy.Reach;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Chooses each backend's {@link Reach}. Skipping a hop buys processor time with fetches. A busy
 * fleet whose backends are well makes that trade if the hop saves next to no fetches, or if the hop
 * saves few and the servers are short of processor time.
 *
 * <p>Skipping a hop spends a backend's headroom, which cannot be seen until it is gone. So keys
 * leave a hop slowly, and all return to it at the first sign of strain. Some keys always make the
 * hop, to show what it is worth.
 *
 * <p>Processor time is most often short in a surge, when the fleet is not calm. So in a shortage, a
 * hop that is {@linkplain #VERY_POOR very poor} is skipped as long as its own backend is well. See
 * journal/reach.md.
 */
final class ReachPlanner {
  /** With fewer asks a second, a server spends under a tenth of a core on hops. */
  private static final double BUSY_ASKS = 2000;

  /** No key leaves a hop until every backend has been well, and traffic steady, for this long. */
  private static final double CALM_SECONDS = 60;

  /** Traffic is surging at this many times its mean over {@link #MEMORY_SECONDS}. */
  private static final double SURGE = 1.5;

  private static final double MEMORY_SECONDS = 8;

  /** A backend that takes this many times as long as usual gets its hops back. */
  private static final double STRAINED_SLOWDOWN = 1.75;

  /** A shortage can delay one backend's fetches this many times as much as the others'. */
  private static final double UNEVEN = 1.5;

  /** If it was strained while some were skipped, it keeps them for this long. */
  private static final double WARY_SECONDS = 3600;

  /** A backend that has shown its ceiling gives up hops only below this part of that. */
  private static final double USABLE = 0.5;

  /**
   * Ticks and a hub hold a hop up for a few milliseconds. A mean hop that takes longer than this is
   * waiting for busy servers.
   */
  private static final double SLOW_HOP_MICROS = 10_000;

  /** Hops must be slow for this long, since one pause of a server is no shortage. */
  private static final double SLOW_SECONDS = 5;

  /** Skipped hops hide the shortage that they cure, so a shortage is taken to last this long. */
  private static final double SHORTAGE_SECONDS = 300;

  /** A hop is given up if it saves a fetch for less than this part of its asks. */
  private static final double USELESS = 0.05;

  // The same, in a shortage of processor time.
  private static final double POOR_IN_CELL = 0.5;
  private static final double POOR_BETWEEN_CELLS = 0.3;

  /** Skipping a hop that saves less than this adds under a fifth to its backend's fetches. */
  private static final double VERY_POOR = 0.15;

  /** A hop that has been given up is taken back once it is this many times better than that. */
  private static final double HYSTERESIS = 1.2;

  // Either pace raises a backend's fetches by at most 3% a second.
  private static final double KEYS_A_SECOND = 1 / 32.0;
  private static final double VERY_POOR_KEYS_A_SECOND = 1 / 8.0;

  /** One backend's hops of one kind. */
  private static final class Hop {
    private double asks;
    private double saved;
    private double skipped;

    void learn(double newAsks, double newSaved, double kept) {
      asks = asks * kept + newAsks;
      saved = saved * kept + newSaved;
    }

    boolean savesUnder(double part) {
      return saved < asks * part * (skipped > 0 ? HYSTERESIS : 1);
    }

    void takeBackUnlessVeryPoor() {
      skipped = savesUnder(VERY_POOR) ? skipped : 0;
    }

    /** Moves keys off the hop if it saves under {@code poor} of its asks, and otherwise back. */
    void move(double poor, double seconds) {
      double step = seconds * (savesUnder(VERY_POOR) ? VERY_POOR_KEYS_A_SECOND : KEYS_A_SECOND);
      skipped =
          savesUnder(poor)
              ? Math.min(Reach.MOST_SKIPPED, skipped + step)
              : Math.max(0, skipped - step);
    }
  }

  /** One backend's hops of both kinds. */
  private static final class Hops {
    private final Hop toHome = new Hop();
    private final Hop toFleetHome = new Hop();

    /** How long it must yet be well before any key may leave a hop. */
    private double warySeconds = CALM_SECONDS;

    void takeBack() {
      toHome.skipped = 0;
      toFleetHome.skipped = 0;
    }

    void learn(BackendObservation backend, double kept) {
      double visits = backend.perSecond(Counter.FLEET_HOME_LOOKUPS);
      double savedByFleet = backend.perSecond(Counter.SAVED_BY_FLEET);
      toFleetHome.learn(visits, savedByFleet, kept);
      // A miss that skips its home skips its fleet home too.
      toHome.learn(
          backend.perSecond(Counter.HOME_LOOKUPS) - visits,
          backend.perSecond(Counter.SAVED_BY_CELL) + savedByFleet,
          kept);
    }

    Reach reach() {
      return new Reach(
          (float) toHome.skipped, (float) Math.max(toHome.skipped, toFleetHome.skipped));
    }
  }

  private final Map<String, Hops> backends = new HashMap<>();
  private double usualPagesPerSecond;
  private double calmSeconds;
  private double slowHopSeconds;
  private double shortageLeftSeconds;

  /**
   * Takes an observation that {@code fleet} has just learned from.
   *
   * @param paced the backends that have a fetch budget
   * @return the reach of each backend whose misses do not all go as far as they can
   */
  Map<String, Reach> step(Observation observation, FleetModel fleet, Set<String> paced) {
    double seconds = observation.seconds();
    double kept = Average.kept(seconds, MEMORY_SECONDS);
    double pages = observation.allPagesPerSecond();
    boolean steady = observation.isMostlyHeard() && pages <= SURGE * usualPagesPerSecond;
    usualPagesPerSecond = steady ? kept * usualPagesPerSecond + (1 - kept) * pages : pages;
    calmSeconds += seconds;
    boolean busy = localMisses(observation) >= BUSY_ASKS * observation.serversKnown();

    backends.keySet().retainAll(observation.backends().keySet());
    observation
        .backends()
        .forEach(
            (name, backend) ->
                backends.computeIfAbsent(name, unused -> new Hops()).learn(backend, kept));
    backends.forEach(
        (name, hops) -> {
          boolean strained = paced.contains(name) || isStrained(name, observation, fleet);
          boolean blamed = strained && !hops.reach().equals(Reach.FLEET);
          hops.warySeconds -= seconds;
          if (strained) {
            hops.warySeconds = Math.max(hops.warySeconds, blamed ? WARY_SECONDS : CALM_SECONDS);
            hops.takeBack();
          }
          if (strained || !steady) {
            hops.toHome.takeBackUnlessVeryPoor();
            hops.toFleetHome.takeBackUnlessVeryPoor();
            calmSeconds = 0;
          }
        });

    slowHopSeconds = hopMicros(observation) > SLOW_HOP_MICROS ? slowHopSeconds + seconds : 0;
    boolean started = backends.values().stream().anyMatch(hops -> hops.warySeconds <= 0);
    shortageLeftSeconds =
        started && slowHopSeconds >= SLOW_SECONDS
            ? SHORTAGE_SECONDS
            : shortageLeftSeconds - seconds;
    Map<String, Reach> reaches = new HashMap<>();
    observation
        .backends()
        .forEach(
            (name, backend) -> {
              Hops hops = requireNonNull(backends.get(name));
              boolean allowed =
                  busy && hops.warySeconds <= 0 && hasRoom(backend, fleet.of(name).speed());
              hops.toHome.move(allowed ? poor(POOR_IN_CELL) : 0, seconds);
              hops.toFleetHome.move(allowed ? poor(POOR_BETWEEN_CELLS) : 0, seconds);
              reaches.put(name, hops.reach());
            });
    reaches.values().removeIf(Reach.FLEET::equals);
    return reaches;
  }

  /** Returns the part of its asks that a hop must save to be kept, as the fleet is now. */
  private double poor(double inCalmShortage) {
    boolean calm = calmSeconds >= CALM_SECONDS;
    if (shortageLeftSeconds > 0) {
      return calm ? inCalmShortage : VERY_POOR;
    }
    return calm ? USELESS : 0;
  }

  /** A shortage delays every backend's fetches alike, by less than a hop. That is no strain. */
  private static boolean isStrained(String name, Observation observation, FleetModel fleet) {
    LatencyModel speed = fleet.of(name).speed();
    if (!speed.isQueueing() && speed.slowdown() < STRAINED_SLOWDOWN) {
      return false;
    }
    double[] othersNanos =
        observation.backends().keySet().stream()
            .filter(other -> !other.equals(name))
            .mapToDouble(other -> delayNanos(other, observation, fleet))
            .filter(Double::isFinite)
            .sorted()
            .toArray();
    double sharedNanos =
        othersNanos.length == 0
            ? 0
            : Math.min(othersNanos[(othersNanos.length - 1) / 2], 1000 * hopMicros(observation));
    boolean explained = delayNanos(name, observation, fleet) < UNEVEN * sharedNanos;
    return !explained;
  }

  /** Returns how much longer than usual a backend's median fetch takes, or NaN if none ended. */
  private static double delayNanos(String name, Observation observation, FleetModel fleet) {
    Latencies fetches = requireNonNull(observation.backends().get(name)).fetchLatency();
    return fetches.perSecond() > 0
        ? Math.max(0, fetches.quantileNanos(0.5) - fleet.of(name).speed().usualNanos())
        : Double.NaN;
  }

  private static boolean hasRoom(BackendObservation backend, LatencyModel speed) {
    return !speed.hasKnownCeiling()
        || backend.perSecond(Counter.FETCHES) < USABLE * speed.provenPerSecond();
  }

  private static double hopMicros(Observation observation) {
    double hops = total(observation, Counter.HOPS);
    return hops > 0 ? total(observation, Counter.HOP_MICROS) / hops : 0;
  }

  /** Counts the asks that there would be if no hop were skipped. */
  private static double localMisses(Observation observation) {
    return total(observation, Counter.LOOKUPS) - total(observation, Counter.HITS);
  }

  private static double total(Observation observation, Counter counter) {
    return observation.backends().values().stream().mapToDouble(it -> it.perSecond(counter)).sum();
  }
}
