package io.tailblame.sources.support.sql;

import io.tailblame.data.Value;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Refusal;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Splits a job into statements whose results fit in memory.
 *
 * <p>A driver holds a whole result, so room for it is taken from the allowance beforehand, and the
 * server withholds any value over an equal part of that room. Those come back as sizes, and go in
 * further statements with room enough.
 */
public final class FetchParts {
  // The room for a statement whose values are of unknown size.
  private static final long GUESS_BYTES_A_KEY = 256 << 10;
  private static final long LEAST_GUESS_BYTES = 1 << 20;
  private static final long MOST_GUESS_BYTES = 4 << 20;

  private static final long MAX_ROOM_BYTES = 2L * Value.MAX_BYTES;

  /** A key, and its value's size if an earlier statement has told that, or else -1. */
  public record Wanted(Job.Item item, int sizeBytes) {}

  /** One database's way to run a statement. */
  public interface Reader {
    /** Returns how much of the heap each byte of a value takes while it is read. */
    int heapBytesPerByte();

    /** Ends what keys it can, and returns the keys for each further statement that is needed. */
    List<List<Wanted>> read(List<Wanted> part, int maxValueBytes) throws SQLException, Refusal;
  }

  private FetchParts() {}

  /** Answers or fails every key, unless the reader throws. */
  public static void fetch(Job job, Allowance allowance, Reader reader)
      throws SQLException, Refusal {
    Deque<List<Wanted>> parts = new ArrayDeque<>();
    parts.add(job.items().stream().map(item -> new Wanted(item, -1)).toList());
    for (List<Wanted> part = parts.poll(); part != null; part = parts.poll()) {
      int perByte = reader.heapBytesPerByte();
      long roomBytes = takeRoom(allowance, part, perByte);
      try {
        int valueBytes = (int) Math.min(Value.MAX_BYTES, roomBytes / part.size() / perByte);
        parts.addAll(
            roomBytes == 0 ? isolate(part, Allowance.NO_ROOM) : reader.read(part, valueBytes));
      } finally {
        allowance.giveBack(roomBytes);
      }
    }
  }

  /** Returns the bytes taken, or 0 if there is no room for these values together. */
  private static long takeRoom(Allowance allowance, List<Wanted> wanted, int heapBytesPerByte) {
    if (wanted.get(0).sizeBytes() < 0) {
      long guessBytes =
          Math.max(
              LEAST_GUESS_BYTES, Math.min(MOST_GUESS_BYTES, wanted.size() * GUESS_BYTES_A_KEY));
      return allowance.tryTakeSpare(guessBytes) ? guessBytes : Allowance.SMALL_BYTES;
    }
    long largestBytes = wanted.stream().mapToLong(Wanted::sizeBytes).max().orElseThrow();
    // The extra eighth lets a value that keeps growing fit.
    long valueBytes = Math.min(Value.MAX_BYTES, largestBytes + largestBytes / 8);
    long roomBytes = wanted.size() * valueBytes * heapBytesPerByte;
    return roomBytes <= MAX_ROOM_BYTES && allowance.tryTake(roomBytes) ? roomBytes : 0;
  }

  /** Halves a batch that has definitely failed, until only the keys at fault do. */
  public static List<List<Wanted>> isolate(List<Wanted> wanted, String reason) {
    if (wanted.size() == 1) {
      wanted.get(0).item().fail(reason);
      return List.of();
    }
    int half = wanted.size() / 2;
    return List.of(wanted.subList(0, half), wanted.subList(half, wanted.size()));
  }
}
