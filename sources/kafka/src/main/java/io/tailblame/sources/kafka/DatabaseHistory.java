package io.tailblame.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;

import io.tailblame.data.Key;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.ChangeTable;
import io.tailblame.sources.support.sql.DatabaseIdentity;
import io.tailblame.sources.support.sql.HistoryToken;
import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * The history that a feed's databases were in as one reading began. The reading ends with that
 * history, and its positions name it, so a kept cache or another relay cannot go on across a
 * restore. Any thread may call it.
 */
final class DatabaseHistory {
  /** The header in which a record holds its write's {@link HistoryToken}. */
  static final String HEADER = "tailblame-history";

  /** Is for a feed whose restores are announced. */
  static final DatabaseHistory UNWATCHED = new DatabaseHistory(Map.of(), Map.of(), Probes.NEVER);

  private final Map<WatchedDatabase, DatabaseIdentity> identities;

  /** For each server, the token that a write's must follow. It is empty while that is unknown. */
  private volatile Map<String, HistoryToken> starts;

  private long excludedNanos;

  /** This may be a new primary, and until then the service may still read the old primary. */
  private final long settledNanos;

  private DatabaseHistory(
      Map<WatchedDatabase, DatabaseIdentity> identities,
      Map<String, HistoryToken> starts,
      long settledNanos) {
    this.identities = identities;
    this.starts = starts;
    this.settledNanos = settledNanos;
  }

  static DatabaseHistory of(List<WatchedDatabase> databases, Clock clock) throws Refusal {
    Map<WatchedDatabase, DatabaseIdentity> identities = new HashMap<>();
    List<WatchedDatabase.Look> looks = new ArrayList<>();
    for (WatchedDatabase database : databases) {
      WatchedDatabase.Look look = database.look();
      identities.put(database, look.identity());
      looks.add(look);
    }
    return databases.isEmpty()
        ? UNWATCHED
        : new DatabaseHistory(
            identities, latestTokens(looks), clock.nanos() + ChangeTable.SETTLING.toNanos());
  }

  private static Map<String, HistoryToken> latestTokens(List<WatchedDatabase.Look> looks) {
    return looks.stream()
        .map(WatchedDatabase.Look::token)
        .collect(
            toMap(
                HistoryToken::server,
                token -> token,
                (one, other) -> one.follows(other) ? one : other));
  }

  /** Stops {@linkplain #includes including} writes, up to the next look at the databases. */
  synchronized void excludeWritesSoFar() {
    starts = Map.of();
    excludedNanos = Clock.SYSTEM.nanos();
  }

  private synchronized void includeWritesAfter(List<WatchedDatabase.Look> looks) {
    if (starts.isEmpty() && looks.stream().allMatch(look -> look.beganNanos() > excludedNanos)) {
      starts = latestTokens(looks);
    }
  }

  /**
   * Returns whether a record shows that its write committed in this history. Any other write may
   * have been undone, and would then have a higher version than the row that the database holds.
   */
  boolean includes(ConsumerRecord<byte[], byte[]> event) {
    byte[] text = EventFormat.header(event, HEADER);
    HistoryToken token = text == null ? null : HistoryToken.parse(new String(text, UTF_8));
    if (token == null) {
      return false;
    }
    HistoryToken start = starts.get(token.server());
    return start != null && token.follows(start);
  }

  long epoch() {
    return identities.values().stream().mapToLong(each -> Key.of(each.history()).hash()).sum();
  }

  /** Returns a prober whose probes vouch only for instants at which this history still held. */
  TopicReader.Prober guard(TopicReader.Prober prober) {
    return nanos -> {
      long checkedNanos = nanos;
      List<WatchedDatabase.Look> looks = new ArrayList<>();
      for (var known : identities.entrySet()) {
        WatchedDatabase.Look look = known.getKey().look();
        if (!look.identity().equals(known.getValue())) {
          throw new LostChanges(
              known.getKey()
                  + " has restarted, reloaded, failed over or been restored, a function of it has changed, or a table of it was made, altered, dropped or rewritten. If the service does not read that table, list those that it reads in the database's tables. On MySQL and MariaDB, any TRUNCATE, ALTER TABLE or RENAME TABLE on the server counts, whatever you list");
        }
        checkedNanos = Math.min(checkedNanos, look.beganNanos());
        looks.add(look);
      }
      includeWritesAfter(looks);
      if (checkedNanos >= settledNanos) {
        prober.send(checkedNanos);
      }
    };
  }

  /** Returns whether an echo is from a publisher that drained the outbox of a current primary. */
  boolean accepts(ConsumerRecord<byte[], byte[]> echo) {
    byte[] server = EventFormat.header(echo, Probes.DATABASE_HEADER);
    return identities.isEmpty()
        || identities.values().stream()
            .anyMatch(each -> Arrays.equals(server, each.server().getBytes(UTF_8)));
  }
}
