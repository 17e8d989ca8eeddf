package io.tailblame.allocator;

import io.tailblame.attribution.Counter;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.LiveCosts;
import io.tailblame.policy.Share;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The {@code tail-blame} policy: space goes where it removes the most harm to the tail.
 *
 * <p>Each step has three parts. It learns about each backend ({@link BackendModel}). It turns that
 * into a {@link Bid}, by putting the backend's {@link MissCurve} through its {@link Harm}. And it
 * sells the cache twice: once with no limits but the operator's, which gives the ideal split and
 * the space for copies, and once within what each backend can fill or bear to lose in this step
 * ({@link Claim}), which gives the shares. Shares thus stay close to what is held, and the
 * allocator, not the store, picks the donors.
 */
final class TailBlame implements Allocator {
  private static final double TURNOVER_MEMORY_SECONDS = 30;
  private static final double LONGEST_TURNOVER_SECONDS = 3600;

  /** The space for copies takes about this long to follow its ideal. */
  private static final double COPY_SECONDS = 10;

  /** Reports this much older than usual halve the pace. */
  private static final double STALE_SECONDS = 10;

  private static final double LAG = Tune.of("lag", 1);
  private static final int DEBUG = (int) Tune.of("debug", 0);
  private static final double LIVE = Tune.of("live", 0);
private static final double HARD = Tune.of("hard", 0);
private int steps;
  private static final double CALIB = Tune.of("calib", 0.2);
  private static final double SEEN = Tune.of("seen", 5);
  private double seen;
  private double foreseen;

  private final AllocatorSettings settings;
  private final Average pagesPerSecond = new Average();
  private final Average fillPerSecond = new Average();
  private Map<String, BackendModel> models = new TreeMap<>();

  TailBlame(AllocatorSettings settings) {
    this.settings = settings;
  }

  @Override
  public Decision step(Observation observation, Allocation current) {
    var split = new Split(settings, observation, current);
    if (split.size() == 0) {
      return Decision.keep(current);
    }
    boolean blind =
        observation.pages().perSecond() == 0
            || observation.seconds() <= 0
            || observation.capacityBytes() <= 0;
    if (blind) {
      return withoutNews(split, current);
    }
    learn(observation, split);
    List<Claim> claims = claims(observation, split, current);
    int count = claims.size();
    for (Claim claim : claims) {
      foreseen += claim.foreseen() * observation.seconds();
      seen += claim.model.speed.isQueueing() ? observation.seconds() : 0;
    }

    List<Bid.Lot> lots = new ArrayList<>();
    claims.forEach(claim -> lots.add(claim.idealLot(claim.copy)));
    claims.forEach(claim -> lots.add(claim.copyLot()));
    double[] ideal = Bid.sell(lots, 1);

    double coverage = observation.coverage();
    double seconds =
        observation.seconds() * coverage / (1 + observation.ageSeconds() / STALE_SECONDS);
    double kept = Average.kept(seconds, COPY_SECONDS);
    double[] copies = new double[count];
    Arrays.setAll(
        copies,
        i ->
            Math.min(
                lots.get(count + i).most(),
                kept * claims.get(i).copy + (1 - kept) * ideal[count + i]));
    double[] parts =
        Bid.sell(
            IntStream.range(0, count)
                .mapToObj(i -> claims.get(i).stepLot(copies[i], seconds, observation.ageSeconds()))
                .toList(),
            1 - Arrays.stream(copies).sum());
    Arrays.setAll(parts, i -> parts[i] + copies[i]);
    settle(parts, claims, ideal);

    if (DEBUG > 0 && ++steps % DEBUG == 0) {
      System.err.printf(
          "seen "
              + (int) seen
              + " foreseen "
              + (int) foreseen
              + " step %d p99 %.0f turnover %.0f%n",
          steps,
          observation.p99Nanos() / 1e6,
          observation.capacityBytes() / fillPerSecond.get());
      for (int i = 0; i < count; i++) {
        System.err.printf(
            "%d %-16s share %.4f ideal %.4f %s%n",
            steps, split.names.get(i), parts[i], ideal[i], claims.get(i).debug());
      }
    }
    for (int i = 0; i < count && LIVE > 0; i++) {
      LiveCosts.of(split.names.get(i))[0] = (float) (1e6 * claims.get(i).cost());
    }
    Allocation next = LIVE == 1 ? Allocation.SHARED : allocation(split, parts, copies);
    double[] before = split.parts(current);
    Map<String, Integer> idealMillionths = new HashMap<>();
    for (int i = 0; i < count; i++) {
      idealMillionths.put(split.names.get(i), Split.millionths(ideal[i] + ideal[count + i]));
    }
    return new Decision(
        next,
        split.moves(current, next, i -> claims.get(i).reason(before[i], parts[i])),
        idealMillionths);
  }

  @Override
  public byte[] learned() {
    return Learned.toBytes(models);
  }

  @Override
  public void restore(byte[] learned) {
    if (learned.length > 0) {
      models = Learned.fromBytes(learned);
    }
  }

  private void learn(Observation observation, Split split) {
    double seconds = observation.seconds() * observation.coverage();
    double filled =
        observation.backends().values().stream()
            .mapToDouble(backend -> backend.perSecond(Counter.FILLED_BYTES))
            .sum();
    fillPerSecond.add(
        filled / observation.serversKnown(),
        seconds,
        Average.kept(seconds, TURNOVER_MEMORY_SECONDS));
    pagesPerSecond.add(observation.pages().perSecond(), seconds, Average.kept(seconds, 3));
    if (observation.serversHeard() == observation.serversKnown()) {
      models.keySet().retainAll(split.names);
    }
    double turnoverSeconds = turnoverSeconds(observation);
    observation
        .backends()
        .forEach(
            (name, backend) ->
                model(name)
                    .learn(backend, observation, (double) settings.goalNanos(), turnoverSeconds));
  }

  private List<Claim> claims(Observation observation, Split split, Allocation current) {
    double[] fleetOffences = new double[Offences.DEGREES];
    for (String name : split.names) {
      double[] history = model(name).offences.history();
      Arrays.setAll(fleetOffences, d -> fleetOffences[d] + history[d] / split.size());
    }
    double spells = 0;
    double once = 0;
    for (String name : split.names) {
      double its = model(name).offences.spells;
      spells += its;
      once += its < 1.5 ? its : 0;
    }
    double lagSeconds =
        LAG * turnoverSeconds(observation) + observation.ageSeconds() + observation.seconds();
    var outlook =
        new Outlook(
            (double) settings.goalNanos(),
            pagesPerSecond.get(),
            lagSeconds,
            fleetOffences,
            Math.min(1, (SEEN * seen + CALIB) / (foreseen + CALIB)),
            (once + 0.5) / (spells + 1));
    double capacity = observation.capacityBytes();
    List<Claim> claims = new ArrayList<>();
    for (String name : split.names) {
      BackendModel model = model(name);
      Share share = current.mode() == Allocation.Mode.SHARED ? null : current.shares().get(name);
      double copy = share == null ? model.copyBytes / capacity : share.copyMillionths() / 1e6;
      double home = share == null ? model.homeBytes / capacity : share.millionths() / 1e6 - copy;
      claims.add(
          new Claim(
              model,
              settings.rule(name),
              isPooled(name),
              home,
              copy,
              outlook,
              capacity,
              split.size()));
    }
    return claims;
  }

  /**
   * Makes the parts add up to the whole. Space that nobody bid for goes back to who had it, and
   * then to all alike. If floors ask for more than donors can bear in one step, the floors wait.
   */
  private static void settle(double[] parts, List<Claim> claims, double[] ideal) {
    double[] before = claims.stream().mapToDouble(claim -> claim.home + claim.copy).toArray();
    double[] ceilings = claims.stream().mapToDouble(claim -> claim.rule.ceiling()).toArray();
    if (Arrays.stream(parts).sum() > 1) {
      approach(parts, i -> Math.min(parts[i], before[i]));
      approach(parts, i -> 0);
    } else {
      approach(parts, i -> Math.max(parts[i], Math.min(ceilings[i], before[i])));
      approach(parts, i -> Math.max(parts[i], Math.min(ceilings[i], ideal[i])));
      approach(parts, i -> Math.max(parts[i], ceilings[i]));
    }
  }

  /** Moves every part the same fraction of the way to its goal, until they add up to the whole. */
  private static void approach(double[] parts, IntToDoubleFunction goal) {
    double[] goals = IntStream.range(0, parts.length).mapToDouble(goal).toArray();
    double sum = Arrays.stream(parts).sum();
    double gap = Arrays.stream(goals).sum() - sum;
    double fraction = gap == 0 ? 0 : Math.max(0, Math.min(1, (1 - sum) / gap));
    Arrays.setAll(parts, i -> parts[i] + fraction * (goals[i] - parts[i]));
  }

  /** Keeps the split in force, unless there is none yet or it breaks the operator's rules. */
  private Decision withoutNews(Split split, Allocation current) {
    boolean covered =
        current.mode() == Allocation.Mode.LENDING
            && current.shares().keySet().containsAll(split.names);
    double[] parts = covered ? split.parts(current) : split.configured();
    if (covered
        && IntStream.range(0, parts.length).allMatch(i -> obeys(split.names.get(i), current))) {
      return Decision.keep(current);
    }
    double[] fitted = split.fit(parts, 1);
    Allocation next =
        allocation(split, fitted, Arrays.stream(fitted).map(part -> part / 10).toArray());
    return new Decision(
        next, split.moves(current, next, i -> "set by the configuration"), Map.of());
  }

  private boolean obeys(String name, Allocation allocation) {
    Share share = allocation.shares().get(name);
    BackendRule rule = settings.rule(name);
    return share != null
        && share.pooled() == isPooled(name)
        && share.millionths() >= Split.millionths(rule.floor())
        && share.millionths() <= Split.millionths(rule.ceiling());
  }

  private Allocation allocation(Split split, double[] parts, double[] copies) {
    Map<String, Share> shares = new TreeMap<>();
    for (int i = 0; i < parts.length; i++) {
      String name = split.names.get(i);
      boolean pooled = isPooled(name);
      int millionths = Split.millionths(parts[i]);
      int copy = pooled ? Math.min(millionths, Split.millionths(copies[i])) : 0;
      shares.put(name, new Share(millionths, copy, pooled));
    }
    return new Allocation(HARD > 0 ? Allocation.Mode.HARD : Allocation.Mode.LENDING, shares);
  }

  private boolean isPooled(String name) {
    return settings.mayPool(name) && model(name).pool.isWorthAHop();
  }

  private double turnoverSeconds(Observation observation) {
    return Math.min(LONGEST_TURNOVER_SECONDS, observation.capacityBytes() / fillPerSecond.get());
  }

  private BackendModel model(String name) {
    return models.computeIfAbsent(name, unused -> new BackendModel());
  }
}
