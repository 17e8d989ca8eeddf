package io.tailblame.disk;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.time.Scheduler;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A drive in memory, which outlives the processes that use it. It has no threads or clock of its
 * own, and the same seed gives the same faults. For one thread.
 *
 * <p>A read takes 0.2 ms, and 20,000 can start each second. A power cut leaves each sector that was
 * written since the last flush as any one of its versions, so writes are torn, lost and reordered.
 * Zeros take no memory, so a stand-in value costs little more than its token.
 */
public final class SimulatedDrive {
  public enum Fault {
    NONE,
    /** Every call takes 300 ms. */
    SLOW,
    /** No call ends until the fault does. */
    HUNG,
    /** Writes fail. */
    FULL,
    /** Every call fails. */
    BROKEN
  }

  private static final int SECTOR = 512;
  private static final byte[] ZEROS = new byte[SECTOR];
  private static final long CALL_NANOS = MICROSECONDS.toNanos(200);
  private static final long READ_GAP_NANOS = MICROSECONDS.toNanos(50);
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(300);

  /** A sector without its leading and trailing zeros. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Sector(int offset, byte[] bytes) {
    static final Sector BLANK = new Sector(0, new byte[0]);

    static Sector of(byte[] array, int from) {
      int offset = Arrays.mismatch(array, from, from + SECTOR, ZEROS, 0, SECTOR);
      if (offset < 0) {
        return BLANK;
      }
      int end = from + SECTOR;
      while (array[end - 1] == 0) {
        end--;
      }
      return new Sector(offset, Arrays.copyOfRange(array, from + offset, end));
    }
  }

  private final long sizeBytes;
  private final SplittableRandom random;
  private final Map<Long, Sector> sectors = new HashMap<>();

  /** The earlier versions of the sectors that have changed since the last flush. */
  private final Map<Long, List<Sector>> unflushed = new LinkedHashMap<>();

  private Fault fault = Fault.NONE;
  private @Nullable Attachment attached;

  public SimulatedDrive(long sizeBytes, long seed) {
    this.sizeBytes = sizeBytes;
    random = new SplittableRandom(seed);
  }

  /** Gives the drive to a new process, and kills any that has it. */
  public Device attach(Scheduler scheduler) {
    kill();
    attached = new Attachment(scheduler);
    return attached;
  }

  /** Ends the process, whose device falls silent. Writes under way may be done in part. */
  public void kill() {
    if (attached != null) {
      attached.writing.forEach(write -> store(write, 0.5));
      attached = null;
    }
  }

  public void cutPower() {
    kill();
    double lost = new double[] {0.02, 0.5, 1}[random.nextInt(3)];
    unflushed.forEach(
        (number, versions) -> {
          if (random.nextDouble() < lost) {
            set(number, versions.get(random.nextInt(versions.size())));
          }
        });
    unflushed.clear();
  }

  /** Returns a snapshot, which has no process and no fault. */
  public SimulatedDrive copy() {
    SimulatedDrive copy = new SimulatedDrive(sizeBytes, random.nextLong());
    copy.sectors.putAll(sectors);
    return copy;
  }

  /** Flips a bit in, or blanks, so many of the sectors that are in use. */
  public void damage(int count) {
    long[] numbers = sectors.keySet().stream().mapToLong(number -> number).sorted().toArray();
    for (int i = 0; i < count && numbers.length > 0; i++) {
      long number = numbers[random.nextInt(numbers.length)];
      byte[] bytes = bytesAt(number * SECTOR, SECTOR);
      bytes[random.nextInt(SECTOR)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
      set(number, random.nextBoolean() ? Sector.BLANK : Sector.of(bytes, 0));
    }
  }

  public void setFault(Fault fault) {
    this.fault = fault;
    if (attached != null && fault != Fault.HUNG) {
      attached.resume();
    }
  }

  byte[] bytesAt(long position, int length) {
    byte[] bytes = new byte[length];
    for (long number = position / SECTOR; number * SECTOR < position + length; number++) {
      Sector sector = sectors.get(number);
      if (sector != null) {
        int start = (int) (number * SECTOR + sector.offset() - position);
        int from = Math.max(0, start);
        int to = Math.min(length, start + sector.bytes().length);
        if (from < to) {
          System.arraycopy(sector.bytes(), from - start, bytes, from, to - from);
        }
      }
    }
    return bytes;
  }

  /** Replaces whole sectors, as if they had been written and flushed. */
  void load(long position, byte[] bytes) {
    for (int at = 0; at < bytes.length; at += SECTOR) {
      set((position + at) / SECTOR, Sector.of(bytes, at));
    }
  }

  private void store(Head.Write write, double share) {
    ByteBuffer bytes = write.bytes();
    for (int at = 0; at < bytes.remaining(); at += SECTOR) {
      if (share == 1 || random.nextDouble() < share) {
        long number = (write.position() + at) / SECTOR;
        Sector sector = Sector.of(bytes.array(), bytes.arrayOffset() + bytes.position() + at);
        Sector old = set(number, sector);
        if (old.bytes().length + sector.bytes().length > 0) {
          unflushed.computeIfAbsent(number, unused -> new ArrayList<>(1)).add(old);
        }
      }
    }
  }

  private Sector set(long number, Sector sector) {
    Sector old = sector.bytes().length == 0 ? sectors.remove(number) : sectors.put(number, sector);
    return old == null ? Sector.BLANK : old;
  }

  private final class Attachment implements Device {
    private final Scheduler scheduler;
    private final List<Head.Write> writing = new ArrayList<>();
    private final List<Runnable> hung = new ArrayList<>();
    private long nextReadNanos;

    Attachment(Scheduler scheduler) {
      this.scheduler = scheduler;
    }

    @Override
    public long sizeBytes() {
      return sizeBytes;
    }

    @Override
    public void execute(Runnable task) {
      after(0, task);
    }

    @Override
    public void read(long position, int length, Consumer<@Nullable ByteBuffer> done) {
      long waitNanos = Math.max(0, nextReadNanos - scheduler.nanos());
      nextReadNanos = scheduler.nanos() + waitNanos + READ_GAP_NANOS;
      call(
          waitNanos,
          () ->
              done.accept(
                  fault == Fault.BROKEN ? null : ByteBuffer.wrap(bytesAt(position, length))));
    }

    @Override
    public void write(long position, ByteBuffer bytes, Consumer<Boolean> done) {
      if ((position | bytes.remaining()) % BLOCK != 0 || position + bytes.remaining() > sizeBytes) {
        throw new IllegalArgumentException("a write must be of whole blocks of the device");
      }
      Head.Write write = new Head.Write(position, bytes);
      writing.add(write);
      call(
          bytes.remaining(),
          () -> {
            boolean works = fault != Fault.FULL && fault != Fault.BROKEN;
            writing.remove(write);
            store(write, works ? 1 : 0.5);
            done.accept(works);
          });
    }

    @Override
    public void flush(Consumer<Boolean> done) {
      callUnlessBroken(unflushed::clear, done);
    }

    @Override
    public void erase(Consumer<Boolean> done) {
      callUnlessBroken(
          () -> {
            sectors.clear();
            unflushed.clear();
          },
          done);
    }

    @Override
    public void close() {
      if (attached == this) {
        kill();
      }
    }

    @Override
    public String toString() {
      return "a simulated drive";
    }

    private void callUnlessBroken(Runnable effect, Consumer<Boolean> done) {
      call(
          0,
          () -> {
            if (fault != Fault.BROKEN) {
              effect.run();
            }
            done.accept(fault != Fault.BROKEN);
          });
    }

    private void call(long extraNanos, Runnable end) {
      after(
          extraNanos + (fault == Fault.SLOW ? SLOW_NANOS : CALL_NANOS),
          () -> {
            if (fault == Fault.HUNG) {
              hung.add(end);
            } else {
              end.run();
            }
          });
    }

    void resume() {
      hung.forEach(end -> call(0, end));
      hung.clear();
    }

    private void after(long nanos, Runnable task) {
      scheduler.schedule(
          nanos,
          () -> {
            if (attached == this) {
              task.run();
            }
          });
    }
  }
}
