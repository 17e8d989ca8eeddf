package io.tailblame.allocator.plan;

import io.tailblame.allocator.model.Profile;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Reach;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What an allocator chose in one step.
 *
 * @param allocation what servers should run next, which may be what they run already
 * @param moves the shares that changed, by name, and those that stay although they draw blame
 * @param idealMillionths where each share is heading, which is the advice to show when only
 *     observing. It is empty for a policy that does not look ahead.
 * @param forecasts by backend. It is empty for a policy that learns no miss curves.
 * @param grants for each backend with room to spare, the refetches a second that one server may
 *     make
 * @param reaches for each backend whose misses should not all travel as far as they can
 */
public record Decision(
    Allocation allocation,
    List<Move> moves,
    Map<String, Integer> idealMillionths,
    Map<String, FetchForecast> forecasts,
    Map<String, Float> grants,
    Map<String, Reach> reaches) {
  /** A change to one backend's share, with a sentence for the operator. */
  public record Move(String backend, int fromMillionths, int toMillionths, String reason) {}

  /**
   * What a backend would fetch with other space.
   *
   * @param cutAtTwiceTheSpace the part of its fetches that twice its space would save, or null if
   *     it is too early to tell
   * @param sharedRatio its fetches for each lookup under one shared cache, expiry and refreshes
   *     aside, or null if no server has measured that
   * @param profile what tells its fetches in a fleet of another size, or null if it is too early
   */
  public record FetchForecast(
      @Nullable Double cutAtTwiceTheSpace,
      @Nullable Double sharedRatio,
      @Nullable Profile profile) {}

  public Decision {
    moves = List.copyOf(moves);
    idealMillionths = Collections.unmodifiableMap(new TreeMap<>(idealMillionths));
    forecasts = Map.copyOf(forecasts);
    grants = Collections.unmodifiableMap(new TreeMap<>(grants));
    reaches = Collections.unmodifiableMap(new TreeMap<>(reaches));
  }

  /** Makes a decision about space alone. */
  public Decision(
      Allocation allocation,
      List<Move> moves,
      Map<String, Integer> idealMillionths,
      Map<String, FetchForecast> forecasts) {
    this(allocation, moves, idealMillionths, forecasts, Map.of(), Map.of());
  }

  public Decision(Allocation allocation, List<Move> moves, Map<String, Integer> idealMillionths) {
    this(allocation, moves, idealMillionths, Map.of());
  }

  Decision withReaches(Map<String, Reach> chosen) {
    return new Decision(allocation, moves, idealMillionths, forecasts, grants, chosen);
  }

  public static Decision keep(Allocation allocation) {
    return new Decision(allocation, List.of(), Map.of());
  }
}
