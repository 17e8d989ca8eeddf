package io.tailblame.allocator.plan;

import io.tailblame.allocator.observe.Observation;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Share;
import io.tailblame.policy.Terms;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;

/** The backends of one step, in a fixed order, and arithmetic on their parts of the cache. */
public final class Split {
  /** The part of each share that is for copies, when nothing better is known. */
  private static final double USUAL_COPIES = 0.1;

  private final List<String> names;
  private final AllocatorSettings settings;

  /** Covers the backends that are configured or reported, or the current ones if none is heard. */
  public Split(AllocatorSettings settings, Observation observation, Allocation current) {
    var all = new TreeSet<>(settings.rules().keySet());
    all.addAll(observation.backends().keySet());
    if (observation.serversHeard() == 0) {
      all.addAll(current.shares().keySet());
    }
    this.names = List.copyOf(all);
    this.settings = settings;
  }

  public List<String> names() {
    return names;
  }

  public int size() {
    return names.size();
  }

  BackendRule rule(int backend) {
    return settings.rule(names.get(backend));
  }

  /** Returns the configured static shares, with equal parts of the rest for those with none. */
  public double[] configured() {
    double[] parts =
        names.stream().mapToDouble(name -> settings.rule(name).staticShare()).toArray();
    double left = Math.max(0, 1 - Arrays.stream(parts).sum());
    long others = Arrays.stream(parts).filter(part -> part == 0).count();
    Arrays.setAll(parts, i -> parts[i] == 0 ? left / others : parts[i]);
    return parts;
  }

  public double[] parts(Allocation allocation) {
    return names.stream().mapToDouble(n -> part(millionths(allocation, n))).toArray();
  }

  /**
   * Returns the parts, all scaled by one factor and then held to their floors and ceilings, so that
   * they add up to {@code total} or as near as the limits allow.
   */
  public double[] fit(double[] parts, double total) {
    double low = 0;
    double high = Share.WHOLE;
    for (int i = 0; i < 64; i++) {
      double middle = (low + high) / 2;
      if (Arrays.stream(limited(parts, middle)).sum() > total) {
        high = middle;
      } else {
        low = middle;
      }
    }
    return limited(parts, low);
  }

  /** Returns hard limits, as the baselines keep. */
  public Allocation hard(double[] parts) {
    double[] fitted = fit(parts, Math.min(1, Arrays.stream(parts).sum()));
    return fixed(Allocation.Mode.HARD, fitted);
  }

  /** Returns an allocation that guarantees each part, and the usual part of that for copies. */
  Allocation fixed(Allocation.Mode mode, double[] parts) {
    return allocation(
        mode,
        i -> {
          boolean pooled = settings.mayPool(names.get(i));
          int all = millionths(parts[i]);
          var terms = Terms.guaranteeing(all, Math.max(all, millionths(rule(i).ceiling())));
          return new Share(
              all, pooled ? millionths(parts[i] * USUAL_COPIES) : 0, pooled, false, terms);
        });
  }

  Allocation allocation(Allocation.Mode mode, IntFunction<Share> share) {
    Map<String, Share> shares = new TreeMap<>();
    for (int i = 0; i < size(); i++) {
      shares.put(names.get(i), share.apply(i));
    }
    return new Allocation(mode, shares);
  }

  public List<Decision.Move> moves(Allocation from, Allocation to, IntFunction<String> reason) {
    List<Decision.Move> moves = new ArrayList<>();
    for (int i = 0; i < size(); i++) {
      String name = names.get(i);
      int before = millionths(from, name);
      int after = millionths(to, name);
      if (before != after) {
        moves.add(new Decision.Move(name, before, after, reason.apply(i)));
      }
    }
    return moves;
  }

  /**
   * Rounds down, but not for a floating-point error, so that parts that fit give shares that do.
   */
  static int millionths(double part) {
    return (int) (part * Share.WHOLE + 1e-4);
  }

  static double part(int millionths) {
    return millionths / (double) Share.WHOLE;
  }

  public static int millionths(Allocation allocation, String name) {
    Share share = allocation.shares().get(name);
    return share == null ? 0 : share.millionths();
  }

  private double[] limited(double[] parts, double factor) {
    double[] limited = new double[parts.length];
    Arrays.setAll(
        limited, i -> Math.max(rule(i).floor(), Math.min(rule(i).ceiling(), factor * parts[i])));
    return limited;
  }
}
