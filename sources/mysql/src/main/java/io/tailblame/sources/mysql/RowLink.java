package io.tailblame.sources.mysql;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.source.Position;
import io.tailblame.sources.support.FetchThreads;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.FetchParts;
import io.tailblame.sources.support.sql.FetchParts.Wanted;
import io.tailblame.sources.support.sql.Heartbeat;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A connection that fetches. For one thread at a time.
 *
 * <p>MySQL finds the row {@code sku17} for the key {@code SKU17}, and the row {@code 7} for {@code
 * 07}. A feed names only the row's own spelling, so a lookup that spells it otherwise fails.
 */
final class RowLink implements FetchThreads.Link {
  /** The server's own timeout usually comes first, which keeps the connection. */
  private static final int GRACE_MILLIS = 100;

  /** The column's character set or type cannot hold one of the keys. */
  private static final Set<Integer> UNFIT_KEY = Set.of(1267, 1270, 1271, 1300, 1525, 3854, 3988);

  /** No collation or type takes one of these for another. */
  private static final Pattern PLAIN_NUMBER = Pattern.compile("0|[1-9][0-9]*");

  private final Connection connection;
  private final MysqlPrimary.@Nullable Reached primary;
  private final Replication.@Nullable Filters filters;
  private final RowQuery query;
  private final Allowance allowance;

  /** A replica may have changed since it was checked, and only a new connection checks it again. */
  private boolean lostHeartbeat;

  RowLink(MysqlPrimary.Reached primary, RowQuery query, Allowance allowance) {
    this(primary.connection, primary, query, allowance);
  }

  /** Takes no primary if the connection is to a replica. */
  RowLink(
      Connection connection,
      MysqlPrimary.@Nullable Reached primary,
      RowQuery query,
      Allowance allowance) {
    this.connection = connection;
    this.primary = primary;
    this.filters = primary == null ? new Replication.Filters(connection) : null;
    this.query = query;
    this.allowance = allowance;
  }

  @Override
  public void fetch(Job job) throws SQLException, Refusal, InterruptedException, Job.Unfinished {
    try {
      if (primary != null && primary.checkMoved(job.freshNanos())) {
        throw new Job.Unfinished(job, job.items());
      }
      FetchParts.fetch(
          job,
          allowance,
          new FetchParts.Reader() {
            @Override
            public int heapBytesPerByte() {
              return 2; // The driver's copy, and the value.
            }

            @Override
            public List<List<Wanted>> read(List<Wanted> part, int maxValueBytes)
                throws SQLException, Refusal {
              return fetch(part, maxValueBytes, job.remainingMillis());
            }
          });
    } catch (Refusal e) {
      if (connection.isClosed()) {
        throw e;
      }
      job.failAll(e); // Throwing it would close a connection that may be irreplaceable.
    }
  }

  private List<List<Wanted>> fetch(List<Wanted> part, int maxValueBytes, int millis)
      throws SQLException, Refusal {
    if (part.size() > 1 && query.takesOneKey()) {
      return part.stream().map(List::of).toList();
    }
    Set<Key> keys = new HashSet<>();
    part.forEach(wanted -> keys.add(wanted.item().key()));
    connection.setNetworkTimeout(Runnable::run, millis + GRACE_MILLIS);
    RowQuery.Rows rows;
    try {
      rows = query.run(connection, keys, maxValueBytes, millis - millis / 10);
    } catch (SQLException e) {
      if (UNFIT_KEY.contains(e.getErrorCode())) {
        return FetchParts.isolate(part, "the key's column cannot hold this key");
      }
      throw MysqlLogin.refusal(e);
    }
    if (rows == null) {
      return List.of(part);
    }
    if (filters != null) {
      lostHeartbeat = rows.asOfNanos() == Heartbeat.NEVER;
      filters.requireNoneBefore(rows.asOfNanos());
    }
    Map<Key, RowQuery.Row> byKey = new HashMap<>();
    rows.found().forEach(row -> byKey.put(row.key(), row));
    if (rows.found().size() > Math.min(byKey.size(), keys.size())) {
      return FetchParts.isolate(part, "the table has several rows for this key");
    }
    return answer(part, byKey, keys.containsAll(byKey.keySet()), rows.asOfNanos());
  }

  /** Returns the keys for each further statement that is needed. */
  private static List<List<Wanted>> answer(
      List<Wanted> part, Map<Key, RowQuery.Row> rows, boolean allAsked, long asOfNanos) {
    List<Wanted> withheld = new ArrayList<>();
    List<Wanted> missing = new ArrayList<>();
    for (Wanted each : part) {
      RowQuery.Row row = rows.get(each.item().key());
      if (row == null) {
        missing.add(each);
      } else if (row.value() != null) {
        each.item().answer(row.value(), true, asOfNanos);
      } else if (row.sizeBytes() > Value.MAX_BYTES) {
        each.item().fail(Job.TOO_LARGE);
      } else {
        withheld.add(new Wanted(each.item(), (int) row.sizeBytes()));
      }
    }
    List<List<Wanted>> further =
        new ArrayList<>(withheld.isEmpty() ? List.of() : List.of(withheld));
    if (missing.isEmpty() || rows.isEmpty() || (allAsked && arePlainNumbers(part))) {
      missing.forEach(each -> each.item().answer(Value.NOT_FOUND, true, asOfNanos));
    } else if (missing.size() < part.size()) {
      further.add(missing); // One of them may be another spelling of a key that was found.
    } else {
      further.addAll(FetchParts.isolate(missing, "the table spells this key in another way"));
    }
    return further;
  }

  private static boolean arePlainNumbers(List<Wanted> part) {
    return part.stream()
        .allMatch(each -> PLAIN_NUMBER.matcher(each.item().key().toString()).matches());
  }

  @Override
  public boolean straysFrom(@Nullable Position feed) {
    return false;
  }

  @Override
  public boolean isLeftBehind() {
    return primary == null ? lostHeartbeat : primary.isLeftBehind();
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
    Jdbc.closeQuietly(connection);
  }
}
