package io.tailblame.spring.cache;

import io.tailblame.data.Key;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.NonBlocking;
import io.tailblame.source.Position;
import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One cache's view of the change table: its own evictions, and the writes to its tables. */
record CacheFeed(ChangeFeed table, String cache, Holds holds, UnsentFlag flag)
    implements ChangeFeed, NonBlocking {
  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    long askedNanos = Clock.SYSTEM.nanos();
    return ChangeFeed.askThen(
        table,
        since,
        changes -> flag.limit(holds.limit(changes.withKeys(own(changes.keys())), askedNanos)));
  }

  private List<Key> own(List<Key> rows) {
    String prefix = Eviction.prefixOf(cache);
    List<Key> changes = new ArrayList<>();
    for (Key key : rows) {
      String row = key.toString();
      if (row.startsWith(prefix)) {
        String change = row.substring(prefix.length());
        if (Holds.isOwn(change)) {
          holds.note(change);
        } else {
          changes.add(Key.of(change));
        }
      } else if (row.startsWith("{")) {
        changes.add(
            row.equals(CacheKey.EVERY_KEY) ? key : Key.of(CacheKey.groupOf(row.substring(1))));
      }
    }
    return changes;
  }
}
