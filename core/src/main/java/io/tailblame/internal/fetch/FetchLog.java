package io.tailblame.internal.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tailblame.data.Key;
import io.tailblame.internal.store.Note;
import io.tailblame.time.Clock;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Tells the next process which keys the backend may still be at work on. Guarded by its {@link
 * Fetcher}.
 *
 * <p>Each change is added to a {@link Note} before it takes effect, and a long note is replaced by
 * what is outstanding. A key's last record holds:
 *
 * <pre>
 * key's length 16 | key | flags 8 | if barred: wall clock in ms 64 | ms left then 32
 * </pre>
 *
 * <p>The wall clock only takes off the time that the server was down. If that clock is set back, a
 * key is still barred for no longer than was left.
 */
final class FetchLog {
  private static final int BARRED = 1;
  private static final int TAKES_PLACE = 2;
  private static final int MOST_BYTES_BESIDE_KEY = Short.BYTES + 1 + Long.BYTES + Integer.BYTES;
  private static final int SLACK_BYTES = 8 << 10;

  private final Note note;
  private final Clock clock;
  private final Supplier<Map<Key, Bar>> outstanding;
  private ByteBuffer records = ByteBuffer.allocate(0);
  private long bytesUntilRewrite = SLACK_BYTES;

  /** A note with no room is left empty for now, since one that lacked an end would bar in vain. */
  private boolean isWriting;

  FetchLog(Note note, Clock clock, Supplier<Map<Key, Bar>> outstanding) {
    this.note = note;
    this.clock = clock;
    this.outstanding = outstanding;
    isWriting = !note.equals(Note.NONE);
  }

  /** Returns the bars that the note holds and that have yet to end. */
  Map<Key, Bar> read() {
    Map<Key, Bar> bars = new HashMap<>();
    ByteBuffer in = note.read();
    try {
      while (in.hasRemaining()) {
        readRecord(in, bars);
      }
      return bars;
    } catch (BufferUnderflowException e) {
      return Map.of();
    }
  }

  private void readRecord(ByteBuffer in, Map<Key, Bar> bars) {
    byte[] bytes = new byte[in.getChar()];
    int flags = in.get(bytes).get();
    Key key = Key.wrap(bytes);
    bars.remove(key);
    if ((flags & BARRED) != 0) {
      // Both readings are rounded down, so they may be a millisecond closer than they seem.
      long passedMillis = Math.max(1, clock.wallMillis() - in.getLong()) - 1;
      long leftMillis = in.getInt();
      if (leftMillis > passedMillis) {
        long endsNanos = clock.nanos() + MILLISECONDS.toNanos(leftMillis - passedMillis);
        bars.put(key, new Bar(endsNanos, Bar.UNSEEN, (flags & TAKES_PLACE) != 0));
      }
    }
  }

  /** Notes keys that are about to be sent, or whose bar has changed. */
  void barred(List<Key> keys, Bar bar) {
    if (isWriting) {
      records.clear();
      long wallMillis = clock.wallMillis();
      long nowNanos = clock.nanos();
      for (int i = 0; i < keys.size(); i++) {
        putBar(keys.get(i), bar, wallMillis, nowNanos);
      }
      append();
    }
  }

  void ended(Key key) {
    if (isWriting) {
      records.clear();
      putKey(key, 0);
      append();
    }
  }

  /** Drops what has ended from the note, and tries again if there was no room. */
  void tick() {
    if (!note.equals(Note.NONE) && (!isWriting || note.length() > 0)) {
      rewrite();
    }
  }

  /** Replaces the note with what is outstanding now. */
  void rewrite() {
    records.clear();
    long wallMillis = clock.wallMillis();
    long nowNanos = clock.nanos();
    outstanding.get().forEach((key, bar) -> putBar(key, bar, wallMillis, nowNanos));
    bytesUntilRewrite = SLACK_BYTES + 4L * records.position();
    stopUnless(note.replace(records.flip()));
  }

  /** Keeps the note short between ticks. No flight may be in the middle of a change. */
  void rewriteIfLong() {
    if (isWriting && bytesUntilRewrite < 0) {
      rewrite();
    }
  }

  private void append() {
    bytesUntilRewrite -= records.position();
    stopUnless(note.append(records.flip()));
  }

  private void stopUnless(boolean written) {
    isWriting = written && !note.equals(Note.NONE);
    if (!written) {
      note.clear();
    }
  }

  private void putBar(Key key, Bar bar, long wallMillis, long nowNanos) {
    if (bar.endsNanos() > nowNanos) {
      long leftMillis = NANOSECONDS.toMillis(bar.endsNanos() - nowNanos) + 1;
      putKey(key, bar.takesPlace() ? BARRED | TAKES_PLACE : BARRED);
      records.putLong(wallMillis).putInt((int) Math.min(leftMillis, Integer.MAX_VALUE));
    }
  }

  private void putKey(Key key, int flags) {
    int mostBytes = key.length() + MOST_BYTES_BESIDE_KEY;
    if (records.remaining() < mostBytes) {
      records = ByteBuffer.allocate(2 * records.capacity() + mostBytes).put(records.flip());
    }
    records.putChar((char) key.length()).put(key.array(), key.offset(), key.length());
    records.put((byte) flags);
  }
}
