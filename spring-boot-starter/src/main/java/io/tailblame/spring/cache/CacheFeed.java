package io.tailblame.spring.cache;

import io.tailblame.data.Key;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.NonBlocking;
import io.tailblame.source.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One cache's view of the change table: its own evictions, and the writes to its tables. */
record CacheFeed(ChangeFeed table, String cache, Parts parts) implements ChangeFeed, NonBlocking {
  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    return ChangeFeed.askThen(table, since, changes -> changes.withKeys(own(changes.keys())));
  }

  private List<Key> own(List<Key> rows) {
    String prefix = Eviction.prefixOf(cache);
    List<Key> changes = new ArrayList<>();
    for (Key key : rows) {
      String row = key.toString();
      if (row.startsWith(prefix)) {
        changes.add(Key.of(parts.widen(row.substring(prefix.length()))));
      } else if (row.startsWith("{")) {
        changes.add(
            row.equals(CacheKey.EVERY_KEY) ? key : Key.of(CacheKey.groupOf(row.substring(1))));
      }
    }
    return changes;
  }
}
