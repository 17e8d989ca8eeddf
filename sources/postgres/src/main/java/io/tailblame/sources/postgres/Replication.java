package io.tailblame.sources.postgres;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.source.ChangeLog;
import io.tailblame.source.Position;
import io.tailblame.sources.support.Follower;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.support.Shared;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.support.sql.PostgresCatalog;
import io.tailblame.sources.support.sql.PostgresReloads;
import io.tailblame.time.Clock;
import java.io.IOException;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;

/**
 * One connection's reading of the database's log: it proves the query, takes a slot, and then
 * checks in each round that the proof still holds.
 *
 * <p>One epoch is one history, so none outlasts a run of the server. A restored or promoted copy
 * has the same slots and reuses log positions, and nothing in it shows what was left out.
 *
 * <p>A slot outlives its reader only if {@code max_slot_wal_keep_size} keeps it from filling the
 * disk. Then the feed goes on from where it was after a restart of the relay. Otherwise the slot is
 * temporary, and the server ends a connection that stalls in any state. A stand-in's slot is always
 * temporary.
 */
final class Replication implements Follower.Session {
  /**
   * Moving a slot by SQL can take long, and needs the login's own rights, whatever its defaults.
   */
  private static final String REPLICATION_SETTINGS =
      """
      SET wal_sender_timeout = '10s'; SET idle_session_timeout = '10s'; SET lock_timeout = '10s';
      SET statement_timeout = 0; SET ROLE NONE
      """;

  private static final int LONGEST_MOVE_MILLIS = 120_000;

  /** The marker must not wait for a standby, but must flush the commits before it. */
  private static final String CONTROL_SETTINGS =
      "SET synchronous_commit = local; SET statement_timeout = '10s'";

  private static final String MARK = "SELECT %s, pg_current_snapshot(), " + Marker.COLUMNS;

  private static final long RELEASE_NANOS = SECONDS.toNanos(12);
  private static final int MAX_MOVES_PUT_OFF = 4;
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Shared<Lock> SPARE_SENDERS = new Shared<>();

  private final Database database;
  private final Primary primary;
  private final Watch watch;
  private final ChangeLog log;
  private final Progress progress;
  private @Nullable Connection control;
  private @Nullable Connection replication;
  private @Nullable SlotReader reader;
  private @Nullable Confirmations confirmations;
  private @Nullable SlotSweeper sweeper;

  private Primary.@Nullable Sighting reached;

  /** A move takes a second sender and slot, so a process's feeds of one database move in turn. */
  private final Lock spareSender;

  private Confirmations.@Nullable Move dueMove;

  /** Three columns that must stay as they are: the session's view, and those of the pairing. */
  private final String watched;

  private List<String> seen = List.of();
  private boolean temporary;
  private int movesPutOff;

  Replication(Database database, Watch watch, ChangeLog log, Progress progress) {
    this.primary = new Primary(database);
    this.database = database;
    spareSender = SPARE_SENDERS.get(database.loginHash(), ReentrantLock::new);
    this.watch = watch;
    this.log = log;
    this.progress = progress;
    watched = watch.session().view() + ", " + progress.pairing.columns(watch);
    log.screenReaders(offset -> Slot.isWholeLsn(offset) || progress.rounds.admit(offset));
  }

  @Override
  public void start() throws SQLException, IOException, Refusal, InterruptedException {
    if (progress.spare == null) {
      connect();
      return;
    }
    progress.spare.awaitTurn();
    spareSender.lockInterruptibly(); // Or a process's feeds would all count the same spare slots.
    try {
      connect();
    } finally {
      spareSender.unlock();
    }
  }

  private void connect() throws SQLException, IOException, Refusal, InterruptedException {
    try {
      long beganNanos = Clock.SYSTEM.nanos();
      control = database.connect();
      if (!Database.isDirect(control)) {
        throw new Refusal(
            "a feed cannot go through a pooler; set feed_url to PostgreSQL's own URL");
      }
      reached = primary.identify(control, beganNanos);
      Jdbc.execute(control, CONTROL_SETTINGS);
      temporary =
          progress.spare != null || Jdbc.ask(control, "SHOW max_slot_wal_keep_size").equals("-1");
      if (progress.sweeper == null) { // A feed that is refused must still see its old slot out.
        sweep();
      }
      watch.session().pin(control);
      Slots slots = new Slots(database, control);
      String run = reached.run();
      String history = PostgresCatalog.history(control);
      if (!history.equals(progress.settledIn)) {
        log.holdBackResets(progress.pairing.settling());
        progress.settledIn = history;
      }
      Proof proof = prove(control, slots, history);
      control.unwrap(PGConnection.class).setPrepareThreshold(1);

      if (progress.spare != null) {
        progress.spare.requireRoomToStart(control);
      }
      replication = connectForReplication();
      confirmations = new Confirmations(control, Jdbc.ask(replication, "SHOW application_name"));
      seen = Jdbc.rows(control, "SELECT " + watched).get(0);
      if (progress.pairing.isSeparate()) {
        new PostgresReloads().require(control, seen.get(2));
      }
      Slot wanted =
          Slot.of(
              watch
                  + Jdbc.ask(control, "SELECT current_user")
                  + (progress.pairing.isSeparate() ? " separate" : ""),
              seen.get(0),
              run,
              history
                  + proof.fingerprint().sums()
                  + new TreeMap<>(proof.keyColumns())
                  + seen.get(1)
                  + seen.get(2),
              RANDOM.nextInt());
      requireNoRewind(control, wanted);
      Optional<Slot> left = progress.spare != null ? Optional.empty() : slotToResume(slots, wanted);
      if (left.isPresent()) {
        resume(left.get(), slots);
      } else {
        begin(wanted, slots);
      }
      progress.loss = null;
      sweep();
    } catch (SQLException e) {
      throw Database.refusal(e);
    }
  }

  private void sweep() {
    if (progress.sweeper != null) {
      progress.sweeper.stop();
    }
    sweeper = SlotSweeper.start(database, !temporary);
    progress.sweeper = sweeper;
  }

  private Connection connectForReplication() throws SQLException, Refusal {
    Connection connection = database.connectForReplication();
    try {
      Jdbc.execute(connection, REPLICATION_SETTINGS);
      if (!Standing.of(connection).run().equals(requireNonNull(reached).run())) {
        throw new Refusal("two connections to this URL reached different servers");
      }
      return connection;
    } catch (SQLException | Refusal e) {
      Jdbc.closeQuietly(connection);
      throw e;
    }
  }

  private Proof prove(Connection connection, Slots slots, String history)
      throws SQLException, Refusal, InterruptedException {
    if (!Jdbc.ask(connection, "SHOW wal_level").equals("logical")
        || connection.getMetaData().getDatabaseMajorVersion() < 14) {
      throw new Refusal("a feed needs PostgreSQL 14 or later, with wal_level = logical");
    }
    if (!Jdbc.ask(connection, "SHOW track_counts").equals("on")) {
      throw new Refusal("a feed needs track_counts = on, which is PostgreSQL's default");
    }
    Optional<Slots.State> last = awaitRelease(slots);
    if (progress.loss != null) {
      slots.drop(last.stream().toList());
    }
    Proof proof = history.equals(progress.provedIn) ? progress.proof : null;
    if (proof == null || proof.fingerprint().change(connection).isPresent()) {
      // It locks the query's tables in turn, and must yield before a migration is aborted for it.
      Jdbc.execute(connection, "SET lock_timeout = '500ms'");
      proof = Proof.attempt(connection, watch);
      Jdbc.execute(connection, "RESET lock_timeout");
    }
    progress.proof = proof;
    progress.provedIn = history;
    if (proof.flaw() != null) {
      throw new Refusal(proof.flaw());
    }
    return proof;
  }

  /** The server may not have noticed yet that the last connection is gone. */
  private Optional<Slots.State> awaitRelease(Slots slots)
      throws SQLException, InterruptedException {
    long giveUpNanos = Clock.SYSTEM.nanos() + RELEASE_NANOS;
    while (progress.slot != null) {
      Optional<Slots.State> state = slots.find(progress.slot);
      if (state.filter(this::isOurs).isEmpty() || Clock.SYSTEM.nanos() > giveUpNanos) {
        return state;
      }
      Thread.sleep(20);
    }
    return Optional.empty();
  }

  private boolean isOurs(Slots.State state) {
    return progress.sender != 0 && state.reader() == progress.sender;
  }

  /**
   * A machine that goes back to a snapshot with its memory keeps its epoch. A log that began before
   * the old one's end would take that one's readers for its own.
   */
  private void requireNoRewind(Connection connection, Slot wanted) throws SQLException, Refusal {
    Position head = log.head();
    String end = Jdbc.ask(connection, "SELECT pg_current_wal_lsn()");
    if (head != null
        && head.isAfter(
            wanted.position(progress.pairing, LogSequenceNumber.valueOf(end).asLong()))) {
      throw progress.lose("the log has gone back, as to a machine's snapshot; restart PostgreSQL");
    }
  }

  /** Picks an idle slot, our own if it can, and drops this backend's slots that are of no use. */
  private Optional<Slot> slotToResume(Slots slots, Slot wanted) throws SQLException {
    List<Slots.State> idle =
        slots.idle().stream()
            .filter(state -> state.here() && state.slot().backend() == wanted.backend())
            .toList();
    slots.drop(
        idle.stream().filter(state -> state.lost() || !state.slot().sameFeed(wanted)).toList());
    return idle.stream()
        .filter(state -> !state.lost() && state.slot().sameFeed(wanted) && progress.loss == null)
        .map(Slots.State::slot)
        .max(Comparator.comparing(slot -> slot.equals(progress.slot)));
  }

  /** Goes on with the log if the slot is our own, and otherwise from where the slot is. */
  private void resume(Slot slot, Slots slots)
      throws SQLException, IOException, Refusal, InterruptedException {
    if (!slot.equals(progress.slot)) {
      progress.moveTo(slot);
    }
    try {
      SlotReader resumed = read(slot, 0);
      long confirmedLsn = slots.find(slot).orElseThrow().confirmedLsn();
      if (progress.publishedLsn == 0) {
        restartAt(confirmedLsn, "the relay restarted after it had moved on");
      } else {
        resumed.replayFrom(confirmedLsn);
      }
      readRound(resumed);
    } catch (SQLException | RuntimeException e) {
      // What is wrong with the slot itself would be met again at every try.
      if (!(e instanceof SQLException error && Database.isPassing(error))) {
        progress.loss = Progress.GAP;
      }
      throw e;
    }
  }

  private void begin(Slot slot, Slots slots)
      throws SQLException, IOException, Refusal, InterruptedException {
    String reason = requireNonNullElse(progress.loss, whyNoSlotWasLeft(slot));
    progress.moveTo(slot);
    progress.loss = reason;
    long startLsn = slots.create(slot, temporary, requireNonNull(replication));
    read(slot, 0).awaitEarlierCommits();
    restartAt(startLsn, reason);
  }

  private void restartAt(long lsn, String reason) {
    log.restartAt(progress.position(lsn), reason);
    progress.publishedLsn = lsn;
  }

  private String whyNoSlotWasLeft(Slot wanted) {
    if (progress.slot != null && !progress.slot.sameFeed(wanted)) {
      return "PostgreSQL restarted, crashed or failed over, or the database or its catalog changed";
    }
    if (progress.spare != null) {
      return "no relay has this server's place in the log, and its stand-in began to read later";
    }
    return temporary
        ? "the relay restarted, or lost touch with PostgreSQL; to keep entries through that,"
            + " set max_slot_wal_keep_size"
        : "the feed has a new slot, since none that was left could be read on";
  }

  private SlotReader read(Slot slot, long afterLsn) throws SQLException, IOException {
    progress.sender = requireNonNull(replication).unwrap(PGConnection.class).getBackendPID();
    reader =
        new SlotReader(
            requireNonNull(control),
            new WalStream(requireNonNull(replication), slot, watch.publication(), afterLsn),
            requireNonNull(progress.proof).keyColumns(),
            log,
            progress);
    return reader;
  }

  @Override
  public void catchUp() throws SQLException, IOException, Refusal, InterruptedException {
    try {
      long beganNanos = Clock.SYSTEM.nanos();
      primary.requireFeedAt(requireNonNull(reached));
      SlotReader current = requireNonNull(reader);
      readRound(current);
      moveSlotIfDue(current);
      if (progress.spare != null) {
        progress.spare.requireRoomToStay(requireNonNull(control));
      }
      primary.checkRound(requireNonNull(control), reached, beganNanos);
    } catch (SQLException e) {
      throw Database.refusal(e);
    }
  }

  private void moveSlotIfDue(SlotReader current)
      throws SQLException, IOException, Refusal, InterruptedException {
    Confirmations.Move move =
        dueMove != null
            ? dueMove
            : requireNonNull(confirmations).due(progress.publishedLsn).orElse(null);
    dueMove = null;
    if (move != null && move.reportable()) {
      current.confirm(move.lsn());
    } else if (move != null && spareSender.tryLock()) {
      try {
        moveBetweenStreams(current, move.lsn());
      } finally {
        spareSender.unlock();
      }
    } else {
      dueMove = move;
    }
  }

  /** A stream that was cut off, and so has lost its sender, may do better on a new connection. */
  private void readRound(SlotReader current)
      throws SQLException, IOException, Refusal, InterruptedException {
    List<String> marked = checkCatalogAndMark();
    Marker marker = Marker.parse(marked.get(1), marked.get(2));
    if (!current.catchUp(marker, Snapshot.parse(marked.get(0)))) {
      Slots slots = new Slots(database, requireNonNull(control));
      throw slots.find(requireNonNull(progress.slot)).filter(this::isOurs).isPresent()
          ? progress.lose("the stream fell 30 s behind")
          : new Refusal("the stream was cut off");
    }
  }

  @Override
  public long checkedNanos() {
    return primary.watch.checkedNanos(requireNonNull(reached));
  }

  /**
   * Writes a round's marker, and returns a snapshot from just before it and the marker's columns.
   * This is one round trip, since each to a distant primary ages the evidence by two.
   */
  private List<String> checkCatalogAndMark() throws SQLException, Refusal {
    Fingerprint fingerprint = requireNonNull(progress.proof).fingerprint();
    String statements =
        Marker.rolledBack(Fingerprint.statement(requireNonNull(control), MARK.formatted(watched)));
    List<List<String>> rows = fingerprint.read(control, statements);
    Optional<String> change = fingerprint.changeIn(rows);
    if (change.isPresent() || !rows.get(0).subList(2, 5).equals(seen)) {
      throw progress.lose(
          change.orElse("DDL, a grant or a reload changed something that the query may use"));
    }
    return rows.get(0).subList(5, 8);
  }

  /**
   * A connection can stream only once, so another takes over, with a copy of the slot if that is
   * temporary. If there is never room for them the feed must end, or its slot would fill the disk.
   */
  private void moveBetweenStreams(SlotReader old, long lsn)
      throws SQLException, IOException, Refusal, InterruptedException {
    Slot slot = requireNonNull(progress.slot);
    Slot next = temporary ? slot.withId(RANDOM.nextInt()) : slot;
    Connection successor = null;
    try {
      successor = connectForReplication();
      if (temporary) {
        Slots.copy(slot, next, successor);
      }
    } catch (SQLException e) {
      Jdbc.closeQuietly(successor);
      if (++movesPutOff > MAX_MOVES_PUT_OFF) {
        throw e;
      }
      return;
    }
    movesPutOff = 0;
    old.close();
    Jdbc.closeQuietly(replication);
    replication = successor;
    awaitRelease(new Slots(database, requireNonNull(control)));
    progress.slot = next;
    successor.setNetworkTimeout(Runnable::run, LONGEST_MOVE_MILLIS);
    Slots.advance(next, lsn, successor);
    read(next, progress.publishedLsn);
  }

  @Override
  public void close() {
    if (reader != null) {
      reader.close();
    }
    if (sweeper != null) {
      sweeper.close();
    }
    Jdbc.closeQuietly(replication);
    Jdbc.closeQuietly(control);
  }
}
