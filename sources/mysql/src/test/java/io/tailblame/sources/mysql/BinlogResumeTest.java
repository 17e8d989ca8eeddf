package io.tailblame.sources.mysql;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Forwarder;
import io.tailblame.sources.testkit.ScratchMysql;
import io.tailblame.sources.testkit.ScratchMysql.Flavour;
import io.tailblame.sources.testkit.TestCache;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a reader keeps, and what it loses, when the feed or the database is interrupted. */
class BinlogResumeTest extends OnBinlog {
  private static String urlOf(Forwarder name) {
    return "jdbc:mysql://127.0.0.1:" + name.port() + "/shop";
  }

  private Position positionOfAFeedThatHasStopped() {
    try (OpenFeed feed = binlog().openFeed(Duration.ZERO)) {
      return FeedReader.caughtUp(feed).position();
    }
  }

  private void cutTheFeedsConnections() {
    for (String id :
        db.sql("SELECT ID FROM information_schema.PROCESSLIST WHERE USER = 'follower'")
            .lines()
            .toList()) {
      var unused = catchThrowable(() -> db.sql("KILL " + id));
    }
  }

  private void purgeAllButANewFile() {
    db.sql("FLUSH BINARY LOGS");
    eventually()
        .until(
            () -> {
              List<String> files = db.sql("SHOW BINARY LOGS").lines().toList();
              db.sql(
                  "PURGE BINARY LOGS TO '"
                      + files.get(files.size() - 1).replaceFirst("\t.*", "")
                      + "'");
              return files.size() == 1;
            });
  }

  @Test
  void aReaderOfAFeedThatRestartsIsToldJustWhatItMissed() {
    Position before = positionOfAFeedThatHasStopped();
    db.sql("DELETE FROM p WHERE id = 1; FLUSH BINARY LOGS; DELETE FROM p WHERE id = 2");

    assertThat(new FeedReader(closing(binlog().openFeed()), before).catchUp())
        .containsExactly("1", "2");
  }

  @Test
  void aReaderThatComesJustAfterTheRestartIsTooAndOtherReadersLoseNothing() {
    Position before = positionOfAFeedThatHasStopped();
    db.sql("DELETE FROM p WHERE id = 1");
    OpenFeed feed = open(binlog());
    FeedReader other = FeedReader.caughtUp(feed);

    assertThat(new FeedReader(feed, before).catchUp()).containsExactly("1");
    assertThat(named(other, "DELETE FROM p WHERE id = 2"))
        .contains("2")
        .doesNotContain(FeedReader.EVERYTHING);
  }

  @Test
  void aReaderMovesBetweenTwoFeedsWithNoReset() {
    List<OpenFeed> feeds = List.of(open(binlog()), open(binlog()));
    feeds.forEach(FeedReader::caughtUp);
    Position position = FeedReader.caughtUp(feeds.get(0)).position();

    for (int key = 11; key < 15; key++) {
      FeedReader reader = new FeedReader(feeds.get(key % 2), position);
      assertThat(named(reader, "INSERT INTO p (id) VALUES (" + key + ")"))
          .containsExactly("" + key);
      position = reader.position();
    }
  }

  @Test
  void aBrokenConnectionLosesNothing() {
    FeedReader reader = readerOf(binlog());
    assertThat(named(reader, "DELETE FROM p WHERE id = 1")).containsExactly("1");

    cutTheFeedsConnections();

    assertThat(named(reader, "DELETE FROM p WHERE id = 2")).containsExactly("2");
  }

  @Test
  void anEncryptedLogIsResumedLikeAnyOther(@TempDir Path folder) throws IOException {
    assumeOn(Flavour.MARIADB.name());
    Path plugins = Child.TOOLS.resolve("mariadb-server/usr/lib/mysql/plugin");
    assumeTrue(Files.isDirectory(plugins), "scripts/install-test-tools has not got these plugins");
    Path keys = Files.writeString(folder.resolve("keys"), "1;" + "ab".repeat(32) + "\n");
    Files.setPosixFilePermissions(folder, PosixFilePermissions.fromString("rwxr-xr-x"));
    try (ScratchMysql own =
        new ScratchMysql(
            flavour,
            "--binlog-format=ROW",
            "--encrypt-binlog",
            "--plugin-dir=" + plugins,
            "--plugin-load-add=file_key_management",
            "--file-key-management-filename=" + keys)) {
      own.sql("CREATE TABLE p (id INT PRIMARY KEY); INSERT INTO p VALUES (1)");
      MysqlBinlog binlog = MysqlBinlog.at(own.url()).user(ScratchMysql.USER).watch("p", "id");
      Position before;
      try (OpenFeed feed = binlog.openFeed(Duration.ZERO)) {
        before = FeedReader.caughtUp(feed).position();
      }
      own.sql("DELETE FROM p");

      assertThat(new FeedReader(closing(binlog.openFeed()), before).catchUp()).containsExactly("1");
    }
  }

  @Test
  void aReaderWhosePlaceWasPurgedIsReset() {
    Position before = positionOfAFeedThatHasStopped();
    db.sql("DELETE FROM p WHERE id = 1");
    purgeAllButANewFile();

    assertThat(new FeedReader(open(binlog()), before).catchUp())
        .containsExactly(FeedReader.EVERYTHING);
  }

  @Test
  void aFeedWhosePlaceWasPurgedWhileItWasCutOffResetsAndGoesOn() {
    FeedReader reader = readerOf(binlog());
    db.sql("ALTER USER follower ACCOUNT LOCK");
    cutTheFeedsConnections();
    db.sql("DELETE FROM p WHERE id = 1");
    purgeAllButANewFile();

    assertThat(named(reader, "ALTER USER follower ACCOUNT UNLOCK")).contains(FeedReader.EVERYTHING);
    assertThat(named(reader, "DELETE FROM p WHERE id = 2")).containsExactly("2");
  }

  @Test
  void aReaderFromBeforeATruncationThatNoFeedSawIsReset() {
    Position before = positionOfAFeedThatHasStopped();
    db.sql("TRUNCATE p");

    assertThat(new FeedReader(open(binlog()), before).catchUp()).contains(FeedReader.EVERYTHING);
  }

  @Test
  void aResetOfTheLogResetsTheFeed() {
    FeedReader reader = readerOf(binlog());
    String reset = flavour == Flavour.MYSQL ? "RESET BINARY LOGS AND GTIDS" : "RESET MASTER";

    assertThat(named(reader, "DELETE FROM p WHERE id = 1; " + reset))
        .contains(FeedReader.EVERYTHING);
    assertThat(named(reader, "DELETE FROM p WHERE id = 2")).containsExactly("2");
  }

  @Test
  void aDumpThatIsLoadedWithLoggingOffResetsTheFeed() {
    FeedReader reader = readerOf(binlog());

    assertThat(
            named(
                reader,
                """
                DO SLEEP(1.1); SET sql_log_bin = 0; CREATE TABLE fresh LIKE p; INSERT INTO fresh VALUES (1, 'restored');
                RENAME TABLE p TO away, fresh TO p"""))
        .contains(FeedReader.EVERYTHING);
  }

  /** Changes the last event of a position, as a snapshot with the machine's memory would. */
  private void rewriteTheCommitBefore(Position position) throws IOException {
    long start = BinlogWitness.at(0, position.offset()).start();
    Path file = db.directory().resolve("data/binlog.%06d".formatted(BinlogOffset.fileOf(start)));
    int place = (int) BinlogOffset.positionOf(start);
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file)).order(ByteOrder.LITTLE_ENDIAN);
    int length = bytes.getInt(place + 9);
    bytes.putInt(place, 1); // The event's time.
    CRC32 checksum = new CRC32();
    checksum.update(bytes.slice(place, length - 4));
    bytes.putInt(place + length - 4, (int) checksum.getValue());
    try (FileChannel log = FileChannel.open(file, StandardOpenOption.WRITE)) {
      log.write(bytes.slice(place, length), place);
    }
  }

  @Test
  void aLogThatHasOtherEventsInThePlaceThatWasReadResetsTheFeed() throws Exception {
    FeedReader reader = readerOf(binlog());
    assertThat(named(reader, "DELETE FROM p WHERE id = 1")).containsExactly("1");
    rewriteTheCommitBefore(reader.position());

    cutTheFeedsConnections();

    assertThat(named(reader, "DELETE FROM p WHERE id = 2")).contains(FeedReader.EVERYTHING);
  }

  @ParameterizedTest
  @ValueSource(strings = {"DO 'idle'", "DELETE FROM p WHERE id = 2", "FLUSH BINARY LOGS"})
  void aReaderIsResetIfItsPlaceWasWrittenAgainWhileNoFeedRan(String since) throws Exception {
    db.sql("DELETE FROM p WHERE id = 1");
    Position before = positionOfAFeedThatHasStopped();
    rewriteTheCommitBefore(before);
    db.sql(since);

    assertThat(new FeedReader(open(binlog()), before).catchUp()).contains(FeedReader.EVERYTHING);
  }

  @Test
  void suchAReaderIsResetOnAServerWhoseLogWasOnceReset() throws Exception {
    db.sql(flavour == Flavour.MYSQL ? "RESET BINARY LOGS AND GTIDS" : "RESET MASTER");
    aReaderIsResetIfItsPlaceWasWrittenAgainWhileNoFeedRan("DO 'idle'");
  }

  @Test
  void aFeedThatHasReadPastAPlaceResetsAReaderThatSawAnotherEventThere() {
    OpenFeed feed = open(binlog());
    FeedReader reader = FeedReader.caughtUp(feed);
    named(reader, "DELETE FROM p WHERE id = 1");
    Position undone = new Position(reader.position().epoch(), reader.position().offset() ^ 1);
    named(reader, "DELETE FROM p WHERE id = 2");

    assertThat(new FeedReader(feed, undone).catchUp()).contains(FeedReader.EVERYTHING);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM p WHERE id = 1",
        "CREATE TABLE other (id INT)",
        "FLUSH BINARY LOGS; DO SLEEP(0.3)"
      })
  void feedsThatStartOnAnIdleServerAgreeWithOneThatWasRunning(String last) {
    FeedReader running = readerOf(binlog());
    named(running, "INSERT INTO p VALUES (11, REPEAT('x', 2000000)); " + last);

    FeedReader moved = new FeedReader(open(binlog()), running.position());

    assertThat(moved.catchUp()).isEmpty();
    assertThat(named(moved, "DELETE FROM p WHERE id = 2")).containsExactly("2");
  }

  @Test
  void aReaderMovesBetweenFeedsWhoseRoundsEndAtDifferentCommits() throws Exception {
    List<OpenFeed> feeds = List.of(open(binlog()), open(binlog()));
    feeds.forEach(FeedReader::caughtUp);
    Position position = FeedReader.caughtUp(feeds.get(0)).position();
    var writes =
        CompletableFuture.runAsync(
            () ->
                db.sql(
                    ("UPDATE p SET v = UUID() WHERE id = 1;".repeat(1500) + "FLUSH BINARY LOGS;")
                        .repeat(4)));

    for (int turn = 0; !writes.isDone(); turn++) {
      FeedReader reader = new FeedReader(feeds.get(turn % 2), position);
      assertThat(reader.catchUp()).isSubsetOf("1");
      position = reader.position();
    }
    writes.get();
  }

  @Test
  void aRestoreOfFilesThatUndoesAWriteLeavesNoValueOfIt() {
    try (ScratchMysql own = new ScratchMysql(flavour, "--binlog-format=ROW")) {
      own.sql(
          "CREATE TABLE p (id INT PRIMARY KEY, v TEXT); INSERT INTO p VALUES (1, 'old'); FLUSH LOGS");
      own.kill();
      own.copy("data", "backup");
      own.restart();
      MysqlBackend backend = backendAt(own.url()).user(ScratchMysql.USER);
      TestCache cache =
          closing(new TestCache(closing(backend.openSource()), open(backend.binlog())));
      own.sql("UPDATE p SET v = 'undone'");
      cache.awaitCached(Map.of("1", "undone"));

      own.kill();
      own.copy("backup", "data");
      own.restart();

      cache.awaitCached(Map.of("1", "old"));
    }
  }

  @Test
  void aFailoverThatLosesAWriteLeavesNoValueOfItThoughTheOldPrimaryRunsOn() throws Exception {
    try (ScratchMysql promoted = new ScratchMysql(flavour, "--binlog-format=ROW");
        Forwarder name = new Forwarder(db)) {
      promoted.sql(
          "CREATE TABLE p (id INT PRIMARY KEY, v TEXT); INSERT INTO p VALUES (1, 'old'); CREATE USER follower;"
              + binlog().sql());
      MysqlBackend backend = backendAt(urlOf(name));
      TestCache cache =
          closing(
              new TestCache(closing(backend.openSource()), closing(backend.binlog().openFeed())));
      db.sql("UPDATE p SET v = 'lost'");
      cache.awaitCached(Map.of("1", "lost"));

      name.moveTo(promoted);
      letTheBoundPass();

      assertThat(cache.get("1")).isEqualTo("old");
      cache.awaitRenewal("1");
      promoted.sql("UPDATE p SET v = 'new'");
      cache.awaitCached(Map.of("1", "new"));
    }
  }
}
