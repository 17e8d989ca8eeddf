package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.disk.SimulatedDrive.Fault;
import io.tailblame.faults.Server.Read;
import io.tailblame.internal.stats.Counter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Servers with disks that lose power. Any old value would break the cell's invariants. */
class PowerCutTest {
  private static final String KEY = "{g}dropped";
  private static final String[] OTHERS =
      IntStream.range(0, 60).mapToObj(rank -> "{o" + rank + "}k").toArray(String[]::new);

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");
  private final Box a = new Box(cell, "a");
  private final Box b = new Box(cell, "b");
  private final Box c = new Box(cell, "c");
  private List<Box> fleet = List.of(a, b, c);

  private void fill() {
    start(fleet.toArray(Box[]::new));
    time.pass(5 * SECOND);
    for (Box box : fleet) {
      box.server.send(origin, OTHERS);
      box.server.read(origin, KEY);
      time.pass(SECOND);
    }
    time.pass(3 * SECOND);
  }

  private void start(Box... boxes) {
    for (Box box : boxes) {
      box.start(1, settings -> settings, this::join);
    }
    time.pass(2 * SECOND);
  }

  private void join(Server server) {
    if (cell.pools) {
      server.pool.setMembers(fleet.stream().map(box -> box.name).toList());
    }
  }

  private void cutPowerToAll() {
    fleet.forEach(Box::cutPower);
    time.pass(3 * SECOND);
  }

  private void rebootAll() {
    cutPowerToAll();
    start(fleet.toArray(Box[]::new));
  }

  /** Returns whether the drop was confirmed. The task runs at that instant. */
  private boolean drop(Box box, String dropped, Runnable task) {
    origin.writeUnannounced(KEY);
    box.server.drop(origin, dropped);
    List<Boolean> answers = new ArrayList<>();
    box.server.engine.confirmDrops(
        safe -> {
          answers.add(safe);
          task.run();
        });
    time.pass(3 * SECOND);
    assertThat(answers).hasSize(1);
    return answers.get(0);
  }

  private void dropAndCutPower(String dropped) {
    assertThat(drop(a, dropped, () -> fleet.forEach(Box::cutPower))).isTrue();
  }

  /** Returns how many fetches it takes to read the keys that have not changed. */
  private int fetchesToReadOthersAt(Box box) {
    int before = fetches();
    List<Read> reads = box.server.send(origin, OTHERS);
    time.pass(100 * MS);
    assertThat(reads).allMatch(read -> read.content.startsWith("v"));
    return fetches() - before;
  }

  private int fetches() {
    return cell.servers.values().stream().mapToInt(server -> server.fetches).sum();
  }

  private void assertTheNewValueAt(Box... boxes) {
    assertThat(Stream.of(boxes).map(box -> box.server.read(origin, KEY).content))
        .containsOnly("v1");
  }

  @ParameterizedTest
  @ValueSource(strings = {KEY, "{g}*"})
  void aRebootKeepsEveryValueButThoseThatChangedMeanwhile(String change) {
    fill();
    cutPowerToAll();
    origin.writeUnannounced(KEY);
    origin.announce(change);
    start(a, b, c);

    assertTheNewValueAt(a, b, c);
    assertThat(fetchesToReadOthersAt(a)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {KEY, "{g}*"})
  void aChangeThatWasAppliedLongBeforeTheRebootIsNotUndone(String change) {
    fill();
    origin.writeUnannounced(KEY);
    origin.announce(change);
    time.pass(10 * SECOND);
    rebootAll();

    assertTheNewValueAt(a, b, c);
    assertThat(fetchesToReadOthersAt(a)).isZero();
  }

  @Test
  void aFeedThatWasResetMeanwhileEndsEveryValue() {
    fill();
    cutPowerToAll();
    origin.writeUnannounced(KEY);
    origin.restart();
    start(a, b, c);

    assertTheNewValueAt(a, b, c);
  }

  @ParameterizedTest
  @ValueSource(strings = {KEY, "{g}*"})
  void aConfirmedDropOutlivesAPowerCutOfTheWholeFleet(String dropped) {
    fill();
    dropAndCutPower(dropped);
    start(a, b, c);

    assertTheNewValueAt(c, b, a);
    assertThat(fetchesToReadOthersAt(b)).isZero();
  }

  @Test
  void aLoneServersConfirmedDropOutlivesAPowerCut() {
    fleet = List.of(a);
    fill();
    dropAndCutPower(KEY);
    start(a);

    assertTheNewValueAt(a);
    assertThat(fetchesToReadOthersAt(a)).isZero();
  }

  @Test
  void noDiskIsReadUntilEveryPeerIsBack() {
    fill();
    Stream.of(b, c).forEach(box -> box.drive.setFault(Fault.HUNG));
    dropAndCutPower(KEY);
    Stream.of(b, c).forEach(box -> box.drive.setFault(Fault.NONE));
    start(b, c);
    time.pass(100 * SECOND);

    assertTheNewValueAt(b, c);
    start(a);
    assertThat(fetchesToReadOthersAt(a)).isZero();
  }

  @Test
  void aPeerThatIsBackWithoutTheOnlyDiskThatHadADropEndsEveryValue() {
    fill();
    Stream.of(b, c).forEach(box -> box.drive.setFault(Fault.HUNG));
    dropAndCutPower(KEY);
    Stream.of(b, c).forEach(box -> box.drive.setFault(Fault.NONE));
    a.replaceDrive();
    start(a, b, c);

    assertTheNewValueAt(b, c, a);
  }

  @ParameterizedTest
  @EnumSource(names = {"HUNG", "SLOW", "FULL", "BROKEN"})
  void aDropAtAServerWhoseDiskHasFailedOutlivesAPowerCut(Fault fault) {
    fill();
    a.drive.setFault(fault);
    dropAndCutPower(KEY);
    a.drive.setFault(Fault.NONE);
    start(a, b, c);

    assertTheNewValueAt(a, b, c);
  }

  @Test
  void aDropOutlivesAPowerCutAfterWhichItsServerHasAnOldDisk() {
    fill();
    a.takeSnapshot();
    dropAndCutPower(KEY);
    a.restoreSnapshot();
    start(a, b, c);

    assertTheNewValueAt(a, b, c);
  }

  @Test
  void aDropIsNotConfirmedWhileEveryDiskHangs() {
    fill();
    fleet.forEach(box -> box.drive.setFault(Fault.HUNG));

    assertThat(drop(a, KEY, () -> {})).isFalse();
    assertTheNewValueAt(a, b, c);

    long sentNanos = time.now();
    Runnable atOnce = () -> assertThat(time.now() - sentNanos).isLessThan(MS);
    assertThat(drop(a, KEY, atOnce)).as("pages may wait behind the reply").isFalse();

    Stream.of(b, c).forEach(box -> box.drive.setFault(Fault.NONE));
    time.pass(SECOND);
    assertThat(List.of(drop(a, KEY, () -> {}), drop(a, KEY, () -> {}))).endsWith(true);
  }

  @Test
  void anOldDiskCatchesUpFromPeersThatLivedOn() {
    fill();
    fleet.forEach(Box::takeSnapshot);
    assertThat(drop(a, KEY, () -> {})).isTrue();
    for (Box box : fleet) {
      box.cutPower();
      box.restoreSnapshot();
      start(box);
    }

    assertTheNewValueAt(a, b, c);
    assertThat(fetchesToReadOthersAt(a)).isZero();
  }

  @Test
  void aServerInNoCellThatHasKeptItsMemoryEmptiesAnOldDisk() {
    fleet = List.of(a);
    cell.pools = false;
    fill();
    a.takeSnapshot();
    assertThat(drop(a, KEY, () -> a.end(false))).isTrue();
    a.restoreSnapshot();
    start(a);

    assertTheNewValueAt(a);
  }

  @Test
  void aBackendThatWasNotOpenWhenADropWasFoundLostStartsEmptyLater() {
    fill();
    Stream.of(b, c).forEach(box -> box.drive.setFault(Fault.HUNG));
    dropAndCutPower(KEY);
    Stream.of(b, c).forEach(box -> box.drive.setFault(Fault.NONE));
    a.replaceDrive();
    cell.origins.clear();
    start(a, b, c);
    time.pass(3 * SECOND);
    cell.origins.put(origin.name, origin);
    rebootAll();

    assertTheNewValueAt(b, c, a);
  }

  /** Only one of the two is the key's home, and has it on its disk. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aPeerThatRemovesABackendAndAddsItAgainStillHasItsDrops(int index) {
    fleet = List.of(a, b);
    Box away = fleet.get(index);
    Box stays = fleet.get(1 - index);
    fill();
    away.cutPower();
    assertThat(drop(stays, KEY, () -> {})).isTrue();
    stays.server.engine.removeBackend(origin.name);
    time.pass(SECOND);
    stays.shutDown();
    start(stays);
    start(away);

    assertTheNewValueAt(away, stays);
    assertThat(fetchesToReadOthersAt(away)).isLessThan(OTHERS.length);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aServerThatHasFoundDropsLostVouchesForNoPeersDisk(int index) {
    fleet = List.of(a, b);
    Box first = fleet.get(index);
    Box second = fleet.get(1 - index);
    fill();
    fleet.forEach(Box::cutPower);
    fleet.forEach(box -> join(box.startWithNoDisk()));
    time.pass(2 * SECOND);
    assertThat(drop(first, KEY, () -> fleet.forEach(Box::cutPower))).isTrue();
    join(second.startWithNoDisk());
    start(first);
    time.pass(2 * SECOND);
    second.cutPower();
    start(second);

    assertTheNewValueAt(second, first);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void theLastServerToGoDownStillWaitsForItsPeer(int index) {
    fleet = List.of(a, b);
    Box first = fleet.get(index);
    Box last = fleet.get(1 - index);
    fill();
    first.cutPower();
    time.pass(30 * SECOND);
    last.cutPower();
    start(first);
    drop(first, KEY, first::cutPower);
    start(last);
    time.pass(10 * SECOND);

    assertTheNewValueAt(last);
  }

  /** After 10 minutes the others have taken {@code c} off their rolls, and will not wait for it. */
  private void cutPowerAfterLosingOne(int seconds) {
    fill();
    c.cutPower();
    Stream.of(a, b).forEach(box -> box.server.pool.unreachable(c.name));
    time.pass(20 * SECOND);
    // The key's next home puts it on its disk.
    Stream.of(a, b).forEach(box -> box.server.sendFresh(origin, KEY));
    time.pass((seconds - 20) * SECOND);
    cutPowerToAll();
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 620})
  void aServerThatCameBackAloneConfirmsNoDropThatItsNextPowerCutCouldUndo(int seconds) {
    cutPowerAfterLosingOne(seconds);
    start(c);
    assertThat(drop(c, KEY, () -> {})).isFalse();

    start(a, b);
    assertThat(drop(c, KEY, () -> fleet.forEach(Box::cutPower))).isTrue();
    start(a, b);
    assertThat(Stream.of(a, b).map(box -> box.server.read(origin, KEY).content)).containsOnly("v2");
  }

  @Test
  void twoServersThatCameBackWithoutTheRestConfirmNoDropForEachOther() {
    fill();
    cutPowerToAll();
    start(a, b);

    assertThat(drop(a, KEY, () -> {})).isFalse();
    time.pass(600 * SECOND);
    assertThat(drop(a, KEY, () -> {})).as("the other has been given up").isTrue();
  }

  @Test
  void aFleetThatHadLostAServerKeepsItsDisksAndConfirmsDrops() {
    assertTwoKeepTheirDisksAndConfirmDrops(620);
  }

  @Test
  @ExpectedToFail("a server that was lost under 10 minutes before a power cut is waited for")
  void aFleetThatHadJustLostAServerKeepsItsDisksAndConfirmsDrops() {
    assertTwoKeepTheirDisksAndConfirmDrops(40);
  }

  @ParameterizedTest(name = "{0} servers, after all have crashed: {1}")
  @CsvSource({"3, false", "3, true", "6, true"})
  void dropsAreConfirmedWhileServersRestartInTurnAndOneIsAlwaysDown(int count, boolean allCrash) {
    fleet =
        Stream.of("a", "b", "c", "d", "e", "f").limit(count).map(it -> new Box(cell, it)).toList();
    fill();
    if (allCrash) {
      fleet.forEach(box -> box.end(false));
      start(fleet.subList(1, count).toArray(Box[]::new));
    }

    for (int turn = 0; turn < 2 * count; turn++) {
      Box back = fleet.get(turn % count);
      fleet.get((turn + 1) % count).end(/* cleanly= */ turn % 2 == 0);
      if (back.server == null) {
        start(back);
      }

      assertThat(drop(back, KEY, () -> {})).isTrue();
    }
  }

  private void assertTwoKeepTheirDisksAndConfirmDrops(int secondsAfterTheLoss) {
    cutPowerAfterLosingOne(secondsAfterTheLoss);
    start(a, b);

    assertThat(fetchesToReadOthersAt(a)).isLessThan(OTHERS.length);
    assertThat(drop(a, KEY, () -> {})).isTrue();
  }

  /** Only one of the three is the key's home, and has it on its disk. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aServerWaitsForAPeerThatJoinedWhileItWasOff(int index) {
    fill();
    Box away = fleet.get(index);
    List<Box> rest = fleet.stream().filter(box -> box != away).toList();
    away.cutPower();
    Box newcomer = new Box(cell, "d");
    fleet = List.of(a, b, c, newcomer);
    rest.forEach(box -> join(box.server));
    start(newcomer);
    time.pass(20 * SECOND);
    rest.forEach(box -> box.drive.setFault(Fault.HUNG));
    assertThat(drop(newcomer, KEY, () -> fleet.forEach(Box::cutPower))).isTrue();
    rest.forEach(box -> box.drive.setFault(Fault.NONE));
    start(a, b, c);

    assertTheNewValueAt(away);
    start(newcomer);
    assertThat(fetchesToReadOthersAt(away)).isLessThan(OTHERS.length);
  }

  @Test
  void aDropWhileEveryServerRanWithoutItsDiskOutlivesAReboot() {
    fill();
    cutPowerToAll();
    fleet.forEach(box -> join(box.startWithNoDisk()));
    time.pass(2 * SECOND);
    drop(a, KEY, () -> {});
    rebootAll();

    assertTheNewValueAt(a, b, c);
  }

  @Test
  void aServerThatWasCutOffBeforeThePowerFailedStillWaitsForItsPeers() {
    fill();
    for (Box other : List.of(a, b)) {
      cell.peerWire(other.name, c.name).lose(1);
      cell.peerWire(c.name, other.name).lose(1);
    }
    time.pass(5 * SECOND);
    c.server.sendFresh(origin, KEY);
    time.pass(30 * SECOND);
    dropAndCutPower(KEY);
    start(c);
    time.pass(10 * SECOND);

    assertTheNewValueAt(c);
  }

  @Test
  void aDiskThatALaterProcessWentWithoutStartsEmpty() {
    fleet = List.of(a);
    fill();
    a.shutDown();
    a.startWithNoDisk();
    time.pass(SECOND);
    assertThat(drop(a, KEY, () -> a.end(false))).isTrue();
    start(a);

    assertTheNewValueAt(a);
    assertThat(a.count(Counter.DISK_HITS)).isZero();
  }

  @Test
  void aCrashWhileTheDiskHangsLeavesItToCatchUpFromMemory() {
    fleet = List.of(a);
    fill();
    a.drive.setFault(Fault.HUNG);
    drop(a, KEY, () -> {});
    origin.write(OTHERS[0]);
    time.pass(3 * SECOND);
    a.end(false);
    a.drive.setFault(Fault.NONE);
    start(a);
    time.pass(3 * SECOND);
    rebootAll();

    assertTheNewValueAt(a);
    assertThat(fetchesToReadOthersAt(a)).isOne();
  }

  @Test
  void aFleetThatWasShutDownKeepsItsValuesThroughAReboot() {
    fill();
    fleet.forEach(Box::shutDown);
    rebootAll();

    assertThat(fetchesToReadOthersAt(b)).isZero();
  }

  @Test
  void changesToAnyNumberOfOtherGroupsEndNoValue() {
    fleet = List.of(a);
    fill();
    origin.writeUnannounced(KEY);
    origin.announce("{g}*");
    for (int group = 0; group < 500_000; group++) {
      origin.announce("{n" + group + "}*");
      if (group % 1000 == 0) {
        time.pass(250 * MS);
      }
    }
    time.pass(5 * SECOND);
    assertThat(fetchesToReadOthersAt(a)).isZero();
    rebootAll();

    assertThat(fetchesToReadOthersAt(a)).isZero();
    assertTheNewValueAt(a);
  }

  @ParameterizedTest
  @EnumSource(names = {"HUNG", "SLOW", "BROKEN"})
  void aDiskThatFailsMakesNoPageLate(Fault fault) {
    fill();
    rebootAll();
    fleet.forEach(box -> box.drive.setFault(fault));

    Consumer<String> readInTime =
        key -> assertThat(a.server.read(origin, key).tookNanos).isLessThan(60 * MS);
    Stream.of(OTHERS).forEach(readInTime);
  }

  @Test
  void entriesThatCameWhileTheDiskFailedAreWrittenOnceItWorks() {
    fleet = List.of(a);
    a.drive.setFault(Fault.FULL);
    fill();
    a.drive.setFault(Fault.NONE);
    time.pass(60 * SECOND);
    rebootAll();

    assertThat(fetchesToReadOthersAt(a)).isZero();
  }
}
