package io.tailblame.spring.cache;

import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.springframework.transaction.annotation.Propagation.NOT_SUPPORTED;
import static org.springframework.transaction.annotation.Propagation.REQUIRES_NEW;

import io.tailblame.sources.testkit.ScratchMysql;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.springframework.cache.annotation.CacheEvict;
import org.springframework.context.annotation.Bean;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.annotation.Transactional;

/** What another instance serves when an eviction cannot commit with its write. */
@Timeout(120)
class LateEvictionsTest {
  private static ScratchPostgres postgres;

  @BeforeAll
  static void startDatabase() {
    postgres = new ScratchPostgres();
    postgres.sql(Shop.SCHEMA);
  }

  @AfterAll
  static void stopDatabase() {
    postgres.close();
  }

  private static Shop start() {
    return Shop.start(postgres.url(), ScratchPostgres.USER);
  }

  private static void assertIsSeen(Shop reader, Shop.Work write) {
    UUID before = reader.find(1L);
    write.run();
    letTheBoundPass();
    assertThat(reader.find(1L)).isNotEqualTo(before);
  }

  @Test
  @SuppressWarnings("try")
  void anEvictionDoesNotWaitForABusyPoolOrForALogin() throws SQLException {
    postgres.sql("CREATE ROLE busy SUPERUSER LOGIN PASSWORD 'word'");
    try (Shop reader = start();
        Shop writer =
            Shop.start(
                postgres.url(),
                "busy",
                "spring.datasource.password=word",
                "spring.datasource.hikari.maximum-pool-size=1")) {
      reader.awaitRenewals();
      postgres.sql("ALTER ROLE busy NOLOGIN");
      try (Connection unused = writer.source().getConnection()) {
        assertIsSeen(reader, () -> writer.cache().evict(1L));
      }
      assertThat(postgres.sql("SELECT array_agg(key) FROM tailblame.evictions"))
          .contains("sales::{1}");
    }
  }

  @ParameterizedTest
  @EnumSource
  void aMysqlWriterWhoseEvictionsAreRefusedLeavesNoStaleValue(ScratchMysql.Flavour flavour) {
    assumeTrue(flavour.isInstalled());
    try (ScratchMysql mysql = new ScratchMysql(flavour, "--binlog-format=ROW");
        Shop reader = Shop.start(mysql.url(), ScratchMysql.USER);
        Shop writer = Shop.start(mysql.url(), ScratchMysql.USER)) {
      mysql.sql(Shop.SCHEMA);
      mysql.sql(
          "ALTER TABLE tailblame_evictions ADD CONSTRAINT barred CHECK (cache_key NOT LIKE 'sales%')");
      reader.awaitRenewals();

      assertIsSeen(reader, () -> writer.sell(1));

      mysql.sql("ALTER TABLE tailblame_evictions DROP CONSTRAINT barred");
      reader.awaitRenewals();
    }
  }

  @Test
  void anAuditRowInAMethodWhoseKeyIsItsResultEvictsOnlyThatKey() {
    try (Shop reader = start();
        Shop writer = start()) {
      reader.awaitRenewals();
      List<UUID> before = List.of(reader.find(1L), reader.find(2L));

      writer
          .sales()
          .create(
              () -> {
                writer.in(REQUIRES_NEW, () -> writer.insert(100));
                return new Long[] {2L};
              });

      letTheBoundPass();
      assertThat(before).contains(reader.find(1L)).doesNotContain(reader.find(2L));
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"REQUIRES_NEW", "NOT_SUPPORTED"})
  void anInnerWriteIsSeenBeforeItsMethodHasAResult(Propagation inner) {
    try (Shop reader = start();
        Shop writer = start()) {
      reader.awaitRenewals();

      writer
          .sales()
          .create(
              () -> {
                assertIsSeen(
                    reader, () -> writer.in(inner, () -> writer.insert(200 + inner.value())));
                return new Long[] {1L};
              });
    }
  }

  static class LookedUpKeys {
    @CacheEvict(cacheNames = "sales", key = "@owners.committed(#p0)")
    @Transactional
    public void write(long id, Shop.Work work) {
      work.run();
    }

    @CacheEvict(cacheNames = "sales", key = "#p0.andIncrement")
    @Transactional
    public void writeCounting(AtomicLong getterCalls, Shop.Work work) {
      work.run();
    }

    @Bean
    static Owners owners() {
      return new Owners();
    }
  }

  public static class Owners {
    @Transactional(readOnly = true)
    public long committed(long id) {
      return Long.parseLong(postgres.sql("SELECT max(2) FROM sales WHERE id = " + id));
    }
  }

  @Test
  void aKeyThatCallsABeanIsLeftUntilAfterTheCommit() {
    try (Shop reader = start();
        Shop writer = Shop.start(postgres.url(), ScratchPostgres.USER, LookedUpKeys.class)) {
      reader.awaitRenewals();
      List<UUID> before = List.of(reader.find(1L), reader.find(2L));

      writer
          .context()
          .getBean(LookedUpKeys.class)
          .write(
              401,
              () -> {
                writer.in(REQUIRES_NEW, () -> writer.insert(400));
                writer.insert(401);
              });

      letTheBoundPass();
      assertThat(before).contains(reader.find(1L)).doesNotContain(reader.find(2L));
    }
  }

  @Test
  void noGetterOfAKeyIsCalledInTheMiddleOfItsMethod() {
    try (Shop shop = Shop.start(postgres.url(), ScratchPostgres.USER, LookedUpKeys.class)) {
      AtomicLong calls = new AtomicLong();

      shop.context()
          .getBean(LookedUpKeys.class)
          .writeCounting(
              calls,
              () -> {
                shop.in(REQUIRES_NEW, () -> shop.insert(500));
                assertThat(calls).hasValue(0);
              });
    }
  }

  @Test
  void eachWriteIsSeenWhileItsMethodsTransactionIsSuspended() {
    try (Shop reader = start();
        Shop writer = start()) {
      reader.awaitRenewals();
      Shop.Work slowImport =
          () -> {
            for (long id : List.of(301L, 302L, 303L)) {
              assertIsSeen(reader, () -> writer.insert(id));
            }
          };

      writer.sales().write(1, () -> writer.in(NOT_SUPPORTED, slowImport));

      reader.awaitRenewals();
    }
  }
}
