package io.tailblame.allocator.plan;

import io.tailblame.policy.Allocation;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What an allocator chose in one step.
 *
 * @param allocation what servers should run next, which may be what they run already
 * @param moves the shares that changed, by name, and those that stay although they draw blame
 * @param idealMillionths where each share is heading, which is the advice to show when only
 *     observing. It is empty for a policy that does not look ahead.
 * @param cutAtTwiceTheSpace the part of each backend's fetches that twice its space would save. It
 *     is empty for a policy that learns no miss curves.
 * @param grants for each backend with room to spare, the refetches a second that one server may
 *     make
 */
public record Decision(
    Allocation allocation,
    List<Move> moves,
    Map<String, Integer> idealMillionths,
    Map<String, Double> cutAtTwiceTheSpace,
    Map<String, Float> grants) {
  /** A change to one backend's share, with a sentence for the operator. */
  public record Move(String backend, int fromMillionths, int toMillionths, String reason) {}

  public Decision {
    moves = List.copyOf(moves);
    idealMillionths = Collections.unmodifiableMap(new TreeMap<>(idealMillionths));
    cutAtTwiceTheSpace = Map.copyOf(cutAtTwiceTheSpace);
    grants = Collections.unmodifiableMap(new TreeMap<>(grants));
  }

  /** Makes a decision about space alone. */
  public Decision(
      Allocation allocation,
      List<Move> moves,
      Map<String, Integer> idealMillionths,
      Map<String, Double> cutAtTwiceTheSpace) {
    this(allocation, moves, idealMillionths, cutAtTwiceTheSpace, Map.of());
  }

  public Decision(Allocation allocation, List<Move> moves, Map<String, Integer> idealMillionths) {
    this(allocation, moves, idealMillionths, Map.of());
  }

  public static Decision keep(Allocation allocation) {
    return new Decision(allocation, List.of(), Map.of());
  }
}
