package io.tailblame.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.time.Scheduler;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A simulated drive in virtual time, and the process that has it now. */
final class Rig implements Scheduler {
  static final long PATIENCE_NANOS = MILLISECONDS.toNanos(20);
  static final byte[] NO_STAMP = {};

  private record Task(long dueNanos, long number, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::number));
  private final SplittableRandom random;
  private long nanos;
  private long scheduled;

  SimulatedDrive drive;
  String secret = "a secret";
  long writeBytesPerSecond = 1 << 30;
  long maxIndexBytes = 16 << 20;
  Keeper keeper = Keeper.OF_READ_VALUES;
  Disk disk;
  Shelf shelf;

  Rig(long sizeBytes, long seed) {
    drive = new SimulatedDrive(sizeBytes, seed);
    random = new SplittableRandom(seed);
  }

  DiskSettings settings() {
    return new DiskSettings(
        secret.getBytes(UTF_8), writeBytesPerSecond, maxIndexBytes, PATIENCE_NANOS, random.split());
  }

  /** Starts a process, in the place of any that is running. */
  Rig start() {
    disk = await(Disk.open(drive.attach(this), this, settings()));
    shelf = disk.shelf("reviews", keeper);
    return this;
  }

  void reboot() {
    drive.cutPower();
    start();
  }

  void sync() {
    await(disk.sync());
  }

  boolean put(String key, String value) {
    return shelf.put(Key.of(key), Value.wrap(value.getBytes(UTF_8)), NO_STAMP);
  }

  /** Writes values that nobody reads. */
  void churn(long bytes) {
    for (long done = 0; done < bytes; done += 4096) {
      shelf.put(Key.of("junk" + scheduled), Value.wrap(new byte[4000]), NO_STAMP);
      pass(MILLISECONDS.toNanos(2));
      scheduled++;
    }
  }

  @Nullable String get(String key) {
    Shelf.Found found = read(shelf, Key.of(key));
    return found == null ? null : new String(found.value().bytes(), UTF_8);
  }

  Shelf.@Nullable Found read(Shelf from, Key key) {
    CompletableFuture<Shelf.Found> found = new CompletableFuture<>();
    return from.read(key, found::complete) ? await(found) : null;
  }

  static ByteBuffer bytes(String text) {
    return ByteBuffer.wrap(text.getBytes(UTF_8));
  }

  static String text(ByteBuffer bytes) {
    return UTF_8.decode(bytes).toString();
  }

  <T> T await(CompletableFuture<T> future) {
    long deadline = nanos + SECONDS.toNanos(600);
    while (!future.isDone() && nanos < deadline && step()) {}
    assertThat(future).isDone();
    return future.join();
  }

  void pass(long passingNanos) {
    long end = nanos + passingNanos;
    while (!tasks.isEmpty() && tasks.peek().dueNanos() <= end) {
      step();
    }
    nanos = end;
  }

  /** Runs the next task, and returns whether there was one. */
  boolean step() {
    Task task = tasks.poll();
    if (task != null) {
      nanos = task.dueNanos();
      task.action().run();
    }
    return task != null;
  }

  @Override
  public long nanos() {
    return nanos;
  }

  @Override
  public Timer schedule(long delayNanos, Runnable action) {
    Task task = new Task(nanos + delayNanos, scheduled++, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }
}
