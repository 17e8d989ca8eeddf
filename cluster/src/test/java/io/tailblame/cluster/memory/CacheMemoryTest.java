package io.tailblame.cluster.memory;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.security.auth.module.UnixSystem;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.memory.CacheMemory.Owner;
import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.fuzz.Fuzzer;
import io.tailblame.internal.store.Note;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Store;
import io.tailblame.internal.store.Tier;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
class CacheMemoryTest {
  private static final int CAPACITY_BYTES = 2 << 20;
  private static final int KEYS = 200;

  static final class InSharedMemory implements TempDirFactory {
    @Override
    public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext context)
        throws IOException {
      return Files.createTempDirectory(Path.of("/dev/shm"), "tailblame-test-");
    }
  }

  @TempDir(factory = InSharedMemory.class)
  Path place;

  /** The disk's index changes the capacity, so the store's own notes cannot show this. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aServerWithADiskLearnsWhetherItsLastProcessHadNone(boolean hadDisk) {
    try (CacheMemory last =
        CacheMemory.open(place.toString(), owner("a", place), CAPACITY_BYTES, hadDisk)) {
      Partition partition = last.store().open("stock");
      partition.note(Note.Topic.PROOF).replace(ByteBuffer.allocate(1));
      partition.keep();
    }

    for (int failedStarts = 0; failedStarts < 2; failedStarts++) {
      try (CacheMemory next =
          CacheMemory.open(place.toString(), owner("a", place), 2 * CAPACITY_BYTES, true)) {
        assertThat(next.store().note(Note.Topic.DROPS).length() == 0).isEqualTo(hadDisk);
      }
    }
  }

  private CacheMemory open(String server) {
    return CacheMemory.open(place.toString(), owner(server, place), CAPACITY_BYTES);
  }

  /** Each test has a fleet of its own, or it would end the caches of tests that run beside it. */
  private static Owner owner(String server, Object place) {
    return new Owner(server, "", List.of(place.toString()));
  }

  private Path file(String server) {
    return place.resolve("tailblame-" + new UnixSystem().getUid()).resolve(server + ".cache");
  }

  private static byte[] value(int key) {
    return ("value-" + key).repeat(1 + key % 9).getBytes(UTF_8);
  }

  private static Partition fill(Store store) {
    Partition partition = store.open("stock");
    for (int key = 0; key < KEYS; key++) {
      partition.write(Key.of("key-" + key), Value.wrap(value(key)), key, Tier.HOME);
    }
    partition.note(Note.Topic.PROOF).replace(ByteBuffer.allocate(1));
    return partition;
  }

  private static void fillAndKeep(Store store) {
    fill(store).keep();
  }

  private Path stopCleanly(String server) {
    try (CacheMemory memory = open(server)) {
      fillAndKeep(memory.store());
    }
    return file(server);
  }

  /** Returns how many entries a store has inherited, having checked each. */
  private static int inherited(Store store) {
    Partition partition = store.reopen("stock");
    HeapSink sink = new HeapSink();
    int found = 0;
    for (int key = 0; key < KEYS; key++) {
      long stamp = partition.read(Key.of("key-" + key), sink);
      if (stamp != Partition.ABSENT) {
        assertThat(stamp).isEqualTo(key);
        assertThat(sink.value().bytes()).isEqualTo(value(key));
        found++;
      }
    }
    return found;
  }

  private int inheritedBy(String server) {
    try (CacheMemory memory = open(server)) {
      return inherited(memory.store());
    }
  }

  private List<Path> files() throws IOException {
    try (Stream<Path> all = Files.walk(place)) {
      return all.filter(path -> Files.isRegularFile(path, NOFOLLOW_LINKS)).toList();
    }
  }

  @Test
  void aCleanStopLeavesItsEntriesToItsOwnUserAlone() throws IOException {
    Path file = stopCleanly("a");
    assertThat(Files.getPosixFilePermissions(file))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThat(Files.getPosixFilePermissions(file.getParent()))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    assertThat(inheritedBy("a")).isEqualTo(KEYS);
  }

  @Test
  void aServerKeepsItsPolicyWhenItsFleetTakesAName() throws IOException {
    try (CacheMemory unnamed =
        CacheMemory.open(place.toString(), Owner.of("a", "", List.of()), CAPACITY_BYTES)) {
      fillAndKeep(unnamed.store());
      Files.writeString(requireNonNull(unnamed.policyFile()), "policy 1");
    }

    try (CacheMemory named =
        CacheMemory.open(place.toString(), Owner.of("a", "shop", List.of()), CAPACITY_BYTES)) {
      assertThat(named.policyFile()).hasContent("policy 1");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "'', c1, '', c1 c2, true",
    "'', c1 c2, '', c2 c3, true",
    "shop, c1, '', c1, true",
    "shop, c1, shop, c2, true",
    "'', c1, '', c2, false",
    "'', c1, shop, c2, false",
    "shop, c1, staging, c1, false"
  })
  void aPolicyFollowsItsFleetAndNoOther(
      String name, String controllers, String nextName, String nextControllers, boolean kept)
      throws IOException {
    Files.writeString(policyFileIn(name, controllers), "policy 1");

    assertThat(Files.exists(policyFileIn(nextName, nextControllers))).isEqualTo(kept);
  }

  private Path policyFileIn(String fleet, String hosts) {
    var controllers = Stream.of(hosts.split(" ")).map(host -> Address.parse(host + ":7100"));
    Owner owner = Owner.of("a", fleet, controllers.toList());
    try (CacheMemory memory = CacheMemory.open(place.toString(), owner, CAPACITY_BYTES)) {
      return requireNonNull(memory.policyFile());
    }
  }

  @Test
  void aStopWithNothingToKeepLeavesNothing() throws IOException {
    open("a").close();
    assertThat(files()).isEmpty();
  }

  @Test
  void theStoreOfAStoppedServerCanStillBeCalledAndChangesNothing() {
    CacheMemory first = open("a");
    Partition late = first.store().open("late");
    fillAndKeep(first.store());
    first.close();
    late.write(Key.of("k"), Value.wrap(new byte[100]), 1, Tier.HOME);
    first.store().open("later").write(Key.of("k"), Value.wrap(new byte[100]), 1, Tier.HOME);
    assertThat(late.read(Key.of("k"), new HeapSink())).isEqualTo(Partition.ABSENT);
    assertThat(inheritedBy("a")).isEqualTo(KEYS);
  }

  /** Fills a cache, lets its seal be renewed or not, and is killed. */
  static final class Killed {
    private Killed() {}

    public static void main(String[] arguments) throws InterruptedException {
      fill(CacheMemory.open(arguments[0], owner("a", arguments[0]), CAPACITY_BYTES).store());
      Thread.sleep(Long.parseLong(arguments[1]));
      Runtime.getRuntime().halt(0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "1200"})
  void aKilledProcessLeavesItsEntriesAndOtherServersLeaveThemAlone(String livedMillis)
      throws Exception {
    outputOf(java(), Killed.class, livedMillis);

    open("b").close();

    assertThat(inheritedBy("a")).isEqualTo(KEYS);
  }

  @Test
  void aCopyThatWasTakenWhileTheServerRanIsNotReattached() throws IOException {
    byte[] copy;
    try (CacheMemory memory = open("a")) {
      Partition partition = fill(memory.store());
      copy = Files.readAllBytes(file("a"));
      partition.keep();
    }
    awaitNextFileTime();

    Files.write(file("a"), copy, StandardOpenOption.WRITE);

    assertThat(inheritedBy("a")).isZero();
  }

  /** The kernel's times may move in steps of 10 ms, which no server can start and stop in. */
  private static void awaitNextFileTime() {
    LockSupport.parkNanos(20_000_000);
  }

  @Test
  void aSecondProcessStartsEmptyAndEndsTheFirstsFileButNotItsEntries() {
    long keptBytes = stopCleanly("a").toFile().length();
    assertThat(keptBytes).as("the arena and the least annex").isEqualTo((6 << 20) - (128 << 10));
    try (CacheMemory first = open("a")) {
      open("b").close();
      assertThat(file("a")).hasSize(keptBytes);
      stopCleanly("a");
      assertThat(file("a")).as("it would miss the second process's drops").doesNotExist();
      assertThat(inheritedBy("a")).isZero();
      assertThat(inherited(first.store())).isEqualTo(KEYS);
    }
  }

  @Test
  void nothingIsKeptWhileAnEarlierProcessRunsWithNoFile() throws IOException {
    CacheMemory first = open("a");
    try (CacheMemory second = open("a")) {
      first.close();
      stopCleanly("a");
      stopCleanly("a");
      assertThat(inherited(second.store())).isZero();
    }
    assertThat(inheritedBy("a")).as("it would miss the second process's drops").isZero();

    stopCleanly("a");
    assertThat(files()).containsExactly(file("a"));
    assertThat(inheritedBy("a")).isEqualTo(KEYS);
  }

  @Test
  void nothingIsKeptWhileAnEarlierProcessRunsWhoseFileWasDeleted() {
    try (CacheMemory first = open("a")) {
      stopCleanly("a");
      stopCleanly("a");
      fillAndKeep(first.store());
    }

    assertThat(inheritedBy("a")).as("it would miss the first process's drops").isZero();
  }

  @Test
  void anotherServersFileIsLeftForItAndNotUsedInItsPlace() throws IOException {
    Path other = stopCleanly("b");
    rot(stopCleanly("a"), Files.readAllBytes(other));
    assertThat(inheritedBy("a")).isZero();
    assertThat(inheritedBy("b")).isEqualTo(KEYS);
  }

  @Test
  void anOldFileIsNotUsedAndAnyServerDeletesIt() throws IOException {
    long oldMillis = Instant.now().minusSeconds(3700).toEpochMilli();
    forgeSeal(stopCleanly("a"), seal -> seal.putLong(16, oldMillis));
    assertThat(inheritedBy("a")).isZero();
    forgeSeal(stopCleanly("a"), seal -> seal.putLong(16, oldMillis));
    open("b").close();
    assertThat(files()).isEmpty();
  }

  @Test
  void anotherCapacityStartsEmpty() {
    for (int capacityBytes : new int[] {1 << 20, 4 << 20}) {
      stopCleanly("a");
      try (CacheMemory memory =
          CacheMemory.open(place.toString(), owner("a", place), capacityBytes)) {
        assertThat(inherited(memory.store())).isZero();
      }
    }
  }

  @Test
  void aNamesakeInAnotherFleetStartsEmpty() {
    stopCleanly("a");
    Owner namesake = Owner.of("a", "staging", List.of(Address.parse("staging:7100")));
    try (CacheMemory memory = CacheMemory.open(place.toString(), namesake, CAPACITY_BYTES)) {
      assertThat(inherited(memory.store())).isZero();
    }
  }

  @Test
  void aFileOfAnotherBootIsRefused() throws IOException {
    forgeSeal(stopCleanly("a"), seal -> {});
    assertThat(inheritedBy("a")).as("a forged seal is good").isEqualTo(KEYS);

    forgeSeal(stopCleanly("a"), seal -> seal.putLong(0, seal.getLong(0) + 1));
    assertThat(inheritedBy("a")).isZero();
  }

  @Test
  void aFileOfAnotherLayoutIsRefused() throws IOException {
    byte[] bytes = Files.readAllBytes(stopCleanly("a"));
    bytes[CAPACITY_BYTES]++; // The annex starts with its layout.
    rot(file("a"), bytes);

    try (CacheMemory memory = open("a")) {
      assertThat(memory.store().inheritance().losses())
          .singleElement()
          .asString()
          .contains("layout");
      assertThat(inherited(memory.store())).isZero();
    }
  }

  @Test
  void aFileDoesNotEndAsThoseThatRelease080TakesUp() throws IOException {
    assertThat(Files.readString(stopCleanly("a"), ISO_8859_1)).endsWith("tbl-kept");
  }

  @Test
  void anIdStaysAName() throws IOException {
    stopCleanly("../a/b");
    assertThat(files()).containsExactly(file("..%2Fa%2Fb"));
  }

  @Test
  void aDirectoryThatOthersCanEnterIsNotUsed() throws IOException {
    Files.setPosixFilePermissions(
        Files.createDirectory(file("a").getParent()), PosixFilePermissions.fromString("rwxr-xr-x"));
    stopCleanly("a");
    assertThat(files()).isEmpty();
  }

  @Test
  void aDiskIsNotUsed(@TempDir Path disk) throws IOException {
    assumeFalse(Files.getFileStore(disk).type().equals("tmpfs"));
    place = disk;
    stopCleanly("a");
    assertThat(files()).isEmpty();
  }

  @Test
  void anEntryThatCannotBeOpenedIsPassedOver() throws IOException {
    Files.createDirectory(stopCleanly("a").resolveSibling("old.cache"));
    assertThat(inheritedBy("a")).isEqualTo(KEYS);
  }

  @Test
  void namingTheFleetKeepsItsCache() {
    List<Address> controllers = List.of(Address.loopback(7400));
    Owner unnamed = Owner.of("a", "", controllers);
    Owner named = Owner.of("a", "shop", controllers);
    assertThat(passedOn(unnamed, named)).isEqualTo(KEYS);
    assertThat(passedOn(unnamed, Owner.of("a", "shop", List.of()))).isZero();
    assertThat(passedOn(named, unnamed)).isZero();
    assertThat(passedOn(named, Owner.of("a", "staging", controllers))).isZero();
  }

  private int passedOn(Owner from, Owner to) {
    try (CacheMemory memory = CacheMemory.open(place.toString(), from, CAPACITY_BYTES)) {
      fillAndKeep(memory.store());
    }
    try (CacheMemory memory = CacheMemory.open(place.toString(), to, CAPACITY_BYTES)) {
      return inherited(memory.store());
    }
  }

  @Test
  void aServerThatCannotMapItsFileFreesIt() throws Exception {
    Path file = stopCleanly("a");
    List<String> noLibrary = java("-Djna.nounpack=true", "-Djna.nosys=true");
    assertThat(outputOf(noLibrary, Restarted.class, "0")).contains("kept: 0");
    assertThat(file).doesNotExist();
  }

  @Test
  void tooLittleSharedMemoryGivesAWorkingCache() throws Exception {
    assertThat(outputOf(javaWithTmpfs(1), Crowded.class))
        .contains("full: true", "reserving shared memory failed");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "2"})
  void aTmpfsOfJustTheCapacityKeepsTheLatestCache(String servers) throws Exception {
    assertThat(outputOf(javaWithTmpfs(16), Restarted.class, servers)).contains("kept: " + KEYS);
  }

  @Test
  void aTmpfsThatFillsMeanwhileKeepsTheCache() throws Exception {
    assertThat(outputOf(javaWithTmpfs(32), Restarted.class, "1")).contains("kept: " + KEYS);
  }

  @Test
  void aTmpfsThatIsStillFullAtTheNextStartGivesTheCacheBack() throws Exception {
    assertThat(outputOf(javaWithTmpfs(32), BesideOthers.class, "a")).contains("kept: " + KEYS);
  }

  @Test
  void aCacheIsNotDeletedForOneThatStillWouldNotFit() throws Exception {
    assertThat(outputOf(javaWithTmpfs(32), BesideOthers.class, "larger")).contains("kept: " + KEYS);
  }

  /** Stops a server, lets another program fill the tmpfs, and starts it again after some other. */
  static final class BesideOthers {
    private BesideOthers() {}

    public static void main(String[] arguments) throws IOException {
      Path place = Path.of(arguments[0]);
      try (CacheMemory memory =
          CacheMemory.open(arguments[0], owner("a", arguments[0]), 16 << 20)) {
        fillAndKeep(memory.store());
      }
      Files.write(place.resolve("filler"), new byte[(int) place.toFile().getUsableSpace()]);
      if (!arguments[1].equals("a")) {
        CacheMemory.open(arguments[0], owner(arguments[1], arguments[0]), 24 << 20).close();
        Files.delete(place.resolve("filler"));
      }
      try (CacheMemory memory =
          CacheMemory.open(arguments[0], owner("a", arguments[0]), 16 << 20)) {
        System.out.println("kept: " + inherited(memory.store()));
      }
    }
  }

  /** The tmpfs is mounted where only the child sees it, which needs user namespaces. */
  private List<String> javaWithTmpfs(int megabytes) throws Exception {
    String mount = "mount -t tmpfs -o size=" + megabytes + "m none \"$0\" && exec \"$@\"";
    List<String> inside = List.of("unshare", "-rm", "sh", "-c", mount, place.toString());
    assumeTrue(run(inside, "true").waitFor() == 0);
    return Stream.concat(inside.stream(), java().stream()).toList();
  }

  private static List<String> java(String... options) {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    return Stream.concat(
            Stream.of(java, "-cp", System.getProperty("java.class.path")), Stream.of(options))
        .toList();
  }

  private String outputOf(List<String> java, Class<?> main, String... arguments) throws Exception {
    Stream<String> command =
        Stream.concat(Stream.of(main.getName(), place.toString()), Stream.of(arguments));
    Process child = run(java, command.toArray(String[]::new));
    String output = new String(child.getInputStream().readAllBytes(), UTF_8);
    assertThat(child.waitFor()).as(output).isZero();
    return output;
  }

  /** Runs some servers in turn, each while the tmpfs fills up, and then starts the last again. */
  static final class Restarted {
    private Restarted() {}

    public static void main(String[] arguments) throws IOException {
      Path filler = Path.of(arguments[0], "filler");
      for (int left = Integer.parseInt(arguments[1]); left > 0; left--) {
        Owner owner = owner("a".repeat(left), arguments[0]);
        try (CacheMemory memory = CacheMemory.open(arguments[0], owner, 16 << 20)) {
          fillAndKeep(memory.store());
          Files.write(filler, new byte[(int) filler.getParent().toFile().getUsableSpace()]);
        }
        Files.delete(filler);
      }
      try (CacheMemory memory =
          CacheMemory.open(arguments[0], owner("a", arguments[0]), 16 << 20)) {
        System.out.println("kept: " + inherited(memory.store()));
      }
    }
  }

  @Test
  void aTmpfsOfTheCachesOwnSizeHasRoomForItsPolicy() throws Exception {
    assertThat(outputOf(javaWithTmpfs(64), SavesPolicy.class)).contains("saved");
  }

  static final class SavesPolicy {
    private SavesPolicy() {}

    public static void main(String[] arguments) throws IOException {
      try (CacheMemory memory =
          CacheMemory.open(arguments[0], owner("a", arguments[0]), 64 << 20)) {
        Path policy = Files.write(memory.policyFile(), new byte[40_000]);
        Files.copy(policy, Path.of(policy + ".new"));
        System.out.println("saved");
      }
    }
  }

  private static Process run(List<String> prefix, String... command) throws IOException {
    return new ProcessBuilder(Stream.concat(prefix.stream(), Stream.of(command)).toList())
        .redirectErrorStream(true)
        .start();
  }

  /** Fills a cache that is larger than its tmpfs, and maps a file that is, as a race could. */
  static final class Crowded {
    private Crowded() {}

    public static void main(String[] arguments) throws IOException {
      try (CacheMemory memory = CacheMemory.open(arguments[0], owner("a", arguments[0]), 8 << 20)) {
        Partition partition = memory.store().open("stock");
        for (int key = 0; key < 10_000; key++) {
          partition.write(Key.of("key-" + key), Value.wrap(new byte[1000]), 1, Tier.HOME);
        }
        System.out.println("full: " + (memory.store().usage().get("stock").heldBytes() > 7 << 20));
      }
      try (SharedFile file = SharedFile.tryLock(Path.of(arguments[0], "raced"))) {
        file.reserveAndMap(8 << 20, 8 << 20);
      } catch (IOException expected) {
        System.out.println(expected.getMessage());
      }
    }
  }

  /**
   * The run in between may have dropped keys, of which a server with no peer has no other record.
   */
  @Test
  void aFileThatIsRestoredFromACopyIsNotReattached() throws Exception {
    Path file = stopCleanly("a");
    byte[] copy = Files.readAllBytes(file);
    FileTime stopped = Files.getLastModifiedTime(file);
    stopCleanly("a");
    awaitNextFileTime();

    Files.setLastModifiedTime(Files.write(file, copy), stopped);

    assertThat(inheritedBy("a")).isZero();
  }

  /** Replaces a file's bytes as a fault in memory would, leaving no trace in its times. */
  private static void rot(Path file, byte[] bytes) throws IOException {
    Files.write(file, bytes);
    if (bytes.length >= Seal.BYTES) {
      forgeSeal(file, seal -> {});
    }
  }

  private static void forgeSeal(Path file, Consumer<ByteBuffer> edit) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      ByteBuffer seal = channel.map(MapMode.READ_WRITE, channel.size() - Seal.BYTES, Seal.BYTES);
      edit.accept(seal.putLong(24, 0));
      seal.putLong(24, ((FileTime) Files.getAttribute(file, "unix:ctime")).to(NANOSECONDS));
    }
  }

  /** {@link #inherited} checks each entry's value and stamp. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDamagedFileGivesNoWrongEntry(boolean crashed) throws IOException {
    byte[] good;
    try (CacheMemory memory = open("a")) {
      fillAndKeep(memory.store());
      good = Files.readAllBytes(file("a"));
    }
    good = crashed ? good : Files.readAllBytes(file("a"));
    ByteBuffer words = ByteBuffer.wrap(good);
    int[] used =
        IntStream.range(0, good.length / 8).filter(at -> words.getLong(8 * at) != 0).toArray();
    int firstInAnnex = -Arrays.binarySearch(used, CAPACITY_BYTES / 8 - 1) - 1;
    int noticed = 0;
    long[] seeds = Fuzzer.seeds();
    for (long seed : Arrays.copyOf(seeds, seeds.length / 50)) {
      SplittableRandom random = new SplittableRandom(seed);
      byte[] bad = good.clone();
      int inArena = 8 * used[random.nextInt(firstInAnnex)] + random.nextInt(8);
      int inAnnex = 8 * used[random.nextInt(firstInAnnex, used.length)] + random.nextInt(8);
      switch (random.nextInt(4)) {
        case 0 -> bad[inArena] ^= (byte) (1 << random.nextInt(8));
        case 1 -> bad[inAnnex] ^= (byte) random.nextInt(1, 256);
        case 2 -> bad = Arrays.copyOf(bad, random.nextInt(bad.length + 4096));
        default -> System.arraycopy(good, 0, bad, 1 + inArena, 4096);
      }
      rot(file("a"), bad);
      try (CacheMemory memory = open("a")) {
        noticed += inherited(memory.store()) < KEYS ? 1 : 0;
        assertThat(memory.store().usage().get("stock").heldBytes())
            .as("seed %d", seed)
            .isBetween(0L, (long) CAPACITY_BYTES);
      }
    }
    assertThat(noticed).isGreaterThan(seeds.length / 60);
  }

  @ParameterizedTest
  @ValueSource(strings = {"off", "/dev/shm", "another", "missing/place"})
  void aRunThatKeepsItsCacheElsewhereOrNowhereEndsWhatAnEarlierRunKept(String between)
      throws IOException {
    Files.createDirectory(place.resolve("another"));
    stopCleanly("a");
    stopCleanly("b");

    String elsewhere = between.equals("off") ? between : place.resolve(between).toString();
    CacheMemory.open(elsewhere, owner("a", place), CAPACITY_BYTES).close();

    assertThat(inheritedBy("a")).isZero();
    assertThat(inheritedBy("b")).isEqualTo(KEYS);
  }

  @Test
  void aRunThatKeepsNothingEndsWhatWasKeptInTheUsualPlace() {
    var owner = new Owner(place.getFileName().toString(), "");
    try (CacheMemory first = CacheMemory.open("/dev/shm", owner, CAPACITY_BYTES)) {
      fillAndKeep(first.store());
    }

    CacheMemory.open(CacheMemory.OFF, owner, CAPACITY_BYTES).close();

    try (CacheMemory third = CacheMemory.open("/dev/shm", owner, CAPACITY_BYTES)) {
      assertThat(inherited(third.store())).isZero();
    }
  }

  @Test
  void aNamesakeInAnotherFleetThatOnceHadTheFileEndsNothing() {
    Owner namesake = owner("a", place + "-staging");
    try (CacheMemory earlier = CacheMemory.open(place.toString(), namesake, CAPACITY_BYTES)) {
      fillAndKeep(earlier.store());
    }
    stopCleanly("a");

    CacheMemory.open(CacheMemory.OFF, namesake, CAPACITY_BYTES).close();

    assertThat(inheritedBy("a")).isEqualTo(KEYS);
  }

  @Test
  void aNamesakeInAnotherFleetLeavesAFileThatIsInUse() {
    try (CacheMemory live = open("a")) {
      fillAndKeep(live.store());
      CacheMemory.open(place.toString(), owner("a", place + "-staging"), CAPACITY_BYTES).close();
    }

    assertThat(inheritedBy("a")).isEqualTo(KEYS);
  }

  @Test
  void aNamesakeInAnotherFleetAndPlaceEndsNothing() {
    stopCleanly("a");
    CacheMemory.open(CacheMemory.OFF, owner("a", place + "-staging"), CAPACITY_BYTES).close();
    assertThat(inheritedBy("a")).isEqualTo(KEYS);
  }
}
