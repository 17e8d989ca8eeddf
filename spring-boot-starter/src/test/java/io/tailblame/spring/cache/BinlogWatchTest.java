package io.tailblame.spring.cache;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static io.tailblame.spring.cache.Shop.lasts;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tailblame.sources.mysql.MysqlBinlog;
import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.ScratchMysql;
import io.tailblame.sources.testkit.ScratchMysql.Flavour;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Apps on MySQL and MariaDB, whose user starts with rights in its own database only. */
@Timeout(180)
@ParameterizedClass
@EnumSource(Flavour.class)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BinlogWatchTest {
  private static final String WATCH = "tailblame.cacheable.caches.sales.watch.sales=id";
  private static final String MYSQL = "tailblame.cacheable.mysql.";
  private static final String TRIGGERS = MYSQL + "triggers=true";

  @Parameter Flavour flavour;
  private final PrintStream console = System.out;
  private final ByteArrayOutputStream log = new ByteArrayOutputStream();
  private ScratchMysql db;

  @BeforeEach
  void captureTheLog() {
    log.reset();
    System.setOut(new PrintStream(log, true, UTF_8));
  }

  @AfterEach
  void printTheLog() {
    System.setOut(console);
    console.print(log.toString(UTF_8));
  }

  @BeforeEach
  void resetTheShop() {
    assumeTrue(flavour.isInstalled());
    if (db == null) {
      db = new ScratchMysql(flavour, "--binlog-format=ROW");
    }
    db.sql(
        """
        DROP DATABASE shop; CREATE DATABASE shop; USE shop; %s;
        DROP USER IF EXISTS app, reader; CREATE USER app; GRANT ALL ON shop.* TO app
        """
            .formatted(Shop.SCHEMA));
  }

  @AfterParameterizedClassInvocation(injectArguments = false)
  void stopTheServer() {
    if (db != null) {
      db.close();
      db = null;
    }
  }

  private Shop start(Object... extras) {
    return Shop.start(db.url(), "app", extras);
  }

  private void letReadTheLog(String user) {
    db.sql(MysqlBinlog.at(db.url()).user(user).watch("sales", "id").sql());
  }

  private int count(String from) {
    return Integer.parseInt(db.sql("SELECT count(*) FROM " + from));
  }

  private int triggerCount() {
    return count("information_schema.TRIGGERS WHERE TRIGGER_SCHEMA = 'shop'")
        + count("information_schema.ROUTINES WHERE ROUTINE_SCHEMA = 'shop'");
  }

  private static List<UUID> findFour(Shop shop) {
    return Stream.of(1L, 2L, 3L, 4L).map(shop::find).toList();
  }

  @Test
  void writesAndEvictionsAreSeenWithNoTriggerAndLeaveNoRow() {
    db.sql("CREATE USER reader IDENTIFIED BY 'word'; GRANT SELECT ON shop.* TO reader");
    letReadTheLog("reader");
    try (Shop reader =
            Shop.start(
                db.url() + "?user=app&allowPublicKeyRetrieval=true",
                "",
                WATCH,
                MYSQL + "binlog-user=reader",
                MYSQL + "binlog-password=word");
        Shop writer = start()) {
      reader.awaitRenewals();
      List<UUID> before = findFour(reader);

      db.sql("INSERT INTO sales VALUES (1)");
      writer.sales().write(2, () -> writer.cache().evict(3L));
      letTheBoundPass();

      assertThat(findFour(reader)).filteredOn(before::contains).containsExactly(before.get(3));
      assertThat(triggerCount()).isZero();
      assertThat(count("tailblame_evictions")).isZero();
    }
  }

  @Test
  void anOrdinaryUserGetsNoTriggerAndNoLastingValueUntilItMayReadTheLog() {
    try (Shop shop = start(WATCH)) {
      letTheBoundPass();
      assertThat(lasts(() -> shop.find(2L))).isFalse();
      assertThat(log.toString(UTF_8))
          .contains("Values last under 2 s", "GRANT SELECT ON `sales` TO `app`", TRIGGERS);

      letReadTheLog("app");

      shop.awaitRenewals();
      assertThat(triggerCount()).isZero();
    }
  }

  @Test
  void triggersRenewNothingUntilThePrimaryIsProvenOrDeclared() {
    assumeTrue(flavour == Flavour.MYSQL);
    Shop.start(db.url(), ScratchMysql.USER, WATCH, TRIGGERS).close();
    try (Shop unproven = start(WATCH)) {
      unproven.sell(7);
      letTheBoundPass();
      assertThat(lasts(() -> unproven.find(2L))).isFalse();
      assertThat(log.toString(UTF_8))
          .contains(
              "GRANT REPLICATION CLIENT ON *.* TO app", "GRANT SELECT ON `tailblame_evictions`");
      eventually().until(() -> count("tailblame_evictions WHERE cache_key LIKE 'sales%'") == 0);
      try (Shop declared = Shop.start(db.url() + "?assumePrimary=true", "app", WATCH)) {
        declared.awaitRenewals();
      }

      db.sql("GRANT REPLICATION CLIENT ON *.* TO app");

      unproven.awaitRenewals();
    }
  }

  @Test
  void aUserThatMayNotDeleteFromAChangeTableStillStartsAndEvicts() {
    try (Shop owner = Shop.start(db.url(), ScratchMysql.USER, TRIGGERS)) {
      db.sql(
          "CREATE USER reader; GRANT SELECT ON shop.* TO reader; GRANT INSERT ON tailblame_evictions TO reader");
      try (Shop writer = Shop.start(db.url(), "reader")) {
        owner.awaitRenewals();
        UUID before = owner.find(1L);

        writer.sales().write(1, () -> {});

        letTheBoundPass();
        assertThat(owner.find(1L)).isNotEqualTo(before);
        assertThat(log.toString(UTF_8)).contains("GRANT SELECT, INSERT, DELETE");
      }
    }
  }

  @Test
  void anOpenTransactionsEvictionsHoldUpNoOtherWriter() throws SQLException {
    for (boolean hasTriggers : List.of(false, true)) {
      if (hasTriggers) {
        Shop.start(db.url(), ScratchMysql.USER, TRIGGERS).close();
      }
      try (Shop shop = start();
          Connection one = shop.source().getConnection();
          Connection other = shop.source().getConnection()) {
        AppFeeds feeds = shop.context().getBean(AppChangeTables.class).feeds;
        for (Connection each : List.of(one, other)) {
          Jdbc.execute(each, "SET innodb_lock_wait_timeout = 1");
          each.setAutoCommit(false);
        }

        for (int turn = 0; turn < 100; turn++) {
          feeds.insert(turn % 2 == 0 ? one : other, List.of("a", "b", "c"));
        }

        assertThat(Jdbc.ask(one, "SELECT count(*) FROM tailblame_evictions WHERE cache_key = 'b'"))
            .isEqualTo(hasTriggers ? "50" : "0");
      }
    }
  }

  /** Each must see an eviction by each, and a write that only the watch can show. */
  private void assertAllAreFresh(long id, Shop... fleet) {
    List<List<UUID>> before = Stream.of(fleet).map(BinlogWatchTest::findFour).toList();
    fleet[0].sales().write(1, () -> {});
    fleet[1].sales().write(2, () -> {});
    db.sql("INSERT INTO sales VALUES (%s)".formatted(id));
    letTheBoundPass();
    for (int i = 0; i < fleet.length; i++) {
      assertThat(before.get(i))
          .doesNotContain(fleet[i].find(1L), fleet[i].find(2L), fleet[i].find(id));
    }
  }

  @Test
  void aMixedFleetMovesOffTriggersWithNoStaleReadOrFailedWrite() {
    letReadTheLog("app");
    AtomicBoolean writing = new AtomicBoolean(true);
    AtomicLong sold = new AtomicLong(100);
    try (Shop old = Shop.start(db.url(), ScratchMysql.USER, WATCH, TRIGGERS);
        Shop moved = start(WATCH)) {
      List<CompletableFuture<Void>> writers =
          Stream.of(old, moved, moved)
              .map(
                  shop ->
                      CompletableFuture.runAsync(
                          () -> {
                            while (writing.get()) {
                              shop.sell(sold.incrementAndGet());
                              LockSupport.parkNanos(MILLISECONDS.toNanos(10));
                            }
                          },
                          task -> new Thread(task).start()))
              .toList();
      try {
        old.awaitRenewals();
        moved.awaitRenewals();
        assertAllAreFresh(3, old, moved);

        Pattern.compile("(?s)as an administrator:\n(.*?)\n\n")
            .matcher(log.toString(UTF_8))
            .results()
            .forEach(removal -> db.sql(removal.group(1)));

        assertThat(triggerCount()).isZero();
        moved.awaitRenewals();
        assertAllAreFresh(4, old, moved);
      } finally {
        writing.set(false);
      }
      writers.forEach(CompletableFuture::join);
      assertThat(count("sales WHERE id > 100")).isEqualTo(sold.get() - 100);
    }
  }
}
