package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.faults.Server.Read;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A fleet with faulty disks that loses power again and again, under writes that only a drop tells
 * of. Two seconds after a drop is confirmed, no server may give the old value. To replay a seed, or
 * to try more of them, pass {@code -Dseed.first=N -Dseed.count=M}.
 */
class PowerCutSimulationTest {
  private static final long RUN_NANOS = 90 * SECOND;
  private static final int KEYS = 1500;
  private static final int GROUPS = 300;

  /** For each key, the time of the latest write that a lookup must see. */
  private final Map<String, Long> dueNanos = new HashMap<>();

  private final Set<Box> down = new HashSet<>();
  private Cell cell;
  private Time time;
  private Random random;
  private Origin origin;
  private List<Box> fleet;
  private int confirmed;

  static LongStream seeds() {
    long first = Long.getLong("seed.first", 1);
    return LongStream.range(first, first + Long.getLong("seed.count", 4));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noPowerCutUndoesAConfirmedDrop(long seed) {
    cell = new Cell(seed);
    time = cell.time;
    random = cell.random;
    origin = cell.addOrigin("stock");
    origin.paddingBytes = key -> seed % 2 == 0 ? 0 : 12_000;
    List<String> names = List.of("a1", "b1", "c1", "a2").subList(0, 1 + (int) (seed % 4));
    fleet = names.stream().map(name -> new Box(cell, name)).toList();
    fleet.forEach(this::start);
    time.pass(2 * SECOND);

    repeat(5 * MS, this::readPage);
    repeat(40 * MS, this::writeAndDrop);
    repeat(40 * MS, () -> write(any(fleet), /* drops= */ false));
    repeat(6 * SECOND, this::spoilADrive);
    repeat(5 * SECOND, this::endSome);
    time.pass(RUN_NANOS + 5 * SECOND);

    assertThat(confirmed).isGreaterThan(200);
    assertThat(fleet.stream().mapToLong(Box::diskHits).sum()).isPositive();
  }

  private void start(Box box) {
    down.remove(box);
    List<String> names = fleet.stream().map(each -> each.name).toList();
    box.start(random.nextDouble(0.996, 1.004), it -> it, server -> server.placeAmong(names));
  }

  /** A real server opens its port only then. */
  private static boolean isReady(Box box) {
    return box.server != null
        && !box.server.engine.isReplaying()
        && !box.server.engine.mayHaveMissedDrops();
  }

  private void readPage() {
    Box box = any(fleet);
    if (!isReady(box)) {
      return;
    }
    List<Read> reads = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      Read read = new Read(origin, key(random.nextInt(KEYS)));
      read.mayPassItsBound = true; // The bound counts from the confirmation, and not the write.
      reads.add(read);
      long writtenNanos = dueNanos.getOrDefault(read.key, 0L);
      time.after(SECOND, () -> check(box, read, writtenNanos));
    }
    box.server.send(reads);
  }

  private void check(Box box, Read read, long writtenNanos) {
    cell.require(
        !read.content.startsWith("v") || origin.heldAfter(read.key, read.content, writtenNanos),
        "a confirmed drop or a change is not undone",
        box.name + " " + read + ", written at " + writtenNanos / 1e9);
  }

  private void writeAndDrop() {
    Box box = any(fleet);
    if (isReady(box)) {
      write(box, /* drops= */ true);
    }
  }

  /** The feed never names a dropped key, so nothing is due unless the drop is confirmed. */
  private void write(Box box, boolean drops) {
    int first = random.nextInt(KEYS);
    boolean group = random.nextInt(5) == 0;
    String change = group ? "{g" + first % GROUPS + "}*" : key(first);
    List<String> keys =
        IntStream.range(0, KEYS)
            .filter(each -> group ? each % GROUPS == first % GROUPS : each == first)
            .mapToObj(PowerCutSimulationTest::key)
            .toList();
    keys.forEach(origin::writeUnannounced);
    long writtenNanos = time.now() + 1;
    Runnable acknowledge =
        () ->
            time.after(
                2 * SECOND,
                () -> keys.forEach(key -> dueNanos.merge(key, writtenNanos, Math::max)));
    if (!drops) {
      origin.announce(change);
      acknowledge.run();
      return;
    }
    box.server.drop(origin, change);
    box.server.engine.confirmDrops(
        safe -> {
          if (safe) {
            confirmed++;
            acknowledge.run();
            if (random.nextInt(300) == 0) {
              time.after(0, () -> end(fleet, /* power= */ true));
            }
          }
        });
  }

  private void spoilADrive() {
    Box box = any(fleet);
    if (random.nextInt(8) == 0) {
      box.drive.damage(1);
      return;
    }
    box.spoilDrive(true);
    time.after(random.nextLong(4 * SECOND), () -> box.spoilDrive(false));
  }

  private void endSome() {
    end(random.nextBoolean() ? fleet : List.of(any(fleet)), random.nextInt(3) > 0);
  }

  private void end(List<Box> boxes, boolean power) {
    boolean cleanly = !power && random.nextBoolean();
    for (Box box : boxes) {
      if (power) {
        box.cutPower();
      } else {
        box.end(cleanly);
      }
      if (down.add(box)) {
        time.after(random.nextLong(SECOND), () -> start(box));
      }
    }
  }

  private static String key(int number) {
    return "{g" + number % GROUPS + "}k" + number;
  }

  private void repeat(long meanGapNanos, Runnable task) {
    time.after(
        (long) (meanGapNanos * random.nextExponential()),
        () -> {
          if (time.now() < RUN_NANOS) {
            task.run();
            repeat(meanGapNanos, task);
          }
        });
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
