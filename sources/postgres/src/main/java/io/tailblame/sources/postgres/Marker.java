package io.tailblame.sources.postgres;

import org.postgresql.replication.LogSequenceNumber;

/**
 * Where a round ends: a record that a relay has put in the write-ahead log, after the commit of
 * every write that was acknowledged before the round began.
 *
 * <p>The record is a logical message. Every slot of the database would get that, whatever its
 * publication, and Debezium can stop for good at one. So it is written in a subtransaction that is
 * rolled back, and no slot gets it. Its transaction has still written to the log, so the commit
 * flushes the log, even up to a commit that did not wait for the disk.
 *
 * @param lsn where the record ends
 * @param tick the server's time as it was written, in tenths of a second
 */
record Marker(long lsn, long tick) {
  /** The record is longer than this, so no commit has an offset in that many of its bytes. */
  private static final int BYTES = 128;

  private static final int OFFSETS = BYTES * Slot.OFFSETS_PER_LSN;

  /** An offset shows the tick modulo this. It is odd, unlike that of a log's start. */
  static final int TICKS = OFFSETS / 2;

  /** Two columns, which write a marker if their statement is {@link #rolledBack}. */
  static final String COLUMNS =
      "pg_logical_emit_message(true, 'tailblame', repeat(' ', %d)), floor(10 * extract(epoch FROM clock_timestamp()))"
          .formatted(BYTES);

  static String rolledBack(String statement) {
    return "BEGIN; SAVEPOINT marker; " + statement + "; ROLLBACK TO marker; COMMIT";
  }

  /** Reads the {@link #COLUMNS}. */
  static Marker parse(String lsn, String tick) {
    return new Marker(LogSequenceNumber.valueOf(lsn).asLong(), Long.parseLong(tick));
  }

  /** Takes the offset that a commit would have if it ended where the record does. */
  long offset(long end) {
    return end - Math.floorMod(end - (2 * tick + 1), OFFSETS);
  }

  /** Returns whether a marker with this offset could be from between two ticks, or at either. */
  static boolean mayBeBetween(long offset, long firstTick, long lastTick) {
    return offset % 2 == 1 && Math.floorMod(offset / 2 - firstTick, TICKS) <= lastTick - firstTick;
  }
}
