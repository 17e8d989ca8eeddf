package io.tailblame.sources.mysql;

import com.github.shyiko.mysql.binlog.GtidSet;
import com.github.shyiko.mysql.binlog.event.MySqlGtid;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * MySQL lists the ids of what has committed, which need not be in the log's order. For one thread.
 */
final class MysqlMark implements CommitMark {
  /** Numbers that a thread has logged and not committed, such as {@code 17#42}. */
  private static final Pattern OWNED = Pattern.compile("\\d+#\\d+");

  private final Connection connection;

  /** What had committed when the round began. */
  private String due = "";

  /** That and whatever else the round has admitted. */
  private GtidSet covered = new GtidSet("");

  /** What is known not to lie further on in the log. */
  private GtidSet passed = new GtidSet("");

  /** Until then, {@link #passed} lacks what was logged before the stream's start. */
  private boolean hasReached;

  MysqlMark(Connection connection) {
    this.connection = connection;
  }

  @Override
  public long start() throws SQLException, Refusal, InterruptedException {
    long end = BinlogSettings.logEnd(connection);
    List<String> committing = owned();
    CommitMark.await(() -> Collections.disjoint(committing, owned()));
    return end;
  }

  @Override
  public Places read() throws SQLException, Refusal {
    due = executed();
    covered = new GtidSet(due);
    long end = BinlogSettings.logEnd(connection);
    return new Places(end, end);
  }

  @Override
  public boolean admits(@Nullable MySqlGtid transaction)
      throws SQLException, Refusal, InterruptedException {
    if (transaction == null) {
      throw new Refusal("a transaction was logged with no GTID; set gtid_mode = ON");
    }
    if (!has(covered, transaction)) {
      if (new GtidSet(due).isContainedWithin(passed)) {
        return false;
      }
      CommitMark.await(() -> has(new GtidSet(executed()), transaction));
      covered.addGtid(transaction);
    }
    passed.addGtid(transaction);
    return true;
  }

  @Override
  public boolean reached() {
    boolean allWereLogged = !hasReached || new GtidSet(due).isContainedWithin(passed);
    hasReached = true;
    passed = covered;
    return allWereLogged;
  }

  private static boolean has(GtidSet set, MySqlGtid gtid) {
    GtidSet.UUIDSet ofServer = set.getUUIDSet(gtid.getServerId().toString(), gtid.getTag());
    long number = gtid.getTransactionId();
    return ofServer != null
        && ofServer.getIntervals().stream()
            .anyMatch(range -> range.getStart() <= number && number <= range.getEnd());
  }

  private String executed() throws SQLException {
    return Jdbc.ask(connection, "SELECT @@global.gtid_executed");
  }

  private List<String> owned() throws SQLException {
    String owners = Jdbc.ask(connection, "SELECT @@global.gtid_owned");
    return OWNED.matcher(owners).results().map(MatchResult::group).toList();
  }
}
