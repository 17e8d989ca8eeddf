package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.disk.SimulatedDrive;
import io.tailblame.disk.SimulatedDrive.Fault;
import io.tailblame.internal.peer.MessageKind;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Note.Topic;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a server kept is not served until it is proved to have every confirmed drop. */
class QuarantineTest {
  private static final String[] KEYS = keys("k", 60);
  private static final String[] OTHERS = keys("other", 60);
  private static final long SMALL_DRIVE_BYTES = 1 << 20;

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");
  private final Box a = new Box(cell, "a");
  private final Box b = new Box(cell, "b");
  private final Box c = new Box(cell, "c");
  private final Box d = new Box(cell, "d");
  private final Box e = new Box(cell, "e");
  private List<Box> fleet = List.of(a, b, c);
  private boolean withDisks = true;

  private static String[] keys(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(rank -> prefix + rank).toArray(String[]::new);
  }

  private void start(Box... boxes) {
    for (Box box : boxes) {
      if (withDisks) {
        box.start(1, settings -> settings, this::join);
      } else {
        join(box.startWithNoDisk());
      }
    }
    time.pass(2 * SECOND);
  }

  private void join(Server server) {
    if (cell.pools) {
      server.engine.expectServers(fleet.size());
      server.pool.setMembers(fleet.stream().map(box -> box.name).toList());
    }
  }

  private void fill(Box... boxes) {
    start(boxes);
    time.pass(5 * SECOND);
    for (Box box : boxes) {
      box.server.send(origin, KEYS);
      box.server.send(origin, OTHERS);
      time.pass(SECOND);
    }
    time.pass(6 * SECOND);
  }

  /** Ends their processes, and breaks their links as that does. */
  private void kill(Box... boxes) {
    Stream.of(boxes).forEach(box -> box.end(false));
    Stream.of(boxes).forEach(this::breakLinksTo);
  }

  private void cutPower(Box... boxes) {
    Stream.of(boxes).forEach(Box::cutPower);
    Stream.of(boxes).forEach(this::breakLinksTo);
  }

  /** The handover ends before any peer's next tick. */
  private void stop(Box box) {
    time.pass(60 * MS);
    var unused = box.server.pool.handOver();
    time.pass(5 * MS);
    box.end(true);
    breakLinksTo(box);
    List<String> rest = fleet.stream().filter(it -> it.server != null).map(it -> it.name).toList();
    rest.forEach(name -> cell.servers.get(name).pool.setMembers(rest));
  }

  private void cut(Box one, Box other) {
    for (List<Box> ends : List.of(List.of(one, other), List.of(other, one))) {
      cell.peerWire(ends.get(0).name, ends.get(1).name).lose(1);
      if (ends.get(0).server != null) {
        ends.get(0).server.pool.unreachable(ends.get(1).name);
      }
    }
  }

  private void breakLinksTo(Box gone) {
    for (Box box : fleet) {
      if (box.server != null && cell.pools) {
        box.server.pool.unreachable(gone.name);
      }
    }
  }

  private void setWires(Box box, double loss) {
    for (Box other : fleet) {
      cell.peerWire(box.name, other.name).lose(loss);
      cell.peerWire(other.name, box.name).lose(loss);
    }
  }

  private void pause(Box box) {
    box.server.host.pause();
    setWires(box, 1);
    breakLinksTo(box);
  }

  private void resume(Box box) {
    box.server.host.resume(cell.random);
    setWires(box, 0);
  }

  private void keepKeysOnDisksOf(Box... boxes) {
    Stream.of(boxes).forEach(box -> box.server.send(origin, KEYS));
    time.pass(7 * SECOND);
  }

  /** Writes every key unannounced, drops them, and returns whether that was confirmed. */
  private boolean drop(Box box) {
    Stream.of(KEYS).forEach(origin::writeUnannounced);
    Stream.of(KEYS).forEach(key -> box.server.drop(origin, key));
    return confirm(box);
  }

  private boolean confirm(Box box) {
    List<Boolean> answers = new ArrayList<>();
    box.server.engine.confirmDrops(answers::add);
    time.pass(3 * SECOND);
    assertThat(answers).hasSize(1);
    return answers.get(0);
  }

  private void assertNoOldValueAt(Box... boxes) {
    for (Box box : boxes) {
      var reads = box.server.send(origin, KEYS);
      time.pass(200 * MS);
      assertThat(reads).allMatch(read -> read.content.matches("v[1-9]"));
    }
  }

  private int fetchesToReadOthersAt(Box box) {
    int before = fetches();
    box.server.send(origin, OTHERS);
    time.pass(200 * MS);
    return fetches() - before;
  }

  private int fetches() {
    return cell.servers.values().stream().mapToInt(server -> server.fetches).sum();
  }

  /** Fills the disks' logs with another backend's values, more than once over. */
  private void wrapLogs(Origin filler, Box... boxes) {
    filler.paddingBytes = key -> 12_000;
    for (int page = 0; page < 200; page++) {
      boxes[page % boxes.length].server.send(filler, keys("p" + page + "-", 6));
      time.pass(50 * MS);
    }
  }

  @Test
  void theDropsOfARemovedBackendOutliveALapOfTheLogAndAPowerCut() {
    Origin filler = cell.addOrigin("filler");
    Stream.of(a, b).forEach(box -> box.replaceDrive(SMALL_DRIVE_BYTES));
    fill(a, b, c);
    cutPower(c);
    assertThat(drop(a)).isTrue();
    Stream.of(a, b).forEach(box -> box.server.engine.removeBackend(origin.name));
    wrapLogs(filler, a, b);
    cutPower(a, b);
    Stream.of(a, b).forEach(Box::failToBoot);
    start(a, b, c);

    assertNoOldValueAt(c, a, b);
  }

  @ParameterizedTest(name = "{0}")
  @ValueSource(strings = {"added again", "still absent", "absent after a power cut"})
  void aVerdictOutlivesTheRemovalOfItsBackend(String backend) {
    fleet = List.of(a, b);
    fill(a, b);
    cutPower(b);
    Stream.of(KEYS).forEach(origin::writeUnannounced);
    a.server.accusesFeeds = true;
    time.pass(SECOND);
    a.server.accusesFeeds = false;
    time.pass(8 * SECOND);
    a.server.engine.removeBackend(origin.name);
    time.pass(SECOND);
    if (backend.equals("added again")) {
      a.server.add(origin, settings -> settings);
    } else if (backend.endsWith("power cut")) {
      cutPower(a);
      cell.origins.clear();
      start(a);
      cell.origins.put(origin.name, origin);
    }
    start(b);

    assertNoOldValueAt(b);
  }

  /** A dictionary's note lies in the arena, where only a backend can be charged for it. */
  @Test
  void theNoteOfAVerdictTakesNoRoomFromTheEntries() {
    start(a);
    a.server.accusesFeeds = true;
    time.pass(SECOND);

    assertThat(a.server.engine.store().note(Topic.DICTIONARY).length()).isZero();
  }

  @Test
  void aDropThatNoNoteHasRoomForIsNotUndone() {
    fleet.forEach(box -> box.replaceDrive(SMALL_DRIVE_BYTES));
    fill(a, b, c);
    fleet.forEach(Box::fillNotes);
    cutPower(c);
    assertThat(drop(a)).isTrue();
    cutPower(a, b);
    start(a, b, c);

    assertNoOldValueAt(c, b, a);
  }

  @Test
  void aServerPassesOnAfterItsRestartTheDropsOfABackendThatItLacks() {
    fill(a, b, c);
    b.server.engine.removeBackend(origin.name);
    cutPower(c);
    assertThat(drop(a)).isTrue();
    cutPower(a);
    fleet = List.of(b, c);
    time.pass(700 * SECOND);
    cutPower(b);
    cell.origins.clear();
    start(b);
    cell.origins.put(origin.name, origin);
    start(c);

    assertNoOldValueAt(c);
    assertThat(fetchesToReadOthersAt(c)).isLessThan(OTHERS.length);
  }

  @Test
  void keptEntriesAreNeitherServedNorWrittenToDiskBeforeTheServerJoinsItsPool() {
    fleet.forEach(box -> box.drive.setFault(Fault.FULL));
    fill(a, b, c);
    c.drive.setFault(Fault.NONE);
    kill(c);
    Stream.of(a, b).forEach(box -> box.drive.setFault(Fault.NONE));
    time.pass(10 * SECOND);
    assertThat(drop(a)).isTrue();
    kill(a, b);
    cell.pools = false;
    start(c);
    time.pass(10 * SECOND);

    assertThat(c.server.peek(origin, KEYS)).isEmpty();
    assertThat(c.heldDiskBytes()).isZero();
  }

  @Test
  void aServerThatNoLongerPoolsDiscardsWhatItKeptOnlyOnce() {
    fill(a, b, c);
    kill(c);
    assertThat(drop(a)).isTrue();
    cell.pools = false;
    start(c);
    c.server.engine.stayAlone();
    assertNoOldValueAt(c);
    assertThat(fetchesToReadOthersAt(c)).isEqualTo(OTHERS.length);
    assertThat(confirm(c)).isTrue();

    kill(c);
    start(c);
    assertThat(fetchesToReadOthersAt(c)).isZero();
  }

  @Test
  void aDiskThatWasNotMountedForOneBootIsEmptied() {
    cell.pools = false;
    fill(a);
    cutPower(a);
    SimulatedDrive ssd = a.drive;
    a.replaceDrive();
    start(a);
    assertThat(drop(a)).isTrue();
    cutPower(a);
    a.drive = ssd;
    start(a);

    assertNoOldValueAt(a);
  }

  @Test
  void sharedMemoryThatWasNotMountedForOneRunIsEmptied() {
    cell.pools = false;
    withDisks = false;
    fill(a);
    kill(a);
    ArenaStore unmounted = a.swapMemory(Server.emptyStore());
    start(a);
    drop(a);
    kill(a);
    a.swapMemory(unmounted);
    start(a);

    assertNoOldValueAt(a);
  }

  @Test
  void aRestartDoesNotUndoADropThatTheDiskOfALoneServerNeverGot() {
    cell.pools = false;
    fill(a);
    a.drive.setFault(Fault.HUNG);
    assertThat(drop(a)).isFalse();
    a.end(true);
    a.drive.cutPower();
    a.drive.setFault(Fault.NONE);
    start(a);

    assertNoOldValueAt(a);
  }

  @Test
  void aLoneServerKeepsItsDiskThroughACrashThatFollowsADrop() {
    cell.pools = false;
    fill(a);
    assertThat(drop(a)).isTrue();
    kill(a);
    start(a);
    cutPower(a);
    start(a);

    assertThat(fetchesToReadOthersAt(a)).isZero();
  }

  @Test
  void aNewServerConfirmsNoDropUntilAPeerListsIt() {
    fill(a, b, c);
    cutPower(a, b, c);
    fleet = List.of(a, b, c, d);
    start(d);
    assertThat(drop(d)).isFalse();
    start(a);
    assertThat(confirm(d)).as("that peer is still waiting").isFalse();

    start(b, c);
    Stream.of(a, b, c).forEach(box -> box.drive.setFault(Fault.HUNG));
    assertThat(confirm(d)).isTrue();
    cutPower(a, b, c, d);
    Stream.of(a, b, c).forEach(box -> box.drive.setFault(Fault.NONE));
    start(a, b, c);
    assertNoOldValueAt(a, b, c);
  }

  @Test
  void twoNewServersConfirmNoDropWhileMostOfTheirFleetIsOff() {
    fill(a, b, c);
    cutPower(a, b, c);
    fleet = List.of(a, b, c, d, e);
    start(d, e);
    assertThat(drop(d)).isFalse();

    kill(e);
    start(e);
    assertThat(confirm(e)).as("a restart admits neither").isFalse();

    start(a, b, c);
    assertThat(confirm(d)).isTrue();
  }

  @ParameterizedTest(name = "for {0} s")
  @ValueSource(ints = {35, 570})
  void theFleetWaitsForAServerThatWasCutOff(int seconds) {
    fill(a, b, c);
    Stream.of(a, b).forEach(near -> cut(near, c));
    time.pass(seconds * SECOND);
    assertThat(confirm(a)).isTrue();
    keepKeysOnDisksOf(a, b);
    cutPower(a, b);
    assertThat(drop(c)).isTrue();
    cutPower(c);
    start(a, b);

    assertNoOldValueAt(a, b);
  }

  @ParameterizedTest(name = "{0}")
  @ValueSource(strings = {"deploy", "join", "return"})
  void aServerThatIsCutOffIsWaitedForThoughTheFleetChanges(String event) {
    Box[] far = event.equals("deploy") ? new Box[] {c, d} : new Box[] {d};
    fleet = event.equals("deploy") ? List.of(a, b, c, d) : List.of(a, b, d);
    fill(event.equals("join") ? new Box[] {a, d} : fleet.toArray(Box[]::new));
    if (event.equals("return")) {
      stop(b);
      join(a.server);
    }
    for (Box near : List.of(a, b)) {
      Stream.of(far).forEach(box -> cut(near, box));
    }
    for (Box box : event.equals("deploy") ? List.of(a, b) : List.of(b)) {
      box.end(true);
      start(box);
    }
    time.pass(35 * SECOND);
    keepKeysOnDisksOf(a, b);
    cutPower(a, b);
    assertThat(drop(d)).isTrue();
    cutPower(far);
    start(a, b);

    assertNoOldValueAt(a, b);
  }

  @ParameterizedTest(name = "{0} s apart")
  @ValueSource(ints = {58, 620})
  void serversThatWereLetGoInTurnConfirmNoDropThatComesUndone(int seconds) {
    fleet = List.of(a, b, c, d);
    fill(a, b, c, d);
    for (Box far : List.of(c, d)) {
      pause(far);
      time.pass(seconds * SECOND);
    }
    keepKeysOnDisksOf(a, b);
    cutPower(a, b);
    Stream.of(c, d).forEach(this::resume);
    time.pass(8 * SECOND);
    assertThat(drop(c)).isFalse();

    start(a, b);
    assertThat(confirm(c)).isTrue();
    cutPower(a, b, c, d);
    start(a, b);
    assertNoOldValueAt(a, b);
  }

  @Test
  void aNewcomerDoesNotAdmitAServerThatWasLetGo() {
    fill(a, b, c);
    pause(c);
    time.pass(620 * SECOND);
    cutPower(a, b);
    resume(c);
    fleet = List.of(a, b, c, d);
    join(c.server);
    start(d);
    time.pass(8 * SECOND);

    assertThat(List.of(drop(c), drop(d))).containsOnly(false);
  }

  /** No tick may have run since, and the clock may not have counted the time. */
  @ParameterizedTest(name = "suspended: {0}")
  @ValueSource(booleans = {false, true})
  void aDiskStopsCountingTheMomentThatItsServerWakes(boolean suspended) {
    fill(a, b, c);
    pause(c);
    if (suspended) {
      c.server.host.suspendFor(620 * SECOND);
    } else {
      time.pass(620 * SECOND);
    }
    List<Boolean> answers = new ArrayList<>();
    c.server.host.resumeWith(() -> c.server.engine.confirmDrops(answers::add), cell.random);
    time.pass(3 * SECOND);
    assertThat(answers).containsExactly(false);

    setWires(c, 0);
    time.pass(SECOND);
    assertThat(confirm(c)).isTrue();
  }

  @Test
  void aServerThatHardlyRunsBetweenShortPausesLosesItsLease() {
    fill(a, b, c);
    pause(c);
    for (int pauses = 0; pauses < 62; pauses++) {
      c.server.host.pause();
      time.pass(10 * SECOND);
      c.server.host.resume(cell.random);
      time.pass(MS);
    }
    cutPower(a, b);

    assertThat(drop(c)).isFalse();
  }

  @Test
  void aServersOwnPauseLetsNoPeerGo() {
    fleet = List.of(a, b);
    fill(a, b);
    cut(a, b);
    a.server.host.pause();
    time.pass(620 * SECOND);
    a.server.host.resume(cell.random);
    time.pass(15 * SECOND);
    cutPower(a);
    assertThat(drop(b)).isTrue();
    cutPower(b);
    start(a);

    assertNoOldValueAt(a);
  }

  @Test
  void aServerThatIsSlowToStopConfirmsNothingOnceItsPeersMayHaveLetItGo() {
    fill(a, b, c);
    var unused = c.server.pool.handOver();
    time.pass(SECOND);
    Stream.of(a, b).forEach(near -> cut(near, c));
    time.pass(28 * SECOND);

    assertThat(drop(c)).isFalse();
  }

  @ParameterizedTest(name = "it joins during the stop: {0}")
  @ValueSource(booleans = {false, true})
  void aCleanStopDoesNotHideANewcomerThatNoOtherServerHasMet(boolean duringTheStop) {
    fleet = List.of(a, b, d);
    fill(a, b);
    cut(a, d);
    if (duringTheStop) {
      var unused = b.server.pool.handOver();
    }
    start(d);
    if (duringTheStop) {
      kill(b);
    } else {
      stop(b);
    }
    time.pass(45 * SECOND);
    keepKeysOnDisksOf(a);
    cutPower(a);
    assertThat(drop(d)).isNotEqualTo(duringTheStop);
    cutPower(d);
    start(a);

    if (!duringTheStop) {
      assertNoOldValueAt(a);
    }
  }

  @Test
  void aServerThatStoppedCleanlyIsSoonNotWaitedFor() {
    fill(a, b, c);
    stop(c);
    fleet = List.of(a, b);
    time.pass(45 * SECOND);
    cutPower(a, b);
    start(a, b);

    assertThat(fetchesToReadOthersAt(a)).isLessThan(OTHERS.length);
    assertThat(drop(a)).isTrue();
  }

  @ParameterizedTest(name = "{0} of five are lost")
  @ValueSource(ints = {2, 3})
  void theSurvivorsConfirmDropsAndKeepTheirDisksThroughARestart(int lost) {
    fleet = List.of(a, b, c, d, e);
    fill(a, b, c, d, e);
    cutPower(fleet.subList(5 - lost, 5).toArray(Box[]::new));
    time.pass(10 * SECOND);
    assertThat(drop(a)).isTrue();
    cutPower(a);
    start(a);

    assertThat(confirm(a)).isTrue();
    assertThat(a.heldDiskBytes()).isPositive();
    assertNoOldValueAt(a, b);
  }

  @Test
  void aServerThatWakesToFindItsFleetOffConfirmsNoDrop() {
    fleet = List.of(a, b, d);
    fill(a, d);
    pause(d);
    start(b);
    time.pass(42 * SECOND);
    cutPower(a, b);
    resume(d);
    time.pass(3 * SECOND);

    assertThat(drop(d)).isFalse();
  }

  @Test
  void theFleetWaitsForAServerThatRestartedWhileItWasCutOff() {
    fleet = List.of(a, b, c, d, e);
    fill(a, b, c, d, e);
    for (Box near : List.of(a, b, c)) {
      Stream.of(d, e).forEach(box -> cut(near, box));
    }
    time.pass(35 * SECOND);
    kill(e);
    start(e);
    keepKeysOnDisksOf(a, b, c);
    cutPower(a, b, c);
    assertThat(drop(e)).isTrue();
    cutPower(d, e);
    start(a, b, c);

    assertNoOldValueAt(a, b, c);
  }

  @Test
  void aServerWhosePeersHaveStoppedCleanlyConfirmsDrops() {
    fill(a, b, c);
    Stream.of(b, c).forEach(this::stop);
    time.pass(30 * SECOND);

    assertThat(drop(a)).isTrue();
  }

  @Test
  void aServerWhosePeersNeverReturnConfirmsDropsInTheEnd() {
    fill(a, b, c);
    cutPower(b, c);
    time.pass(610 * SECOND);

    assertThat(drop(a)).isTrue();
  }

  @ParameterizedTest(name = "{0} of five outlive the rest")
  @ValueSource(ints = {1, 3})
  void serversThatOutlivedTheirPeersWaitForThem(int outliving) {
    withDisks = false;
    fleet = List.of(a, b, c, d, e);
    Box[] last = fleet.subList(0, outliving).toArray(Box[]::new);
    Box[] first = fleet.subList(outliving, 5).toArray(Box[]::new);
    fill(a, b, c, d, e);
    kill(first);
    time.pass(60 * SECOND);
    kill(last);
    start(first);
    drop(e);
    kill(first);
    start(last);

    assertNoOldValueAt(last);
  }

  @Test
  void aDeployDoesNotMakeServersForgetAPeerThatIsAway() {
    withDisks = false;
    fill(a, b, c);
    kill(c);
    for (Box box : List.of(a, b)) {
      kill(box);
      start(box);
      time.pass(30 * SECOND);
    }
    kill(a, b);
    start(c);
    drop(c);
    kill(c);
    start(a, b);

    assertNoOldValueAt(a, b);
  }

  @Test
  void aPeerThatHasBeenAwayForAnHourIsNotWaitedFor() {
    withDisks = false;
    fleet = List.of(a, b);
    fill(a, b);
    kill(b);
    time.pass(1800 * SECOND);
    fleet = List.of(a, c);
    join(a.server);
    start(c);
    kill(a);
    start(a);
    time.pass(1900 * SECOND);
    kill(a, c);
    start(a, c);

    assertThat(a.server.peek(origin, OTHERS)).hasSize(OTHERS.length);
  }

  @Test
  void serversThatWereReplacedInTurnWaitForTheirSuccessors() {
    withDisks = false;
    fleet = List.of(a, b, c, d);
    fill(a, b);
    kill(a);
    start(c);
    kill(b);
    start(d);
    drop(d);
    kill(c, d);
    start(a, b);

    assertNoOldValueAt(a, b);
  }

  @Test
  void aPeerThatWasHeardCountsThoughItStopsAgain() {
    fill(a, b, c);
    cutPower(a, b, c);
    start(a, b);
    kill(b);
    start(c);

    assertThat(fetchesToReadOthersAt(a)).isLessThan(OTHERS.length);
    assertThat(drop(a)).isTrue();
  }

  @Test
  void aPeerThatHasRestartedAndCaughtUpIsEnough() {
    withDisks = false;
    fill(a, b, c);
    kill(a);
    drop(c);
    kill(b);
    start(b);
    kill(c);
    start(a);

    assertNoOldValueAt(a);
    assertThat(a.server.peek(origin, OTHERS)).hasSize(OTHERS.length);
  }

  @Test
  void aPeerThatIsTooFarAwayToPoolWithIsOnTheRoll() {
    withDisks = false;
    fleet = List.of(a, b);
    cell.peerWire(a.name, b.name).delay(200 * MS, 0);
    cell.peerWire(b.name, a.name).delay(200 * MS, 0);
    fill(a, b);
    kill(a);
    drop(b);
    kill(b);
    start(a);
    assertNoOldValueAt(a);

    start(b);
    time.pass(3 * SECOND);
    assertThat(a.server.peek(origin, OTHERS)).hasSize(OTHERS.length);
  }

  @Test
  @ExpectedToFail(
      value = "the old servers have never met the new one, which cannot tell that they exist",
      withExceptions = AssertionError.class)
  void aDropAtANewServerWithNoDiskHoldsWhenAFleetThatWasOffReturnsWithoutIt() {
    withDisks = false;
    fill(a, b, c);
    kill(a, b, c);
    fleet = List.of(d);
    start(d);
    drop(d);
    kill(d);
    fleet = List.of(a, b, c);
    start(a, b, c);

    assertNoOldValueAt(a, b, c);
  }

  @Test
  @ExpectedToFail(
      value = "a run with no volume leaves nothing that a later run could read",
      withExceptions = AssertionError.class)
  void aDropHoldsThoughItsRunHadNoVolumeAndNoPeer() {
    cell.pools = false;
    fleet = List.of(a);
    fill(a);
    cutPower(a);
    Box bare = new Box(cell, a.name);
    start(bare);
    drop(bare);
    bare.cutPower();
    start(a);

    assertNoOldValueAt(a);
  }

  @Test
  void aDropAtAServerThatGaveItsPeersUpHoldsWhenTheyReturnWithoutIt() {
    dropAtAServerThatComesBackAloneAfter(60 * SECOND);
  }

  @Test
  @ExpectedToFail(
      value = "each side has waited for 10 minutes, and takes the other to have gone for good",
      withExceptions = AssertionError.class)
  void aDropHoldsThoughItsServerAndTheFleetHaveGivenEachOtherUp() {
    dropAtAServerThatComesBackAloneAfter(620 * SECOND);
  }

  private void dropAtAServerThatComesBackAloneAfter(long nanos) {
    fill(a, b, c);
    cutPower(c);
    time.pass(nanos);
    cutPower(a, b);
    start(c);
    time.pass(610 * SECOND);
    drop(c);
    cutPower(c);
    start(a, b);

    assertNoOldValueAt(a, b);
  }

  @Test
  void newServersVouchForNoOldOne() {
    withDisks = false;
    fleet = List.of(a, b, c, d);
    fill(a, b);
    kill(a);
    drop(b);
    kill(b);
    start(c, d);
    start(a);

    assertNoOldValueAt(a);
  }

  @Test
  void aServerThatWakesRenewsNothingUntilItHasHeardAPeer() {
    withDisks = false;
    fill(a, b, c);
    c.server.host.pause();
    setWires(c, 1);
    breakLinksTo(c);
    drop(a);
    c.server.host.resume(cell.random);

    for (int step = 0; step < 50; step++) {
      setWires(c, step < 25 ? 1 : 0);
      time.pass(20 * MS);
      assertThat(c.server.peek(origin, KEYS)).doesNotContain("v0");
    }
    time.pass(300 * MS);
    assertThat(c.server.peek(origin, OTHERS)).hasSize(OTHERS.length);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "true, 30"})
  void aServerThatWakesAndIsSlowToReachAPeerServesNoDroppedValueAndKeepsTheRest(
      boolean hasDisks, int moreSeconds) {
    withDisks = hasDisks;
    fill(a, b, c);
    pause(c);
    assertThat(drop(a)).isTrue();
    time.pass(moreSeconds * SECOND);
    c.server.host.resume(cell.random);

    assertNoOldEntryFor(8, c);
    setWires(c, 0);
    assertNoOldEntryFor(4, c);

    assertThat(c.server.peek(origin, OTHERS)).hasSize(OTHERS.length);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 0", "true, 30"})
  void aServerThatWakesAndReachesNoPeerEndsWhatItHeldAndCachesAgain(
      boolean hasDisks, int moreSeconds) {
    withDisks = hasDisks;
    fill(a, b, c);
    pause(c);
    assertThat(drop(a)).isTrue();
    time.pass(moreSeconds * SECOND);
    c.server.host.resume(cell.random);

    assertNoOldEntryFor(15, c);
    assertNoOldValueAt(c);

    time.pass(5 * SECOND);
    assertThat(c.server.peek(origin, KEYS)).hasSize(KEYS.length);
  }

  @Test
  void serversThatWakeOneAfterAnotherAndReachOnlyEachOtherServeNoDroppedValue() {
    withDisks = false;
    fleet = List.of(a, b, c, d);
    fill(a, b, c, d);
    pause(c);
    pause(d);
    assertThat(drop(a)).isTrue();
    cell.peerWire("c", "d").lose(0);
    cell.peerWire("d", "c").lose(0);

    c.server.host.resume(cell.random);
    assertNoOldEntryFor(3, c);
    d.server.host.resume(cell.random);
    assertNoOldEntryFor(25, c, d);
    assertNoOldValueAt(c, d);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void serversThatHadLostAPeerBeforeTheyAllStalledKeepTheirEntries(int servers) {
    withDisks = false;
    fleet = fleet.subList(0, servers);
    fill(fleet.toArray(Box[]::new));
    kill(a);
    time.pass(3 * SECOND);
    List<Box> rest = fleet.subList(1, servers);
    rest.forEach(box -> box.server.host.pause());
    time.pass(5 * SECOND);
    rest.forEach(box -> box.server.host.resume(cell.random));
    time.pass(3 * SECOND);

    assertThat(rest).allMatch(box -> box.server.peek(origin, OTHERS).size() == OTHERS.length);
  }

  @ParameterizedTest
  @CsvSource({"false, 0", "true, 30"})
  @SuppressWarnings("EnumOrdinal")
  void aServerThatWakesAmongPeersOfTheLastReleaseGivesTheirDropsTimeAndKeepsTheRest(
      boolean hasDisks, int moreSeconds) {
    withDisks = hasDisks;
    fill(a, b, c);
    pause(c);
    assertThat(drop(a)).isTrue();
    time.pass(moreSeconds * SECOND);
    c.server.host.resume(cell.random);
    assertNoOldEntryFor(3, c);

    for (Box peer : List.of(a, b)) {
      ByteBuffer oldAnswer = ByteBuffer.allocate(27).put((byte) MessageKind.DROPS_HEARD.ordinal());
      oldAnswer.putLong(0).put((byte) 4).putLong(c.server.host.nanos()).putInt(1).putInt(1);
      c.server.pool.receive(peer.name, oldAnswer.clear());
    }
    assertNoOldEntryFor(1, c);
    setWires(c, 0);
    assertNoOldEntryFor(3, c);

    assertThat(c.server.peek(origin, OTHERS)).hasSize(OTHERS.length);
  }

  @Test
  @ExpectedToFail(
      value = "its own disk confirms the drop alone, and is then lost",
      withExceptions = AssertionError.class)
  void aDropThatACutOffServerConfirmsOutlivesThatServersDisk() {
    fill(a, b, c);
    setWires(c, 1);
    boolean confirmed = drop(c);
    cutPower(c);
    c.replaceDrive(SMALL_DRIVE_BYTES);
    setWires(c, 0);
    start(c);

    assertThat(confirmed ? a.server.peek(origin, KEYS) : List.<String>of()).doesNotContain("v0");
  }

  @Test
  void aServerThatIsPausedInQuarantineAndLosesAPeerKeepsItsDisk() {
    fill(a, b, c);
    cutPower(a, b, c);
    start(b, c);
    pause(c);
    time.pass(2 * SECOND);
    c.server.host.resume(cell.random);
    time.pass(12 * SECOND);
    setWires(c, 0);
    start(a);
    time.pass(3 * SECOND);

    long before = c.diskHits();
    assertThat(fetchesToReadOthersAt(c)).isZero();
    assertThat(c.diskHits()).isGreaterThan(before);
  }

  @Test
  void aServerThatIsPausedInQuarantineAndReachesNoPeerServesNoDroppedValue() {
    fill(a, b, c);
    cutPower(a, b, c);
    start(b, c);
    keepKeysOnDisksOf(c);
    pause(c);
    drop(b);
    c.server.host.resume(cell.random);

    assertNoOldEntryFor(15, c);
  }

  @Test
  @ExpectedToFail(
      value = "none of them can tell that the lost peer took no drop while they were paused",
      withExceptions = AssertionError.class)
  void serversThatLoseAPeerAsTheyAllStallKeepTheirEntries() {
    withDisks = false;
    fill(a, b, c);
    Stream.of(b, c).forEach(box -> box.server.host.pause());
    kill(a);
    time.pass(2 * SECOND);
    Stream.of(b, c).forEach(box -> box.server.host.resume(cell.random));
    time.pass(15 * SECOND);

    assertThat(b.server.peek(origin, OTHERS)).hasSize(OTHERS.length);
  }

  private void assertNoOldEntryFor(int seconds, Box... boxes) {
    for (int step = 0; step < 10 * seconds; step++) {
      time.pass(100 * MS);
      for (Box box : boxes) {
        assertThat(box.server.peek(origin, KEYS)).doesNotContain("v0");
      }
    }
  }

  @Test
  void aServerThatWakesFromASuspendWaitsForItsPeersToo() {
    withDisks = false;
    fill(a, b, c);
    setWires(c, 1);
    time.after(MS, () -> Stream.of(KEYS).forEach(key -> a.server.drop(origin, key)));
    c.server.host.suspendFor(5 * SECOND);
    c.server.host.resume(cell.random);
    time.pass(SECOND);

    assertThat(c.server.peek(origin, KEYS)).isEmpty();
  }

  @Test
  void serversThatStallTogetherSoonRenewTheirEntries() {
    withDisks = false;
    fill(a, b, c);
    fleet.forEach(box -> box.server.host.pause());
    time.pass(5 * SECOND);
    fleet.forEach(box -> box.server.host.resume(cell.random));
    time.pass(300 * MS);

    assertThat(fleet).allMatch(box -> box.server.peek(origin, OTHERS).size() == OTHERS.length);
  }
}
