package io.tailblame.sources.mysql;

import static java.util.Objects.requireNonNull;

import com.github.shyiko.mysql.binlog.event.EventType;
import io.tailblame.data.Key;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Position;
import io.tailblame.sources.support.Follower;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.time.Clock;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.SortedMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Copies the keys that a binary log names into a feed's log. For one thread.
 *
 * <p>One connection streams the log, and another asks for the {@link CommitMark} and the catalog.
 * An epoch is one run of the server with one definition of the watched tables, and an offset is a
 * {@link BinlogWitness}. So any two readers agree on both, without a word between them.
 */
final class BinlogReader implements Follower.Session {
  /** To read more than this would keep the feed stale for longer than a reset costs. */
  private static final long MOST_BYTES_BEHIND = 512 << 20;

  private static final String NEW_EPOCH =
      "the feed is new, MySQL restarted, failed over or replicated, a dump was loaded, or a watched table, a view or a function was altered";

  private static final String LOST_PLACE =
      "the binary log was purged, or has grown by over 512 MB, since the feed last read it";

  private static final String UNDONE =
      "the binary log is not the one that was read, as after its reset or a machine's snapshot";

  private static final String UNLOGGED =
      "the server has transactions that the binary log lacks, as when a dump is loaded";

  private final MysqlPrimary primary;
  private final SortedMap<String, WatchedKey> watched;
  private final ChangeLog log;
  private final BinlogHistory history;
  private final Duration settling;
  private @Nullable Connection asking;
  private @Nullable BinlogDumps dumps;
  private @Nullable Reading reading;

  BinlogReader(
      MysqlPrimary primary,
      SortedMap<String, WatchedKey> watched,
      ChangeLog log,
      BinlogHistory history,
      Duration settling) {
    this.primary = primary;
    this.watched = watched;
    this.log = log;
    this.history = history;
    this.settling = settling;
    log.screenReaders(history::has);
  }

  @Override
  public void start() throws Exception {
    try {
      reading = new Reading();
    } catch (SQLException e) {
      throw refusal(e);
    }
  }

  @Override
  public void catchUp() throws Exception {
    try {
      requireNonNull(reading).runRound();
    } catch (SQLException e) {
      throw refusal(e);
    }
  }

  private Refusal refusal(SQLException error) throws SQLException {
    if (error.getErrorCode() == BinlogStream.UNSENDABLE) {
      history.setStuck(true);
      return new Refusal("the server cannot send its binary log: " + error.getMessage());
    }
    return MysqlLogin.refusal(error);
  }

  @Override
  public long checkedNanos() {
    Reading open = requireNonNull(reading);
    return Math.min(primary.watch.checkedNanos(open.server.run), open.loads.checkedNanos());
  }

  @Override
  public void close() {
    Jdbc.closeQuietly(asking);
    if (dumps != null) {
      dumps.close();
    }
  }

  private MysqlPrimary.Reached connect() throws SQLException, Refusal {
    MysqlPrimary.Reached reached = primary.connect();
    asking = reached.connection;
    return reached;
  }

  /** What there is once both connections are open. */
  private final class Reading {
    final MysqlPrimary.Reached server = connect();
    private final Connection connection = server.connection;
    private final String stamp = BinlogStamp.read(connection, watched.keySet());
    private final DumpLoads loads = new DumpLoads(connection);
    private final String loadsBegun;
    private final CommitMark mark = CommitMark.of(connection);
    private final BinlogCatalog catalog;
    private final BinlogDecoder decoder;
    private final BinlogStream stream;
    private final long lap;
    private final long epoch;

    /** Null unless a reset of the log may be waiting. */
    private final @Nullable LastEvent lastEvent =
        BinlogStamp.hasReset(connection) ? new LastEvent(connection) : null;

    Reading() throws SQLException, IOException, Refusal, InterruptedException {
      catalog = BinlogCatalog.read(connection, watched);
      long earlier = BinlogSettings.logEnd(connection);
      loadsBegun = loads.count();
      loads.requireNone();
      long now = mark.start();
      requireSameCatalog(); // No later round would see DDL from before that place.
      decoder = new BinlogDecoder(catalog);
      lap = BinlogWitness.lapOf(now);
      epoch =
          Key.of(
                  server.run
                      + stamp
                      + loadsBegun
                      + catalog.text()
                      + history.breaksIn(server.run)
                      + " "
                      + lap)
              .hash();
      stream = open(now, earlier);
    }

    /** Goes on from the log's head, unless that is lost or a reader wants earlier changes. */
    private BinlogStream open(long now, long earlier) throws SQLException, IOException, Refusal {
      Position head = log.head();
      boolean isNewEpoch = head == null || head.epoch() != epoch;
      if (isNewEpoch) {
        log.holdBackResets(settling);
      } else if (now <= witness(head()).start()) {
        throw history.newEpoch(UNDONE);
      }
      BinlogFiles files = new BinlogFiles(connection);
      BinlogDumps opener = new BinlogDumps(primary, server, files, history.readerId);
      dumps = opener;
      LongPredicate canBeRead = offset -> files.reach(witness(offset).start(), MOST_BYTES_BEHIND);
      boolean goesOn = !isNewEpoch && !history.isStuck() && canBeRead.test(head());
      BinlogStream opened = goesOn ? resume(opener, head()) : opener.upTo(now, earlier);
      long usual = offsetOf(opened);
      long wanted = history.chooseStart(at(usual), isNewEpoch, canBeRead);
      if (wanted != usual) {
        opened = opener.after(witness(wanted));
        opened = opened != null ? opened : resume(opener, usual);
      }
      long from = offsetOf(opened);
      if (goesOn && from == head()) {
        history.forgetAfter(from);
      } else {
        log.restartAt(at(from), isNewEpoch ? NEW_EPOCH : LOST_PLACE);
        history.forgetAfter(0);
        history.setStuck(false);
      }
      return opened;
    }

    private BinlogStream resume(BinlogDumps opener, long offset)
        throws SQLException, IOException, Refusal {
      BinlogStream again = opener.after(witness(offset));
      if (again == null) {
        throw history.newEpoch(UNDONE);
      }
      return again;
    }

    private BinlogWitness witness(long offset) {
      return BinlogWitness.at(lap, offset);
    }

    /** Returns the offset of what a stream has taken. */
    private long offsetOf(BinlogStream taken) throws Refusal {
      BinlogWitness last = requireNonNull(taken.last());
      if (!last.fits(lap)) {
        history.setStuck(true);
        throw new Refusal("the binary log has outgrown the feed's positions");
      }
      return last.offset();
    }

    void runRound() throws SQLException, IOException, Refusal, InterruptedException {
      long beganNanos = Clock.SYSTEM.nanos();
      if (history.mustGoBack()) {
        throw new Refusal("a server has asked for earlier changes, which will now be read");
      }
      requireSamePrimary();
      CommitMark.Places places = mark.read();
      if (places.logEnd() < stream.offset()) {
        throw history.newEpoch(UNDONE);
      }
      if (!BinlogStamp.read(connection, watched.keySet()).equals(stamp)) {
        throw new Refusal(BinlogStamp.CHANGED);
      }
      if (!loads.recentCount().equals(loadsBegun)) {
        throw new Refusal("a dump has begun to load with logging off");
      }
      readUpTo(places.covered());
      if (lastEvent != null && lastEvent.wasReplaced(requireNonNull(stream.last()))) {
        throw history.newEpoch(UNDONE);
      }
      primary.watch.checkRound(server.run, beganNanos, server::hearsKnock);
      requireSamePrimary();
    }

    private void readUpTo(long end)
        throws SQLException, IOException, Refusal, InterruptedException {
      boolean atCommit = false;
      while (stream.offset() < end) {
        if (stream.peek().followsATransaction()) {
          history.pass(offsetOf(stream));
        }
        if (stream.peek().beginsTransaction()) {
          if (!mark.admits(stream.peekGtid())) {
            publish(/* atCommit= */ false);
            return;
          }
          if (decoder.endTransaction()) {
            publish(/* atCommit= */ false);
          }
        }
        BinlogEvent event = stream.take();
        atCommit = event.type() != EventType.BINLOG_CHECKPOINT;
        decoder.take(event);
        if (stream.offset() > end) {
          throw new Refusal("the server's commit mark is inside an event");
        }
      }
      if (!mark.reached()) {
        throw history.newEpoch(UNLOGGED);
      }
      publish(atCommit);
    }

    /** Takes whether the stream is at the mark, and a commit is what put the mark there. */
    private void publish(boolean atCommit) throws SQLException, Refusal, InterruptedException {
      BinlogDecoder.Batch batch = decoder.takeBatch();
      if (!atCommit && !batch.keys().isEmpty()) {
        mark.confirm();
      }
      if (batch.mayRedefine()) {
        requireSameCatalog();
      }
      mark.awaitXa(batch.xaCommits());
      mark.awaitThreads(batch.unpreparedBy());
      long offset = offsetOf(stream);
      if (offset > head()) {
        history.publish(offset);
        batch.keys().publish(log, at(offset));
      }
    }

    private void requireSameCatalog() throws SQLException, Refusal {
      if (!BinlogCatalog.read(connection, watched).text().equals(catalog.text())) {
        throw new Refusal("a watched table was altered");
      }
    }

    private void requireSamePrimary() throws Refusal {
      if (primary.watch.hasLeftFeedAt(server.run)) {
        throw new Refusal("new connections now reach another primary");
      }
    }

    private long head() {
      return requireNonNull(log.head()).offset();
    }

    private Position at(long offset) {
      return new Position(epoch, offset);
    }
  }
}
