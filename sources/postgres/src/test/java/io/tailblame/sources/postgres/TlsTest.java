package io.tailblame.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.sources.support.NameWatch;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.sources.testkit.SelfSigned;
import io.tailblame.sources.testkit.TestCache;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class TlsTest {
  @AutoClose private final ScratchPostgres db = new ScratchPostgres();
  private String url;

  @BeforeEach
  void requireTls() throws Exception {
    Shop.reset(db);
    db.sql(
        "CREATE ROLE cache LOGIN REPLICATION PASSWORD 'hunter2'; GRANT USAGE ON SCHEMA public TO cache;"
            + " GRANT SELECT ON p TO cache");
    url = db.url() + "?sslmode=verify-full&sslrootcert=" + db.requireTls(new SelfSigned());
  }

  @Test
  void fetchesAndTheFeedWorkAndOutliveAPause() {
    try (OpenSource source = at(url).openSource();
        OpenFeed feed = at(url).openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      db.sql("INSERT INTO p SELECT i, repeat(md5(i::text), 20) FROM generate_series(4, 20003) i");
      assertThat(reader.catchUp()).hasSize(20_000);
      assertThat(Outcomes.of("1").from(source)).containsExactly("old");

      db.pause();
      assertThat(Outcomes.of("1").lasting(Duration.ofMillis(500)).from(source).get(0))
          .matches("(lost|failed): .*");
      db.resume();
      assertThat(Outcomes.of("2").from(source)).containsExactly("old");
    }
  }

  @Test
  void aConnectionThatCannotBeTrustedSaysWhy() {
    assertThat(fetch(db.url() + "?sslmode=disable")).contains("no encryption");
    assertThat(fetch(url.replace("127.0.0.1", "localhost")))
        .contains("localhost could not be verified");
    assertThat(fetch(url + ".missing")).contains("server.crt.missing");
    assertThat(
            fetch(
                db.url()
                    + "?sslmode=verify-full&sslfactory=org.postgresql.ssl.DefaultJavaSSLFactory"))
        .contains("valid certification path");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPasswordRotatesWithNoResetOrFailedFetchWhicheverEndChangesFirst(boolean oursFirst) {
    var password = new AtomicReference<>("hunter2");
    try (OpenSource source = at(url).password(password::get).openSource();
        OpenFeed feed = at(url).password(password::get).openFeed()) {
      assertThat(Outcomes.of("1").from(source)).containsExactly("old");
      FeedReader reader = FeedReader.caughtUp(feed);
      for (boolean ours : new boolean[] {oursFirst, !oursFirst}) {
        if (ours) {
          password.set("second");
        } else {
          db.sql("ALTER ROLE cache PASSWORD 'second'");
        }
        TestCache.letTheBoundPass();
        assertThat(Outcomes.of("1").from(source)).containsExactly("old");
        assertThat(reader.catchUp()).isEmpty();
      }
    }
  }

  @Test
  void aNameWithAnUnderscoreAndAFinalDotIsVerifiedEvenWhileDnsFails() throws Exception {
    db.requireTls(new SelfSigned("DNS:shop_db.test"));

    try (Connection connection = foundOnce("shop_db.test.").connect()) {
      assertThat(connection.isValid(5)).isTrue();
    }
    assertThatThrownBy(foundOnce("other.test.")::connect)
        .hasMessageContaining("could not be verified");
  }

  /**
   * An address would tell neither a proxy that goes by SNI, nor Kerberos, which server is meant.
   */
  @Test
  void aNameThatHasJustMovedIsStillDialledAndVerifiedByName() throws Exception {
    assertThatThrownBy(justMoved("hunter2")::connect).hasMessageContaining("could not be verified");
    db.requireTls(new SelfSigned("DNS:localhost"));

    try (Connection connection = justMoved("hunter2").connect()) {
      assertThat(connection.getMetaData().getURL()).contains("//LOCALhost:");
    }
  }

  @Test
  void aNameThatHasJustMovedStillFindsItsLineInThePasswordFile(@TempDir Path folder)
      throws Exception {
    db.requireTls(new SelfSigned("DNS:localhost"));
    String line = db.url().replaceFirst(".*:(\\d+)/.*", "localhost:$1:*:cache:hunter2");
    Path file = Files.writeString(Files.createTempFile(folder, "pgpass", ""), line);
    System.setProperty("org.postgresql.pgpassfile", file.toString());
    try (Connection connection = justMoved(null).connect()) {
      assertThat(connection.isValid(5)).isTrue();
    } finally {
      System.clearProperty("org.postgresql.pgpassfile");
    }
  }

  /** An answer in another spelling is one that the JVM's cache does not have yet. */
  private Database justMoved(@Nullable String password) {
    return new Database(
        url.replace("127.0.0.1", "localhost"),
        "cache",
        password == null ? null : () -> password,
        host ->
            new InetAddress[] {InetAddress.getByAddress("LOCALhost", new byte[] {127, 0, 0, 1})});
  }

  private Database foundOnce(String name) {
    var found = new AtomicBoolean();
    NameWatch.Resolver dns =
        host -> {
          if (found.getAndSet(true)) {
            throw new UnknownHostException(host);
          }
          return new InetAddress[] {InetAddress.getLoopbackAddress()};
        };
    Database database = new Database(url.replace("127.0.0.1", name), "cache", () -> "hunter2", dns);
    assertThat(database.names.find(name).resolves()).isTrue();
    return database;
  }

  private static PostgresBackend at(String url) {
    return PostgresBackend.at(url)
        .user("cache")
        .password("hunter2")
        .query(Shop.QUERY)
        .watch("p", "id")
        .connections(1);
  }

  private static String fetch(String url) {
    try (OpenSource source = at(url).openSource()) {
      String outcome = Outcomes.of("1").from(source).get(0);
      assertThat(outcome).startsWith("failed: ").doesNotContain("hunter2");
      return outcome;
    }
  }
}
