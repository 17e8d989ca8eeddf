package io.tailblame.disk;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.disk.DiskUsage.Origin;
import io.tailblame.disk.SimulatedDrive.Fault;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Makes random calls through kills, power cuts and faults, and holds the disk to {@link Disk}'s
 * order. After each call, a note records how many there have been. What a later process finds must
 * be the model as of that many calls, or one more. {@code -Ddisk.seeds=N} gives a longer run.
 */
final class DiskSimulationTest {
  private static final List<String> SHELVES = List.of("reviews", "pricing");
  private static final int COUNT = 0;
  private static final int LIST = 1;

  private enum Kind {
    PUT,
    REMOVE,
    CLEAR,
    APPEND,
    REPLACE
  }

  private record Call(Kind kind, int shelf, int key, long version) {}

  /** The versions that each shelf may hold, and the numbers in its list. */
  private static final class Model {
    final List<Map<Integer, Long>> values = List.of(new HashMap<>(), new HashMap<>());
    final List<List<Long>> lists = List.of(new ArrayList<>(), new ArrayList<>());

    void apply(Call call) {
      switch (call.kind()) {
        case PUT -> values.get(call.shelf()).put(call.key(), call.version());
        case REMOVE -> values.get(call.shelf()).remove(call.key());
        case CLEAR -> values.get(call.shelf()).clear();
        case APPEND -> lists.get(call.shelf()).add(call.version());
        case REPLACE -> {
          lists.get(call.shelf()).clear();
          lists.get(call.shelf()).add(call.version());
        }
      }
    }
  }

  private final List<Call> calls = new ArrayList<>();
  private final List<Shelf> shelves = new ArrayList<>();
  private SplittableRandom random;
  private Rig rig;
  private Model model = new Model();
  private int keys;
  private int maxValueBytes;
  private long version;
  private int synced;
  private boolean mayLoseAll;
  private boolean damaged;
  private int hits;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("disk.seeds", 16));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aLaterProcessFindsOnePointInTheOrderOfCalls(long seed) {
    random = new SplittableRandom(seed);
    rig = new Rig(1 << 20, seed);
    keys = random.nextBoolean() ? 150 : 3000;
    maxValueBytes = random.nextBoolean() ? 500 : 9000;
    rig.keeper = (key, stamp, sizeBytes, reads) -> reads + (key.hash() & 1);
    start();
    for (int life = 0; life < 25; life++) {
      boolean faulty = random.nextInt(5) == 0;
      for (int left = random.nextInt(random.nextBoolean() ? 30 : 3000); left > 0; left--) {
        act(faulty);
      }
      crash();
      start();
      checkRecovery();
    }
    assertThat(hits).isPositive();
  }

  private void start() {
    rig.maxIndexBytes = random.nextInt(4) == 0 ? 0 : 1 << 20;
    rig.start();
    shelves.clear();
    SHELVES.forEach(name -> shelves.add(rig.disk.shelf(name, rig.keeper)));
  }

  private void act(boolean faulty) {
    int shelf = random.nextInt(SHELVES.size());
    int key = random.nextInt(1 + random.nextInt(keys));
    int dice = random.nextInt(1000);
    if (dice < 500) {
      call(new Call(Kind.PUT, shelf, key, ++version));
    } else if (dice < 650) {
      call(new Call(Kind.REMOVE, shelf, key, 0));
    } else if (dice < 660) {
      boolean replaces = model.lists.get(shelf).size() > 100 || random.nextInt(50) == 0;
      call(new Call(replaces ? Kind.REPLACE : Kind.APPEND, shelf, 0, ++version));
    } else if (dice < 661) {
      call(new Call(Kind.CLEAR, shelf, 0, 0));
    } else if (dice < 680) {
      int count = calls.size();
      var unused = rig.disk.sync().thenRun(() -> synced = Math.max(synced, count));
    } else if (dice < 682) {
      var unused = rig.disk.sweep();
    } else if (dice < 688 && faulty) {
      Fault fault = List.of(Fault.values()).get(random.nextInt(Fault.values().length));
      rig.drive.setFault(random.nextBoolean() ? fault : Fault.NONE);
      mayLoseAll |= fault == Fault.FULL || fault == Fault.BROKEN;
      rig.pass(MILLISECONDS.toNanos(random.nextInt(1500)));
    } else {
      shelves.get(shelf).read(key(key), found -> check(found, shelf, key));
    }
    for (int steps = random.nextInt(3); steps > 0; steps--) {
      rig.step();
    }
  }

  private void call(Call call) {
    Shelf shelf = shelves.get(call.shelf());
    switch (call.kind()) {
      case PUT -> shelf.put(key(call.key()), value(call.version()), number(call.version()).array());
      case REMOVE -> shelf.remove(key(call.key()).hash());
      case CLEAR -> shelf.clear();
      case APPEND -> assertThat(shelf.appendToNote(LIST, number(call.version()))).isTrue();
      case REPLACE -> assertThat(shelf.replaceNote(LIST, number(call.version()))).isTrue();
    }
    model.apply(call);
    calls.add(call);
    shelves.get(0).replaceNote(COUNT, number(calls.size()));
  }

  private void crash() {
    mayLoseAll |= rig.disk.usage().discards() > 0;
    if (random.nextInt(3) == 0) {
      rig.drive.kill();
    } else {
      rig.drive.cutPower();
    }
    rig.drive.setFault(Fault.NONE);
    if (random.nextInt(8) == 0) {
      rig.drive.damage(1 + random.nextInt(5));
      mayLoseAll = true;
      damaged = true;
    }
  }

  private void checkRecovery() {
    Origin origin = rig.disk.usage().origin();
    ByteBuffer note = shelves.get(0).note(COUNT);
    int count = note.hasRemaining() ? (int) note.getLong() : 0;
    if (origin == Origin.RECOVERED) {
      assertThat(count).isGreaterThanOrEqualTo(synced);
    } else {
      assertThat(mayLoseAll || synced == 0).as("it started %s", origin).isTrue();
      assertThat(origin == Origin.NEW || damaged).as("it started %s", origin).isTrue();
      assertThat(rig.disk.names()).isEmpty();
      assertThat(rig.disk.usage().values()).isZero();
      calls.clear();
      // The damage is there until the new log has replaced it.
      var unused = rig.disk.sync().thenRun(() -> damaged = false);
    }
    model = new Model();
    calls.subList(0, count).forEach(model::apply);
    // The call after the count may have been logged too. Making it again settles the matter.
    Call next = count < calls.size() ? calls.get(count) : null;
    calls.subList(count, calls.size()).clear();
    if (next != null && next.kind() != Kind.APPEND) {
      call(next);
    } else if (next != null && !listOn(next.shelf()).equals(model.lists.get(next.shelf()))) {
      model.apply(next);
      calls.add(next);
      shelves.get(0).replaceNote(COUNT, number(calls.size()));
    }
    synced = count;
    mayLoseAll = damaged;
    for (int shelf = 0; shelf < shelves.size(); shelf++) {
      assertThat(listOn(shelf)).isEqualTo(model.lists.get(shelf));
      for (int key = 0; key < keys; key++) {
        if (shelves.get(shelf).mayHold(key(key).hash())) {
          assertThat(model.values.get(shelf)).containsKey(key);
          check(rig.read(shelves.get(shelf), key(key)), shelf, key);
        }
      }
    }
    assertThat(shelves.get(0).bytes() + shelves.get(1).bytes())
        .isEqualTo(rig.disk.usage().heldBytes())
        .isBetween(0L, 1L << 20);
  }

  private void check(Shelf.Found found, int shelf, int key) {
    if (found != null) {
      Long expected = model.values.get(shelf).get(key);
      assertThat(ByteBuffer.wrap(found.stamp()).getLong()).isEqualTo(expected);
      assertThat(ByteBuffer.wrap(found.value().bytes()))
          .isEqualTo(ByteBuffer.wrap(value(expected).bytes()));
      hits++;
    }
  }

  private List<Long> listOn(int shelf) {
    List<Long> list = new ArrayList<>();
    for (ByteBuffer note = shelves.get(shelf).note(LIST); note.hasRemaining(); ) {
      list.add(note.getLong());
    }
    return list;
  }

  private static Key key(int key) {
    return Key.of("product:" + key);
  }

  private Value value(long of) {
    SplittableRandom content = new SplittableRandom(of);
    byte[] bytes = new byte[content.nextInt(maxValueBytes)];
    content.nextBytes(bytes);
    return Value.wrap(bytes);
  }

  private static ByteBuffer number(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(0, number);
  }
}
