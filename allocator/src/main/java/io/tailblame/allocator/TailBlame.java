package io.tailblame.allocator;

import io.tailblame.policy.Allocation;
import io.tailblame.policy.Allocation.Mode;
import io.tailblame.policy.Share;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@code tail-blame} policy: space goes where it removes the most harm to the tail.
 *
 * <p>Each step has three parts. It learns about each backend ({@link BackendModel}). It turns that
 * into a {@link Bid}, by putting the backend's {@link MissCurve} through its {@link Harm}. And it
 * holds a {@link Sale}, within what each backend can fill or bear to lose ({@link Claim}). Shares
 * thus stay close to what is held, and the allocator, not the store, picks the donors.
 */
final class TailBlame implements Allocator {
  /** If no share would move by this much, it is not worth a new policy on every server's disk. */
  private static final int LEAST_MOVE_MILLIONTHS = 50;

  private final AllocatorSettings settings;
  private final FleetModel fleet;

  TailBlame(AllocatorSettings settings) {
    this.settings = settings;
    this.fleet = new FleetModel((double) settings.goalNanos());
  }

  @Override
  public Decision step(Observation observation, Allocation current) {
    var split = new Split(settings, observation, current);
    if (split.size() == 0) {
      return Decision.keep(current);
    }
    if (observation.pages().perSecond() * observation.seconds() * observation.capacityBytes()
        <= 0) {
      return withoutNews(split, current);
    }
    Outlook outlook = fleet.learn(observation, split.names);
    List<Claim> claims = new ArrayList<>();
    List<Bid.Lot> copyLots = new ArrayList<>();
    for (String name : split.names) {
      Share share = current.mode() == Mode.SHARED ? null : current.shares().get(name);
      var claim = new Claim(fleet.of(name), settings.rule(name), share, outlook);
      claim.foresee(observation.seconds());
      claims.add(claim);
      copyLots.add(claim.copyLot(isPooled(name)));
    }
    var sale = new Sale(claims, copyLots, observation);
    Allocation sold = split.allocation(Mode.LENDING, sale.shares, sale.copies, this::isPooled);
    Allocation next = isLawful(split, current) && isNear(current, sold) ? current : sold;
    return explain(split, claims, sale, current, next);
  }

  @Override
  public byte[] learned() {
    return fleet.toBytes();
  }

  @Override
  public void restore(byte[] learned) {
    if (learned.length > 0) {
      fleet.restore(learned);
    }
  }

  /** Keeps the split in force, unless there is none yet or it breaks the operator's rules. */
  private Decision withoutNews(Split split, Allocation current) {
    if (isLawful(split, current)) {
      return Decision.keep(current);
    }
    double[] shares =
        split.fit(covers(split, current) ? split.parts(current) : split.configured(), 1);
    double[] copies = Arrays.stream(shares).map(share -> share * Split.USUAL_COPIES).toArray();
    Allocation next = split.allocation(Mode.LENDING, shares, copies, this::isPooled);
    return new Decision(
        next, split.moves(current, next, i -> "set by the configuration"), Map.of());
  }

  private static Decision explain(
      Split split, List<Claim> claims, Sale sale, Allocation current, Allocation next) {
    List<Decision.Move> moves = new ArrayList<>();
    Map<String, Integer> ideal = new HashMap<>();
    for (int i = 0; i < split.size(); i++) {
      String name = split.names.get(i);
      int from = Split.millionths(current, name);
      int to = Split.millionths(next, name);
      if (from != to || claims.get(i).isBeyondHelp()) {
        String reason = claims.get(i).reason(Split.part(from), Split.part(to));
        moves.add(new Decision.Move(name, from, to, reason));
      }
      ideal.put(name, Split.millionths(sale.ideal[i]));
    }
    return new Decision(next, moves, ideal);
  }

  private static boolean covers(Split split, Allocation allocation) {
    return allocation.mode() == Mode.LENDING
        && allocation.shares().keySet().containsAll(split.names);
  }

  private boolean isLawful(Split split, Allocation allocation) {
    return covers(split, allocation)
        && allocation.shares().entrySet().stream()
            .allMatch(e -> isLawful(e.getKey(), e.getValue()));
  }

  private boolean isLawful(String name, Share share) {
    BackendRule rule = settings.rule(name);
    return share.pooled() == isPooled(name)
        && share.millionths() >= Split.millionths(rule.floor())
        && share.millionths() <= Split.millionths(rule.ceiling());
  }

  private static boolean isNear(Allocation one, Allocation other) {
    return one.shares().entrySet().stream()
        .allMatch(entry -> isNear(entry.getValue(), other.shares().get(entry.getKey())));
  }

  private static boolean isNear(Share one, @Nullable Share other) {
    return other != null
        && Math.abs(one.millionths() - other.millionths()) < LEAST_MOVE_MILLIONTHS
        && Math.abs(one.copyMillionths() - other.copyMillionths()) < LEAST_MOVE_MILLIONTHS;
  }

  private boolean isPooled(String name) {
    return settings.mayPool(name) && fleet.of(name).pool.isWorthAHop();
  }
}
