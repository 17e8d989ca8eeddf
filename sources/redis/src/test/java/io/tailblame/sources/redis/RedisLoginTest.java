package io.tailblame.sources.redis;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.sources.support.Authority;
import io.tailblame.sources.support.ClientTls;
import io.tailblame.sources.support.NameWatch;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchRedis;
import io.tailblame.sources.testkit.SelfSigned;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Jedis;

/** Names, passwords and certificates, as they are and as they change. */
class RedisLoginTest {
  @AutoClose
  private final ScratchRedis server = new ScratchRedis("--bind", "127.0.0.1", "127.0.0.2");

  @AutoClose private final Jedis admin = new Jedis("127.0.0.1", server.port());
  private final Path directory;
  private final int tlsPort = Child.freePort();
  private volatile NameWatch.Resolver dns = host -> InetAddress.getAllByName("127.0.0.1");

  RedisLoginTest(@TempDir Path directory) {
    this.directory = directory;
    admin.set("a", "v");
  }

  private RedisBackend at(String url) {
    return RedisBackend.at(url).resolver(host -> dns.resolve(host)).connections(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gives another address of that Redis", "fails", "hangs"})
  void entriesStayAndFetchesGoOnWhenItsName(String event) {
    RedisBackend backend = at("redis://stock.test:" + server.port());
    var hung = new CompletableFuture<InetAddress[]>();
    try (OpenFeed feed = backend.openFeed();
        OpenSource source = backend.openSource()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      assertThat(Outcomes.of("a").from(source)).containsExactly("v");
      dns =
          host ->
              switch (event) {
                case "fails" -> throw new UnknownHostException(host);
                case "hangs" -> hung.join();
                default -> InetAddress.getAllByName("127.0.0.2");
              };
      letTheBoundPass();

      assertThat(reader.catchUp()).isEmpty();
      assertThat(Outcomes.of("a").from(source)).containsExactly("v");
    } finally {
      hung.cancel(false);
    }
  }

  /** Only a Redis that may hide keys is asked for the user's rules as the feed connects. */
  @Test
  void aUserWithTheLeastAclIsDeniedNothingAndItsConnectionsAreNamed() {
    String rules = "~* &tailblame:feed +mget +pttl +ping +select +info +subscribe +client|tracking";
    admin.aclSetUser("cache", ("on >secret " + rules).split(" "));
    RedisBackend backend = at(server.url()).user("cache").password("secret");
    try (OpenFeed feed = backend.openFeed()) {
      FeedReader.caughtUp(feed);

      assertThat(fetch(backend)).isEqualTo("v");
      if (Versions.hidesKeysFromFeeds(admin)) {
        assertThat(admin.aclLog()).extracting("object").containsExactly("acl|getuser");
      } else {
        assertThat(admin.aclLog()).isEmpty();
        assertThat(admin.info("errorstats")).doesNotContain("NOPERM");
      }
      assertThat(admin.clientList()).contains("name=tailblame");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aPasswordRotatesWithNoResetWhicheverEndChangesFirst(boolean oursFirst) {
    admin.configSet("requirepass", "first");
    var password = new AtomicReference<>("first");
    RedisBackend backend = at(server.url()).password(password::get);
    Primary primary = backend.primary();
    try (OpenFeed feed = backend.openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);
      assertThat(primary.answers()).isTrue();
      for (boolean ours : new boolean[] {oursFirst, !oursFirst}) {
        if (ours) {
          password.set("second");
        } else {
          admin.configSet("requirepass", "second");
        }
        assertThat(reader.catchUp()).isEmpty();
        assertThat(primary.answers()).isEqualTo(ours || oursFirst);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "shop_redis_1, DNS:shop_redis_1, true",
    "shop_redis.cache.test, DNS:*.cache.test, true",
    "stock.test., DNS:stock.test, true",
    "shop_redis.test., DNS:Shop_Redis.test, true",
    "shop_redis_2, DNS:shop_redis_1, false",
    "a.shop_redis.cache.test, DNS:*.cache.test, false",
    "shop_redis.test, DNS:*.test, false",
    "other.test., DNS:stock.test, false"
  })
  void aNameWorksWithTlsJustIfTheCertificateListsIt(String host, String names, boolean works)
      throws Exception {
    ClientTls tls = requireTls(new SelfSigned(names));

    assertThat(fetch(at("rediss://" + host + ":" + tlsPort).tls(tls)))
        .matches(works ? "v" : "failed: .*DNS name matching.*");
  }

  @Test
  void newConnectionsTakeUpCertificatesThatHaveBeenReplaced() throws Exception {
    ClientTls tls = requireTls(new SelfSigned());
    RedisBackend backend = at("rediss://127.0.0.1:" + tlsPort).tls(tls);
    try (OpenFeed feed = backend.openFeed()) {
      FeedReader reader = FeedReader.caughtUp(feed);

      var unused = requireTls(new SelfSigned());

      eventually().until(() -> fetch(backend), "v"::equals);
      assertThat(reader.catchUp()).isEmpty();
    }
  }

  @Test
  void unusableCertificatesAreRefusedWithTheCause() throws Exception {
    Path certificate = directory.resolve("a.crt");
    Path key = directory.resolve("b.key");
    new SelfSigned().writePem(certificate, directory.resolve("a.key"));
    new SelfSigned().writePem(directory.resolve("b.crt"), key);
    Files.writeString(certificate, "\ufeff" + Files.readString(certificate));

    assertThatThrownBy(() -> ClientTls.of(null, certificate, key))
        .hasMessageContaining("b.key is not the key of");
    assertThatThrownBy(() -> ClientTls.of(key, null, null)).hasMessageContaining("no certificate");
    assertThatThrownBy(() -> ClientTls.of(null, certificate, certificate))
        .hasMessageContaining("has no key");
  }

  /** Has Redis show this certificate, and accept no other from its clients. */
  private ClientTls requireTls(SelfSigned identity) throws Exception {
    Path certificate = Files.createTempFile(directory, "redis", ".crt");
    Path key = Files.createTempFile(directory, "redis", ".key");
    identity.writePem(certificate, key);
    admin.configSet(
        "tls-cert-file %s tls-key-file %s tls-ca-cert-file %1$s tls-port %d"
            .formatted(certificate, key, tlsPort)
            .split(" "));
    Path ours = directory.resolve("client.crt");
    identity.writePem(ours, directory.resolve("client.key"));
    return ClientTls.of(ours, ours, directory.resolve("client.key"));
  }

  private static String fetch(RedisBackend backend) {
    try (OpenSource source = backend.openSource()) {
      return Outcomes.of("a").from(source).get(0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 50})
  void aServerWithNoHelloIsNotQuotedWithThePassword(int repeats) {
    try (ScratchRedis old = new ScratchRedis("--rename-command", "HELLO", "GREET")) {
      assertThat(fetch(at(old.url()).password("hunter2".repeat(repeats))))
          .contains("no HELLO command")
          .doesNotContain("hunter2");
    }
  }

  @Test
  void aNodeThatLacksTheNewPasswordGetsTheOldOneThoughAnotherHasTakenIt() {
    AtomicReference<String> password = new AtomicReference<>("old");
    RedisLogin seed =
        new RedisLogin(
            new Authority("127.0.0.1", server.port()), 0, null, password::get, null, dns);
    try (ScratchRedis late = new ScratchRedis("--requirepass", "old")) {
      for (String each : List.of("old", "new")) {
        password.set(each);
        admin.configSet("requirepass", each);
        seed.open(Connection::new).close();
      }

      var node = new SlotMap.ClusterNode("late", new Authority("127.0.0.1", late.port()), "");
      try (Connection connection = seed.at(node).open(Connection::new)) {
        assertThat(connection.ping()).isTrue();
      }
    }
  }
}
