package io.tailblame.sources.mysql;

import com.github.shyiko.mysql.binlog.event.MySqlGtid;
import io.tailblame.sources.support.Refusal;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Says how much of the binary log queries can see. For one thread.
 *
 * <p>The log has a transaction before it commits: a moment before, or seconds before while a
 * semi-synchronous primary waits for a replica. If its keys were named then, a server would fetch
 * the old value again, and nothing would name that key a second time. So a round reads the mark,
 * and publishes just the transactions that the mark covers. Those include every write that was
 * acknowledged before the round began.
 */
interface CommitMark {
  static CommitMark of(Connection connection) throws SQLException {
    return MysqlPrimary.isMariaDb(connection)
        ? new MariaDbMark(connection)
        : new MysqlMark(connection);
  }

  /** Returns a recent place in the log before which everything has committed. */
  long start() throws SQLException, Refusal, InterruptedException;

  /**
   * Two places in the log.
   *
   * @param covered nothing that the mark covers is after it
   * @param logEnd where the log ended once the mark had been read
   */
  record Places(long covered, long logEnd) {}

  /** Reads the mark. Throws unless the server is still logging. */
  Places read() throws SQLException, Refusal, InterruptedException;

  /** Returns whether the next transaction has committed, or false if the round ends before it. */
  default boolean admits(@Nullable MySqlGtid transaction)
      throws SQLException, Refusal, InterruptedException {
    return true;
  }

  /**
   * Says that the round has read up to the place that {@link #read} gave. Returns false if the mark
   * has gained a transaction that was not in the log.
   */
  default boolean reached() {
    return true;
  }

  /** Makes sure of the mark, where it is not known to lie at the end of a transaction. */
  default void confirm() throws SQLException, Refusal, InterruptedException {}

  /** Waits until queries see the XA transactions whose commits the mark has covered. */
  default void awaitXa(Set<String> xids) throws SQLException, Refusal, InterruptedException {}

  /** Does the same for the transactions that these threads committed with no prepare step. */
  default void awaitThreads(Set<String> ids) throws SQLException, Refusal, InterruptedException {}

  /** A question for the server. */
  @FunctionalInterface
  interface Condition {
    boolean holds() throws SQLException;
  }

  /** Asks ever less often, for about 3 s. */
  static void await(Condition committed) throws SQLException, Refusal, InterruptedException {
    for (long pauseMillis = 1; !committed.holds(); pauseMillis += pauseMillis / 4 + 1) {
      if (pauseMillis > 500) {
        throw new Refusal("a transaction is in the binary log, and has yet to commit");
      }
      Thread.sleep(pauseMillis);
    }
  }
}
