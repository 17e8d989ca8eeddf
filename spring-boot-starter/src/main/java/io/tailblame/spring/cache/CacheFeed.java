package io.tailblame.spring.cache;

import io.tailblame.data.Key;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.ForwardingFeed;
import io.tailblame.source.NonBlocking;
import io.tailblame.source.Position;
import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One cache's view of the change table: its own evictions, and the writes to its tables. */
record CacheFeed(
    ChangeFeed inner, String cache, Holds holds, UnsentFlag flag, Puts puts, KeySpelling spelling)
    implements ForwardingFeed, NonBlocking {
  @Override
  public ChangeFeed rewrap(ChangeFeed other) {
    return new CacheFeed(other, cache, holds, flag, puts, spelling);
  }

  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    long askedNanos = Clock.SYSTEM.nanos();
    return ChangeFeed.askThen(
        inner,
        since,
        changes -> flag.limit(holds.limit(changes.withKeys(own(changes.keys())), askedNanos)));
  }

  private List<Key> own(List<Key> rows) {
    String prefix = Eviction.prefixOf(cache);
    List<Key> changes = new ArrayList<>();
    for (Key key : rows) {
      SignedRow signed = SignedRow.parse(key.toString());
      String row = signed == null ? key.toString() : signed.row();
      if (row.startsWith(prefix)) {
        String change = row.substring(prefix.length());
        if (Holds.isOwn(change)) {
          holds.note(change);
        } else if (signed == null || !puts.hasActedOn(signed)) {
          changes.add(Key.of(spelling.mayDiffer() ? CacheKey.EVERY_KEY : change));
        }
      } else if (row.equals(CacheKey.EVERY_KEY)) {
        changes.add(key);
      } else if (signed == null && row.startsWith("{")) {
        changes.add(Key.of(CacheKey.groupOf(row.substring(1))));
        if (row.endsWith(" }*")) { // MySQL also finds that row for its id with no spaces after it.
          changes.add(Key.of(CacheKey.groupOf(row.substring(1, row.length() - 2).stripTrailing())));
        }
      }
    }
    return changes;
  }
}
