package io.tailblame.spring.cache;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tailblame.sources.support.sql.Jdbc;
import io.tailblame.sources.testkit.ScratchMysql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.transaction.support.TransactionTemplate;

@Timeout(120)
class AppMysqlTest {
  @ParameterizedTest
  @CsvSource({
    "'', true, sslMode=trust",
    "'', false, sslMode=disable",
    "sslMode=preferred, true, sslMode=trust",
    "useSSL=false, false, sslMode=disable",
    "useSSL=true&requireSSL=yes, false, sslMode=trust",
    "verifyServerCertificate=true, true, sslMode=verify-ca",
    "useSSL=false&sslMode=VERIFY_IDENTITY, true, sslMode=verify-full",
    "sslMode=VERIFY_CA&trustCertificateKeyStoreUrl=file:/ca, true, sslMode=verify-ca&trustStore=file:/ca"
  })
  void tlsOptionsOfMysqlsDriverAreTranslated(String given, boolean encrypted, String expected) {
    assertThat(AppMysql.translate(JdbcUrl.parse("?" + given).options(), encrypted))
        .isEqualTo(JdbcUrl.parse("?" + expected).options());
  }

  @Test
  void anAppOnMysqlsDriverRunsWhereTlsIsRequired() {
    assumeTrue(ScratchMysql.Flavour.MYSQL.isInstalled());
    try (ScratchMysql mysql = new ScratchMysql(ScratchMysql.Flavour.MYSQL)) {
      mysql.sql(Shop.SCHEMA + "; SET GLOBAL require_secure_transport = ON");
      for (String options : List.of("", "?useSSL=true&requireSSL=true", "?sslMode=PREFERRED")) {
        String url = mysql.url().replace("mariadb", "mysql") + options;
        try (Shop shop =
            Shop.start(
                url,
                ScratchMysql.USER,
                "spring.datasource.hikari.maximum-pool-size=1",
                "tailblame.cacheable.caches.watched.watch.sales=id")) {
          long atStart = shop.carriedCount();
          shop.sales().write(1, () -> {});

          assertThat(shop.carriedCount() - atStart).isOne();
        }
      }
    }
  }

  @Test
  void noIdIsRenewedIfItsColumnIsPaddedWithZeros() throws SQLException {
    try (ScratchMysql mariaDb = new ScratchMysql(ScratchMysql.Flavour.MARIADB);
        Connection connection = mariaDb.connect()) {
      mariaDb.sql(
          "CREATE TABLE `order` (id int UNSIGNED, padded int(6) ZEROFILL, price decimal(6) ZEROFILL)");

      for (String column : List.of("id", "PADDED", "price")) {
        assertThat(WatchedIds.of(connection, Map.of("order", column)).test(17))
            .as(column)
            .isEqualTo(column.equals("id"));
      }
    }
  }

  @Test
  void aRowThatWasReadUncommittedDoesNotOutlastItsRollback() throws SQLException {
    try (ScratchMysql mariaDb =
            new ScratchMysql(ScratchMysql.Flavour.MARIADB, "--binlog-format=ROW");
        Shop dirty =
            Shop.start(
                mariaDb.url(),
                ScratchMysql.USER,
                "spring.datasource.hikari.transaction-isolation=TRANSACTION_READ_UNCOMMITTED");
        Shop shop = Shop.start(mariaDb.url(), ScratchMysql.USER);
        Connection writer = mariaDb.connect()) {
      mariaDb.sql(Shop.SCHEMA);
      shop.awaitRenewals();
      TransactionTemplate report = shop.transactions();
      report.setReadOnly(true);
      report.setIsolationLevel(Connection.TRANSACTION_READ_UNCOMMITTED);
      Supplier<List<Integer>> counts =
          () ->
              List.of(
                  report.execute(callers -> shop.sales().find(2, () -> countSales(shop))),
                  shop.sales().find(3, () -> report.execute(own -> countSales(shop))),
                  dirty.sales().find(4, () -> countSales(dirty)));
      Jdbc.execute(writer, "BEGIN; INSERT INTO sales VALUES (1)");
      assertThat(counts.get()).containsExactly(1, 1, 1);

      Jdbc.execute(writer, "ROLLBACK");
      letTheBoundPass();

      assertThat(counts.get()).containsExactly(0, 0, 0);
    }
  }

  private static int countSales(Shop shop) {
    return shop.jdbc().queryForObject("SELECT count(*) FROM sales", Integer.class);
  }

  @Test
  void aWatchRenewsNothingThatAWriteMayFailToName() {
    try (ScratchMysql mariaDb =
        new ScratchMysql(ScratchMysql.Flavour.MARIADB, "--binlog-format=ROW")) {
      mariaDb.sql("CREATE TABLE coupons (code varchar(20) COLLATE utf8mb4_bin PRIMARY KEY)");
      try (Shop shop =
          Shop.start(
              mariaDb.url(),
              ScratchMysql.USER,
              "tailblame.cacheable.caches.sales.watch.coupons=code")) {
        shop.awaitRenewals();
        Supplier<List<UUID>> lookups = () -> List.of(shop.find("HALF "), shop.find("FREE"));
        List<UUID> before = lookups.get();

        mariaDb.sql("INSERT INTO coupons VALUES ('HALF'), ('FREE ')");
        letTheBoundPass();
        assertThat(lookups.get()).doesNotContainAnyElementsOf(before);

        mariaDb.sql("CREATE DATABASE tenant; CREATE TABLE tenant.coupons (code text)");
        Watches watches = shop.context().getBean(AppChangeTables.class).watches;
        eventually().until(() -> watches.doubtOf("sales") != null);
      }
    }
  }
}
