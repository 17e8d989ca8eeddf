package io.tailblame.internal.memory;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * The latest values that one log's changes carried, by a number of the log's choosing. All of a
 * process's logs share 32 MB for them. For one thread at a time.
 *
 * @param <V> a value with its key
 */
public final class RecentValues<V> {
  private static final LogWindow WINDOW = new LogWindow(32 << 20);

  /** Values whose memory several logs may share. */
  public interface SharedList {
    /**
     * Returns how many of its bytes no log has yet been charged for, and counts them as charged.
     */
    long charge();
  }

  private record Stamped<V>(List<V> values, long stamp) {}

  private final ToIntFunction<V> weight;

  /** Oldest first. */
  private final Map<Long, Stamped<V>> held = new LinkedHashMap<>();

  public RecentValues(ToIntFunction<V> weight) {
    this.weight = weight;
  }

  public void put(long number, List<V> values) {
    if (!values.isEmpty()) {
      long bytes =
          values instanceof SharedList shared
              ? shared.charge()
              : values.stream().mapToLong(weight::applyAsInt).sum();
      held.put(number, new Stamped<>(values, WINDOW.add(bytes)));
      trim();
    }
  }

  /** Returns the values under a number, or none if they have been pushed out. */
  public List<V> get(long number) {
    Stamped<V> found = held.get(number);
    return found == null ? List.of() : found.values();
  }

  /** Lets go of what later values, in any log, have pushed out. */
  public void trim() {
    for (Iterator<Stamped<V>> oldestFirst = held.values().iterator();
        oldestFirst.hasNext() && WINDOW.hasPassed(oldestFirst.next().stamp()); ) {
      oldestFirst.remove();
    }
  }

  public boolean isEmpty() {
    return held.isEmpty();
  }

  public void clear() {
    held.clear();
  }
}
