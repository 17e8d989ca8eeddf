package io.tailblame.sources.postgres;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.source.ChangeLog;
import io.tailblame.sources.support.Follower;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;

/**
 * One connection's reading of the database's log: it proves the query, takes a slot, and then
 * checks in each round that the proof still holds.
 *
 * <p>A slot outlives its reader only if {@code max_slot_wal_keep_size} keeps it from filling the
 * disk. Then the feed goes on from where it was after a restart of the relay, or a clean one of
 * PostgreSQL. Otherwise the slot is temporary, and the server ends a connection that stalls in any
 * state.
 */
final class Replication implements Follower.Session {
  private static final String STALL_LIMITS =
      "SET wal_sender_timeout = '10s'; SET idle_session_timeout = '10s'; SET lock_timeout = '10s'";

  /** The marker must not wait for a standby, but must flush the commits before it. */
  private static final String CONTROL_SETTINGS =
      "SET synchronous_commit = local; SET statement_timeout = '10s'";

  private static final String RUN = "SELECT extract(epoch FROM pg_postmaster_start_time())";

  /**
   * A crash can undo commits that fetches have seen and the stream has not, so it must start a new
   * epoch. It resets the statistics, which a clean restart keeps.
   */
  private static final String LAST_CRASH =
      "SELECT (version(), extract(epoch FROM stats_reset)) FROM pg_stat_archiver";

  private static final long RELEASE_NANOS = SECONDS.toNanos(12);
  private static final long SWEEP_EVERY_NANOS = MINUTES.toNanos(10);
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Database database;
  private final Watch watch;
  private final ChangeLog log;
  private final Progress progress;
  private @Nullable Connection control;
  private @Nullable Connection replication;
  private @Nullable Reading reading;
  private List<Slots.State> idleAtLastSweep = List.of();
  private long nextSweepNanos = Clock.SYSTEM.nanos();

  private record Reading(Proof proof, Slots slots, SlotReader reader, String run) {}

  Replication(Database database, Watch watch, ChangeLog log, Progress progress) {
    this.database = database;
    this.watch = watch;
    this.log = log;
    this.progress = progress;
  }

  @Override
  public void start() throws SQLException, Refusal, InterruptedException {
    try {
      control = database.connect();
      if (!Database.isDirect(control)) {
        throw new Refusal(
            "a feed cannot go through a pooler; set feed_url to PostgreSQL's own URL");
      }
      Database.execute(control, CONTROL_SETTINGS);
      watch.session().pin(control);
      Slots slots = new Slots(database, control);
      String run = Database.ask(control, RUN);
      Proof proof = prove(control, slots, run);
      control.unwrap(PGConnection.class).setPrepareThreshold(1);

      replication = database.connectForReplication();
      Database.execute(replication, STALL_LIMITS);
      if (!Database.ask(replication, RUN).equals(run)) {
        throw new Refusal("two connections to this URL reached different servers");
      }
      Slot wanted =
          Slot.of(
              watch.toString(),
              Database.ask(control, "SELECT " + Session.STATE),
              run,
              Database.ask(control, LAST_CRASH)
                  + proof.fingerprint().sums()
                  + new TreeMap<>(proof.keyColumns()),
              RANDOM.nextInt());
      Optional<Slot> left = slotToResume(slots, wanted);
      SlotReader reader =
          left.isPresent() ? resume(left.get(), proof, slots, run) : begin(wanted, proof, slots);
      progress.loss = null;
      slots.announce(requireNonNull(progress.slot));
      reading = new Reading(proof, slots, reader, run);
    } catch (SQLException e) {
      throw Database.refusal(e);
    }
  }

  private Proof prove(Connection connection, Slots slots, String run)
      throws SQLException, Refusal, InterruptedException {
    if (Database.ask(connection, "SELECT pg_is_in_recovery()").equals("t")) {
      throw new Refusal(Database.STANDBY);
    }
    if (!Database.ask(connection, "SHOW wal_level").equals("logical")
        || connection.getMetaData().getDatabaseMajorVersion() < 14) {
      throw new Refusal("a feed needs PostgreSQL 14 or later, with wal_level = logical");
    }
    Optional<Slots.State> last = awaitRelease(slots);
    if (progress.loss != null) {
      slots.drop(last.stream().toList());
    }
    Proof proof = run.equals(progress.provedInRun) ? progress.proof : null;
    if (proof == null || proof.fingerprint().change(connection).isPresent()) {
      proof = Proof.attempt(connection, watch);
    }
    progress.proof = proof;
    progress.provedInRun = run;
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
      if (state.filter(Slots.State::active).isEmpty() || Clock.SYSTEM.nanos() > giveUpNanos) {
        return state;
      }
      Thread.sleep(20);
    }
    return Optional.empty();
  }

  /** Picks an idle slot, our own if it can, and drops this backend's slots that are of no use. */
  private Optional<Slot> slotToResume(Slots slots, Slot wanted) throws SQLException {
    List<Slots.State> idle =
        slots.list().stream()
            .filter(state -> !state.active() && state.slot().backend() == wanted.backend())
            .toList();
    slots.drop(
        idle.stream().filter(state -> state.lost() || !state.slot().sameProof(wanted)).toList());
    return idle.stream()
        .filter(state -> !state.lost() && state.slot().sameProof(wanted) && progress.loss == null)
        .map(Slots.State::slot)
        .max(Comparator.comparing(slot -> slot.equals(progress.slot)));
  }

  /**
   * A server restored from a snapshot of its disk has the slot, but another history. So the slot
   * must replay the last commit that we published, or else a marker of this run of the server.
   */
  private SlotReader resume(Slot slot, Proof proof, Slots slots, String run)
      throws SQLException, Refusal, InterruptedException {
    Commit.Id last = slot.equals(progress.slot) ? progress.lastCommit : null;
    progress.slot = slot;
    progress.loss = "the slot could not be shown to hold every change since it was last read";
    SlotReader reader = reader(slot, proof);
    if (last == null) {
      long confirmedLsn = slots.find(slot).orElseThrow().confirmedLsn();
      log.restartAt(slot.position(confirmedLsn), "the relay restarted after it had moved on");
    }
    boolean sameHistory =
        reader.catchUp(
            "probe",
            commit -> last == null ? reader.isMarker(commit, run) : commit.id().equals(last));
    if (!sameHistory) {
      throw new Refusal(progress.loss);
    }
    return reader;
  }

  private SlotReader begin(Slot wanted, Proof proof, Slots slots)
      throws SQLException, Refusal, InterruptedException {
    // Servers keep their entries as they move between relays, if those are in one epoch.
    Slot slot =
        slots.list().stream()
            .filter(state -> state.announced() && state.slot().sameProof(wanted))
            .map(state -> wanted.inEpochOf(state.slot()))
            .findFirst()
            .orElse(wanted);
    boolean temporary =
        Database.ask(requireNonNull(control), "SHOW max_slot_wal_keep_size").equals("-1");
    String reason = requireNonNullElse(progress.loss, whyNoSlotWasLeft(wanted, temporary));
    progress.slot = slot;
    progress.lastCommit = null;
    progress.loss = reason;
    long startLsn = slots.create(slot, temporary, requireNonNull(replication));
    SlotReader reader = reader(slot, proof);
    reader.awaitEarlierCommits();
    log.restartAt(slot.position(startLsn), reason);
    return reader;
  }

  private String whyNoSlotWasLeft(Slot wanted, boolean temporary) {
    if (progress.slot != null && !progress.slot.sameProof(wanted)) {
      return "PostgreSQL crashed, failed over or was upgraded, or its catalog changed meanwhile";
    }
    return temporary
        ? "the relay or PostgreSQL restarted, or they lost touch; to keep entries through that,"
            + " set max_slot_wal_keep_size"
        : "the feed has a new slot, since none that was left could be read on";
  }

  private SlotReader reader(Slot slot, Proof proof) throws SQLException {
    return new SlotReader(
        requireNonNull(control),
        requireNonNull(replication),
        slot,
        watch.publication(),
        new PgOutput(proof.keyColumns(), slot.name()),
        log,
        progress);
  }

  @Override
  public void catchUp() throws SQLException, Refusal, InterruptedException {
    Reading current = requireNonNull(reading);
    try {
      Optional<String> change = current.proof().fingerprint().change(requireNonNull(control));
      if (change.isPresent()) {
        progress.loss = change.get();
        throw new Refusal(change.get());
      }
      current.reader().catchUp(current.run(), commit -> false);
      if (Clock.SYSTEM.nanos() - nextSweepNanos >= 0) {
        sweep(current.slots());
      }
    } catch (SQLException e) {
      throw Database.refusal(e);
    }
  }

  /** Drops the slots of relays and backends that are gone for good. */
  private void sweep(Slots slots) throws SQLException {
    List<Slots.State> idle = slots.list().stream().filter(state -> !state.active()).toList();
    slots.drop(idle.stream().filter(idleAtLastSweep::contains).toList());
    idleAtLastSweep = idle;
    nextSweepNanos = Clock.SYSTEM.nanos() + SWEEP_EVERY_NANOS;
  }

  @Override
  public void close() {
    Database.closeQuietly(replication);
    Database.closeQuietly(control);
  }
}
