package io.tailblame.sources.postgres;

import io.tailblame.data.Value;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.source.Position;
import io.tailblame.sources.postgres.FetchStatement.Row;
import io.tailblame.sources.support.FetchThreads;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Job.Item;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection that fetches. For one thread at a time.
 *
 * <p>The driver holds a whole result, so room for it is taken from the allowance beforehand, and
 * the server withholds any value over an equal part of that room. Those come back as sizes, and go
 * in further statements with room enough.
 *
 * <p>The feed may renew a value only if the server that it was read from had a reader of that feed
 * at the time, whose proof was made in the same session state.
 */
final class QueryLink implements FetchThreads.Link {
  private static final Logger LOG = LoggerFactory.getLogger(QueryLink.class);

  /** A feed that has just lost its slot may still move on a little. */
  private static final long WARN_AFTER_NANOS = TimeUnit.SECONDS.toNanos(3);

  // The room for a statement whose values are of unknown size.
  private static final long GUESS_BYTES_A_KEY = 256 << 10;
  private static final long LEAST_GUESS_BYTES = 1 << 20;
  private static final long MOST_GUESS_BYTES = 4 << 20;

  private static final long MAX_ROOM_BYTES = 2L * Value.MAX_BYTES;

  /** A key, and its value's size if an earlier statement has told that, or else -1. */
  private record Wanted(String key, Item item, int sizeBytes) {}

  /** Opens one backend's links. Any thread may call it. */
  static final class Opener implements Callable<FetchThreads.Link> {
    private final Database database;
    private final Session session;
    private final String query;
    private final Allowance allowance;
    private volatile boolean warned;

    Opener(Database database, Session session, String query, Allowance allowance) {
      this.database = database;
      this.session = session;
      this.query = query;
      this.allowance = allowance;
    }

    @Override
    public QueryLink call() throws SQLException, Refusal {
      Connection connection = null;
      try {
        connection = database.connect();
        QueryLink link = new QueryLink(this, connection);
        connection = null;
        return link;
      } catch (SQLException e) {
        throw Database.refusal(e);
      } finally {
        Database.closeQuietly(connection);
      }
    }
  }

  private final Opener opener;
  private final Allowance allowance;
  private final Connection connection;
  private final FetchStatement statement;

  private boolean used;
  private @Nullable Position firstPosition;

  /** Where the feed was at the last fetch, if it did not vouch for that one. */
  private @Nullable Position unvouchedAt;

  private long warnAfterNanos;

  private QueryLink(Opener opener, Connection connection) throws SQLException, Refusal {
    this.opener = opener;
    this.allowance = opener.allowance;
    this.connection = connection;
    statement = new FetchStatement(connection, opener.session, opener.query);
  }

  @Override
  public void fetch(Job job) throws SQLException, Refusal {
    List<Wanted> wanted = new ArrayList<>();
    for (Item item : job.items()) {
      try {
        wanted.add(new Wanted(statement.keyType().text(item.key()), item, -1));
      } catch (Refusal e) {
        item.fail(Refusal.reasonFor(e));
      }
    }
    Deque<List<Wanted>> parts = new ArrayDeque<>(wanted.isEmpty() ? List.of() : List.of(wanted));
    for (List<Wanted> part = parts.poll(); part != null; part = parts.poll()) {
      long roomBytes = takeRoom(part);
      try {
        parts.addAll(
            roomBytes == 0 ? isolate(part, Allowance.NO_ROOM) : fetch(job, part, roomBytes));
      } finally {
        allowance.giveBack(roomBytes);
      }
    }
  }

  /** Returns the bytes taken, or 0 if there is no room for these values together. */
  private long takeRoom(List<Wanted> wanted) {
    if (wanted.get(0).sizeBytes() < 0) {
      long guessBytes =
          Math.max(
              LEAST_GUESS_BYTES, Math.min(MOST_GUESS_BYTES, wanted.size() * GUESS_BYTES_A_KEY));
      return allowance.tryTake(guessBytes) ? guessBytes : Allowance.SMALL_BYTES;
    }
    long largestBytes = wanted.stream().mapToLong(Wanted::sizeBytes).max().orElseThrow();
    // The extra eighth lets a value that keeps growing fit.
    long valueBytes = Math.min(Value.MAX_BYTES, largestBytes + largestBytes / 8);
    long roomBytes = wanted.size() * valueBytes * statement.wireBytesPerByte();
    return roomBytes <= MAX_ROOM_BYTES && allowance.tryTake(roomBytes) ? roomBytes : 0;
  }

  /** Runs one statement, and returns the keys for each further one that is needed. */
  private List<List<Wanted>> fetch(Job job, List<Wanted> wanted, long roomBytes)
      throws SQLException, Refusal {
    Set<String> keys = new HashSet<>();
    Set<Long> epochs = new HashSet<>();
    for (Wanted each : wanted) {
      keys.add(each.key());
      Position feed = each.item().batch().notBefore();
      if (feed != null) {
        epochs.add(feed.epoch());
      }
    }
    FetchStatement.Result result;
    try {
      long valueBytes = roomBytes / keys.size() / statement.wireBytesPerByte();
      result =
          statement.run(
              keys, epochs, (int) Math.min(Value.MAX_BYTES, valueBytes), job.remainingMillis());
    } catch (SQLException e) {
      String reason = Refusal.reasonFor(Database.refusal(e));
      String state = String.valueOf(e.getSQLState());
      if (state.matches("(21|22|P0).*")) { // Errors in one row's data, or raised over it.
        return isolate(wanted, reason);
      }
      if (state.equals("57014")) { // Timed out, with no harm to the connection.
        wanted.forEach(each -> each.item().fail(reason));
        return List.of();
      }
      throw new Refusal(reason);
    }
    Map<String, Row> byKey = new HashMap<>();
    for (Row row : result.rows()) {
      if (!row.matchesKey()) {
        return isolate(wanted, "the query returned another key, or another spelling of this one");
      }
      if (byKey.put(row.key(), row) != null) {
        return isolate(wanted, "the query returned several rows for this key");
      }
    }
    List<Wanted> withheld = answer(wanted, byKey, result.server());
    return withheld.isEmpty() ? List.of() : List.of(withheld);
  }

  /** Returns the keys whose values did not fit. */
  private List<Wanted> answer(
      List<Wanted> wanted, Map<String, Row> rows, Transactions.Server server) {
    List<Wanted> withheld = new ArrayList<>();
    for (Wanted each : wanted) {
      Row row = rows.get(each.key());
      boolean renewable = renewable(each.item().batch().notBefore(), server);
      if (row == null) {
        each.item().answer(Value.NOT_FOUND, renewable);
      } else if (row.value() != null) {
        each.item().answer(row.value(), renewable);
      } else if (row.sizeBytes() > Value.MAX_BYTES) {
        each.item().fail(Job.TOO_LARGE);
      } else {
        withheld.add(new Wanted(each.key(), each.item(), row.sizeBytes()));
      }
    }
    return withheld;
  }

  /** Halves a batch that has definitely failed, until only the keys at fault do. */
  private static List<List<Wanted>> isolate(List<Wanted> wanted, String reason) {
    if (wanted.size() == 1) {
      wanted.get(0).item().fail(reason);
      return List.of();
    }
    int half = wanted.size() / 2;
    return List.of(wanted.subList(0, half), wanted.subList(half, wanted.size()));
  }

  private boolean renewable(@Nullable Position feed, Transactions.Server server) {
    firstPosition = used ? firstPosition : feed;
    used = true;
    if (feed == null || !Slot.issued(feed) || server.isFollowedAt(feed)) {
      unvouchedAt = null;
      opener.warned = false;
      return true;
    }
    if (unvouchedAt == null) {
      warnAfterNanos = Clock.SYSTEM.nanos() + WARN_AFTER_NANOS;
    } else if (!unvouchedAt.equals(feed)
        && Clock.SYSTEM.nanos() > warnAfterNanos
        && !opener.warned) {
      opener.warned = true;
      LOG.warn(
          "Values from {} last under 2 s, since its feed follows another server, or has other"
              + " settings than these: {}",
          opener.database,
          server.state());
    }
    unvouchedAt = feed;
    return false;
  }

  /** A feed that stands still is down, and then a new connection would do no better. */
  @Override
  public boolean straysFrom(@Nullable Position feed) {
    return statement.hasOldDefaults()
        || (unvouchedAt != null && !Objects.equals(feed, firstPosition));
  }

  @Override
  public boolean alive() {
    try {
      return connection.isValid(1);
    } catch (SQLException e) {
      return false;
    }
  }

  @Override
  public void close() {
    Database.closeQuietly(connection);
  }
}
