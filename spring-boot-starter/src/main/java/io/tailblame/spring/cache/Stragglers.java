package io.tailblame.spring.cache;

import io.tailblame.time.Tasks;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Follows the work that the database was still doing when a warning ran out. Any of it may be the
 * write that the warning was for, however long it takes, so entries are dropped as each piece ends.
 * Renewals go on meanwhile, so a backup or a long report costs only one drop.
 */
final class Stragglers {
  /** See {@link AppDatabase#workUnderWay}. */
  interface Census {
    Set<String> take() throws SQLException;
  }

  private final Queue<Runnable> asked = new ConcurrentLinkedQueue<>();

  /** The work that each drop still waits for. Only the thread that looks touches it. */
  private final Map<Runnable, Set<String>> followed = new HashMap<>();

  /** Has a drop run at the next look, and again as that look's work ends. Any thread may ask. */
  void follow(Runnable drop) {
    asked.add(drop);
  }

  /** If it returns, the drops have run for all followed work that ended before the call. */
  void look(Census census) throws SQLException {
    List<Runnable> fresh = List.copyOf(asked);
    if (fresh.isEmpty() && followed.isEmpty()) {
      return;
    }
    Set<String> underWay = census.take();
    for (Runnable drop : fresh) {
      asked.remove();
      followed.put(drop, new HashSet<>(underWay));
    }
    followed.forEach(
        (drop, work) -> {
          if (work.retainAll(underWay) || fresh.contains(drop)) {
            Tasks.runLogged(drop);
          }
        });
    followed.values().removeIf(Set::isEmpty);
  }
}
