package io.tailblame.sources.postgres;

import static java.util.Objects.requireNonNull;

import io.tailblame.data.Value;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.source.Batch;
import io.tailblame.source.Fault;
import io.tailblame.source.Position;
import io.tailblame.sources.postgres.FetchStatement.Row;
import io.tailblame.sources.postgres.FetchStatement.Unanswered;
import io.tailblame.sources.support.FetchThreads;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Job.Item;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.FetchParts;
import io.tailblame.sources.support.sql.FetchParts.Wanted;
import io.tailblame.sources.support.sql.Heartbeat;
import io.tailblame.time.Clock;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection that fetches. For one thread at a time.
 *
 * <p>The feed may renew a value only if the server that it was read from had a reader of that feed
 * at the time, whose proof was made in the same session state.
 */
final class QueryLink implements FetchThreads.Link {
  private static final Logger LOG = LoggerFactory.getLogger(QueryLink.class);

  /** A feed that has just lost its slot may still move on a little. */
  private static final long WARN_AFTER_NANOS = TimeUnit.SECONDS.toNanos(3);

  // A migration may change the query's shape with no error. A key that does not fit is one sign.
  private static final long SHAPE_LASTS_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long DOUBTED_SHAPE_LASTS_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int WARM_UP_MILLIS = 2000;

  /** Opens one backend's links. Any thread may call it. */
  static final class Opener implements Callable<FetchThreads.Link> {
    private final Database database;
    private final Session session;
    private final String query;
    private final AppSettings appSettings = new AppSettings();
    private final Overlays overlays = new Overlays();
    private final EpochSums sums = new EpochSums();
    private final Allowance allowance;
    private final @Nullable Heartbeat heartbeat;
    private volatile boolean warned;

    Opener(Database database, Session session, String query, Allowance allowance) {
      this(database, session, query, allowance, null);
    }

    /** Takes the heartbeat that dates the values, if the database is a replica. */
    Opener(
        Database database,
        Session session,
        String query,
        Allowance allowance,
        @Nullable Heartbeat heartbeat) {
      this.heartbeat = heartbeat;
      this.database = database;
      this.session = session;
      this.query = query;
      this.allowance = allowance;
    }

    @Override
    public QueryLink call() throws SQLException, Refusal {
      try {
        return new QueryLink(this, new Transactions(database, session, appSettings, heartbeat));
      } catch (SQLException e) {
        throw Database.refusal(e);
      }
    }
  }

  private final Opener opener;
  private final Transactions transactions;

  private @Nullable FetchStatement statement;

  /** Where the feed was at the last fetch, if it did not vouch for that one. */
  private @Nullable Position unvouchedAt;

  private long warnAfterNanos;

  private QueryLink(Opener opener, Transactions transactions) throws SQLException, Refusal {
    this.opener = opener;
    this.transactions = transactions;
    try {
      statement = new FetchStatement(transactions, opener.query, () -> WARM_UP_MILLIS);
    } catch (SQLException | Refusal e) {
      if (!transactions.isOpen()) {
        throw e;
      }
      // Fetches will meet the same error, and report it. Another connection would do no better.
    }
  }

  @Override
  public void fetch(Job job) throws SQLException, Refusal {
    try {
      fetchInParts(job);
      // Asked ahead, while no lookup waits: at a distant server the round trips would miss a
      // deadline.
      statementSince(Clock.SYSTEM.nanos() - SHAPE_LASTS_NANOS / 2, () -> WARM_UP_MILLIS);
    } catch (SQLException e) {
      Fault fault = Database.isOverload(e) ? Fault.OVERLOAD : Fault.KEY;
      failUnanswered(job, new Refusal(fault, Refusal.reasonFor(Database.refusal(e))));
    } catch (Refusal e) {
      failUnanswered(job, e);
    }
  }

  private void failUnanswered(Job job, Refusal refusal) throws SQLException, Refusal {
    if (!transactions.isOpen()) {
      throw refusal;
    }
    job.failAll(refusal);
  }

  private void fetchInParts(Job job) throws SQLException, Refusal {
    long beganNanos = Clock.SYSTEM.nanos();
    transactions.requirePrimaryAsOf(job.freshNanos());
    for (Item item : job.items()) {
      Position feed = item.batch().notBefore();
      if (feed != null && Slot.issued(feed)) {
        transactions.follow(feed);
      }
      transactions.listOverlaysFor(item.batch().feedPosition());
    }
    KeyType keyType =
        statementSince(beganNanos - SHAPE_LASTS_NANOS, job::remainingMillis).shape().keyType();
    if (!job.items().stream().allMatch(item -> keyType.spells(item.key()))) {
      statementSince(beganNanos - DOUBTED_SHAPE_LASTS_NANOS, job::remainingMillis);
    }
    FetchParts.fetch(
        job,
        opener.allowance,
        new FetchParts.Reader() {
          @Override
          public int heapBytesPerByte() {
            return requireNonNull(statement).wireBytesPerByte();
          }

          @Override
          public List<List<Wanted>> read(List<Wanted> part, int maxValueBytes)
              throws SQLException, Refusal {
            FetchStatement current = requireNonNull(statement);
            try {
              return fetch(current, part, maxValueBytes, job);
            } catch (Unanswered e) {
              // This throws if the query itself is broken. If it is not, some row is at fault.
              boolean reshaped =
                  !statementSince(beganNanos, job::remainingMillis).shape().equals(current.shape());
              return reshaped ? List.of(part) : FetchParts.isolate(part, e.reason);
            }
          }
        });
  }

  /** Returns a statement for the shape that the query had at this time, or later. */
  private FetchStatement statementSince(long nanos, Transactions.TimeLimit limit)
      throws SQLException, Refusal {
    if (statement == null || statement.madeBefore(nanos)) {
      statement = null;
      statement = new FetchStatement(transactions, opener.query, limit);
    }
    return statement;
  }

  /** Runs one statement, and returns the keys for each further one that is needed. */
  private List<List<Wanted>> fetch(
      FetchStatement current, List<Wanted> part, int maxValueBytes, Job job)
      throws SQLException, Refusal, Unanswered {
    Map<Wanted, String> keys = spell(part, current.shape().keyType());
    if (keys.isEmpty()) {
      return List.of();
    }
    Set<String> distinct = new HashSet<>(keys.values());
    List<Wanted> left;
    try {
      var need = new KeptPlan.Need(job.oldestNanos(), part.get(0).item().batch().feedPosition());
      left = answer(keys, current.run(distinct, maxValueBytes, need, job::remainingMillis));
    } catch (Unanswered e) {
      if (e.badKeys.isEmpty()) {
        throw e;
      }
      left = failBad(keys, e.badKeys);
    }
    return left.isEmpty() ? List.of() : List.of(left);
  }

  /** Returns the other keys. */
  private static List<Wanted> failBad(Map<Wanted, String> keys, Map<String, String> reasons) {
    List<Wanted> good = new ArrayList<>();
    keys.forEach(
        (wanted, key) -> {
          String reason = reasons.get(key);
          if (reason == null) {
            good.add(wanted);
          } else {
            wanted.item().fail(reason);
          }
        });
    return good;
  }

  /** Returns the keys as text, and fails those that the type cannot spell. */
  private static Map<Wanted, String> spell(List<Wanted> part, KeyType type) {
    Map<Wanted, String> keys = new LinkedHashMap<>();
    for (Wanted each : part) {
      try {
        keys.put(each, type.text(each.item().key()));
      } catch (Refusal e) {
        each.item().fail(Refusal.reasonFor(e));
      }
    }
    return keys;
  }

  /** Returns the keys whose values did not fit. */
  private List<Wanted> answer(Map<Wanted, String> keys, FetchStatement.Result result) {
    List<Wanted> withheld = new ArrayList<>();
    for (Wanted each : failBad(keys, result.errors())) {
      Row row = result.rows().get(keys.get(each));
      boolean renewable = renewable(each.item().batch(), result.server());
      if (row == null) {
        each.item().answer(Value.NOT_FOUND, renewable, result.server().asOfNanos());
      } else if (row.value() != null) {
        each.item().answer(row.value(), renewable, result.server().asOfNanos());
      } else if (row.sizeBytes() > Value.MAX_BYTES) {
        each.item().fail(Job.TOO_LARGE);
      } else {
        withheld.add(new Wanted(each.item(), row.sizeBytes()));
      }
    }
    return withheld;
  }

  private boolean renewable(Batch batch, Transactions.Server server) {
    Position feed = batch.feedPosition();
    if (feed == null
        || (hasSameView(batch.notBefore(), server)
            && opener.overlays.wereSeenAt(feed, server.overlays()))) {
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
          "Values from {} last under 2 s, since its feed follows another server, a watched"
              + " table is hidden on the search path, or the feed sees other settings or another"
              + " catalog than this: {}",
          opener.database,
          server.view());
    }
    unvouchedAt = feed;
    return false;
  }

  private boolean hasSameView(@Nullable Position ownFeed, Transactions.Server server) {
    return ownFeed == null
        || (Slot.issued(ownFeed)
            ? server.isFollowedAt(ownFeed)
            : opener.sums.agree(ownFeed, server));
  }

  /** A new connection would do better only if this is left behind, which the looks show. */
  @Override
  public boolean straysFrom(@Nullable Position feed) {
    return false;
  }

  @Override
  public boolean isLeftBehind() {
    return transactions.isLeftBehind();
  }

  @Override
  public boolean alive() {
    return transactions.alive();
  }

  @Override
  public void close() {
    transactions.close();
  }
}
