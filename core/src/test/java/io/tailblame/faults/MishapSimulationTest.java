package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.disk.SimulatedDrive;
import io.tailblame.faults.Server.Read;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Rounds in which some servers are away, the rest take drops and have a mishap, and all then lose
 * power and return in any order. No confirmed drop may be undone. To replay a seed, or to try more
 * of them, pass {@code -Dseed.first=N -Dseed.count=M}.
 */
class MishapSimulationTest {
  private static final int ROUNDS = 4;
  private static final long DRIVE_BYTES = 1 << 20;
  private static final List<String> KEYS = IntStream.range(0, 40).mapToObj(it -> "k" + it).toList();

  enum Mishap {
    /** Another backend's values go round the logs, and a boot then ends early. */
    WRAPPED_LOGS,
    /** Changes to groups take the room for notes. */
    FULL_NOTES,
    /** The drops are made in a boot that lacks the disks. */
    MISSING_DISKS,
    /** The drops are made at a new server, which may be up before the others. */
    REPLACED_SERVERS
  }

  /** For each backend, the time of the latest write whose drop was confirmed. */
  private final Map<String, Long> dueNanos = new HashMap<>();

  private final List<Box> fleet = new ArrayList<>();
  private Cell cell;
  private Time time;
  private Random random;
  private List<Origin> origins;
  private int confirmed;

  static Stream<Arguments> mishapsAndSeeds() {
    long first = Long.getLong("seed.first", 1);
    return Stream.of(Mishap.values())
        .flatMap(
            mishap ->
                LongStream.range(first, first + Long.getLong("seed.count", 3))
                    .mapToObj(seed -> Arguments.of(mishap, seed)));
  }

  @ParameterizedTest(name = "{0}, seed {1}")
  @MethodSource("mishapsAndSeeds")
  void noMishapUndoesAConfirmedDrop(Mishap mishap, long seed) {
    cell = new Cell(seed);
    time = cell.time;
    random = cell.random;
    origins = IntStream.range(0, 8).mapToObj(it -> cell.addOrigin("b" + it)).toList();
    LongStream.range(0, 2 + seed % 3).forEach(unused -> addBox());
    startAll();

    for (int round = 0; round < ROUNDS; round++) {
      Origin origin = origins.get(round);
      Origin other = origins.get(ROUNDS + round);
      fillDisks(origin);
      switch (mishap) {
        case WRAPPED_LOGS -> wrapLogs(origin, other);
        case FULL_NOTES -> fillNotes(origin);
        case MISSING_DISKS -> bootWithoutDisks(origin);
        case REPLACED_SERVERS -> replaceAServer(origin);
      }
      fleet.forEach(this::cutPower);
      startAll();
      fleet.forEach(box -> read(box, origin));
    }

    assertThat(confirmed).isPositive();
  }

  private void wrapLogs(Origin origin, Origin filler) {
    cutPower(any(fleet));
    drop(any(running()), origin);
    if (random.nextBoolean()) {
      running().forEach(box -> box.server.engine.removeBackend(origin.name));
    }
    filler.paddingBytes = key -> 12_000;
    for (int page = 0; page < 60 * running().size(); page++) {
      String prefix = "p" + page + "-";
      any(running()).server.send(filler, prefix + 1, prefix + 2, prefix + 3, prefix + 4);
      time.pass(20 * MS);
    }
    List<Box> wrapped = running();
    wrapped.forEach(this::cutPower);
    wrapped.forEach(Box::failToBoot);
  }

  private void fillNotes(Origin origin) {
    fleet.forEach(Box::fillNotes);
    cutPower(any(fleet));
    drop(any(running()), origin);
  }

  private void bootWithoutDisks(Origin origin) {
    fleet.forEach(this::cutPower);
    List<SimulatedDrive> unmounted = fleet.stream().map(box -> box.drive).toList();
    fleet.forEach(box -> box.replaceDrive(DRIVE_BYTES));
    startAll();
    drop(any(fleet), origin);
    fleet.forEach(this::cutPower);
    IntStream.range(0, fleet.size()).forEach(it -> fleet.get(it).drive = unmounted.get(it));
  }

  private void replaceAServer(Origin origin) {
    List<Box> leaving = random.nextBoolean() ? List.copyOf(fleet) : List.of(any(fleet));
    leaving.forEach(this::cutPower);
    Box newcomer = addBox();
    running().forEach(box -> join(box.server));
    start(newcomer);
    time.pass(SECOND + random.nextLong(12 * SECOND));
    drop(newcomer, origin);
    if (leaving.size() > 1) {
      cutPower(newcomer);
      leaving.forEach(this::start);
      time.pass(3 * SECOND);
      leaving.forEach(box -> read(box, origin));
      start(newcomer);
      time.pass(3 * SECOND);
      drop(newcomer, origin);
    }
  }

  private Box addBox() {
    Box box = new Box(cell, "s" + fleet.size());
    box.replaceDrive(DRIVE_BYTES);
    fleet.add(box);
    return box;
  }

  private List<Box> running() {
    return fleet.stream().filter(box -> box.server != null).toList();
  }

  private void start(Box box) {
    box.start(random.nextDouble(0.996, 1.004), it -> it, this::join);
  }

  private void join(Server server) {
    server.pool.setMembers(fleet.stream().map(box -> box.name).toList());
  }

  private void startAll() {
    List<Box> order = new ArrayList<>(fleet);
    Collections.shuffle(order, random);
    for (Box box : order) {
      start(box);
      time.pass(random.nextLong(SECOND));
    }
    time.pass(3 * SECOND);
  }

  private void cutPower(Box box) {
    box.cutPower();
    running().forEach(peer -> peer.server.pool.unreachable(box.name));
  }

  private void fillDisks(Origin origin) {
    fleet.forEach(box -> read(box, origin));
    time.pass(6 * SECOND);
  }

  /** The feed never names a dropped key, so nothing is due unless the drop is confirmed. */
  private void drop(Box box, Origin origin) {
    KEYS.forEach(origin::writeUnannounced);
    long writtenNanos = time.now() + 1;
    (random.nextBoolean() ? List.of("{}*") : KEYS).forEach(key -> box.server.drop(origin, key));
    box.server.engine.confirmDrops(
        safe -> {
          if (safe) {
            confirmed++;
            dueNanos.put(origin.name, writtenNanos);
          }
        });
    time.pass(2 * SECOND + random.nextLong(SECOND));
  }

  private void read(Box box, Origin origin) {
    List<Read> reads = KEYS.stream().map(key -> new Read(origin, key)).toList();
    reads.forEach(read -> read.mayPassItsBound = true);
    box.server.send(reads);
    time.pass(200 * MS);
    long writtenNanos = dueNanos.getOrDefault(origin.name, 0L);
    assertThat(reads).allMatch(read -> origin.heldAfter(read.key, read.content, writtenNanos));
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
