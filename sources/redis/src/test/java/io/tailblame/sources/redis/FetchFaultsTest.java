package io.tailblame.sources.redis;

import static io.tailblame.sources.testkit.Outcomes.NOT_FOUND;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Value;
import io.tailblame.source.Fault;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Backlog;
import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.Forwarder;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchRedis;
import io.tailblame.sources.testkit.SelfSigned;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.args.ClientType;
import redis.clients.jedis.params.ClientKillParams;

class FetchFaultsTest {
  @AutoClose private final ScratchRedis server = new ScratchRedis();
  @AutoClose private final Jedis redis = new Jedis("127.0.0.1", server.port(), 60_000);
  private final RedisBackend backend = RedisBackend.at(server.url()).connections(1);

  @Test
  void aUserWithNoPasswordLogsIn() {
    redis.aclSetUser("cache", "on", "nopass", "~public", "+@all");
    redis.mset("public", "v", "secret", "v");
    try (OpenSource source = backend.user("cache").openSource()) {
      List<String> outcomes = Outcomes.of("public", "secret").from(source);
      assertThat(outcomes.get(0)).isEqualTo("v");
      assertThat(outcomes.get(1)).contains("NOPERM");
    }
  }

  @Test
  void missesThatWaitForAConnectionAreServedNewestFirst() {
    try (OpenSource source = backend.openSource();
        Backlog backlog = new Backlog(source)) {
      Outcomes.of("a").from(source);
      server.pause();
      backlog.miss(250);
      server.resume();
      List<Integer> order = backlog.order();
      assertThat(order.indexOf(249)).isLessThan(order.indexOf(1));
    }
  }

  @Test
  void eachFailureSaysWhoseItIs() {
    redis.aclSetUser("cache", "on", ">secret", "~a", "+@all");
    redis.configSet("busy-reply-threshold", "1");
    try (OpenSource source = backend.user("cache").password("secret").openSource();
        OpenSource stranger = backend.password("wrong").openSource();
        Jedis other = new Jedis("127.0.0.1", server.port(), 60_000)) {
      assertThat(Outcomes.of("b").faultsFrom(source)).containsExactly(Fault.KEY);
      assertThat(Outcomes.of("a").faultsFrom(stranger)).containsExactly(Fault.UNREACHED);
      var script = CompletableFuture.runAsync(() -> other.eval("while true do end"));
      eventually()
          .until(() -> Outcomes.of("a").faultsFrom(source), List.of(Fault.OVERLOAD)::equals);
      redis.scriptKill();
      eventually().until(script::isDone);
    }
  }

  @Test
  void aConnectionThatRedisHasJustClosedFailsNoFetch() {
    try (OpenSource source = backend.openSource()) {
      for (int round = 0; round < 20; round++) {
        assertThat(Outcomes.of("a").from(source)).containsExactly(NOT_FOUND);
        redis.clientKill(new ClientKillParams().type(ClientType.NORMAL));
      }
    }
  }

  @Test
  void aValueThatIsTooLargeIsNotRead() {
    redis.setrange("large", 4L * Value.MAX_BYTES, "x");
    redis.set("small", "v");
    try (OpenSource source = backend.openSource()) {
      for (int page = 0; page < 4; page++) {
        assertThat(Outcomes.of("small", "large", "absent").from(source))
            .containsExactly("v", "failed: " + Job.TOO_LARGE, NOT_FOUND);
      }
    }
    String sentBytes =
        redis.info("stats").replaceAll("(?s).*total_net_output_bytes:(\\d+).*", "$1");
    assertThat(Long.parseLong(sentBytes)).isLessThan(4L * Value.MAX_BYTES);
  }

  @Test
  void severalValuesThatAreTooLargeAreAskedForOnceAndServedAsSoonAsTheyShrink() {
    String[] keys = {"a", "b", "c", "small"};
    List.of("a", "b", "c").forEach(key -> redis.setrange(key, Value.MAX_BYTES, "x"));
    redis.set("small", "v");
    String failed = "failed: " + Job.TOO_LARGE;
    try (OpenSource source = backend.openSource()) {
      assertThat(Outcomes.of(keys).from(source)).containsExactly(failed, failed, failed, "v");
      assertThat(redis.info("commandstats")).contains("cmdstat_mget:calls=2,");
      redis.set("a", "shrunk");
      redis.del("b");
      redis.rpush("b", "no string");
      assertThat(Outcomes.of(keys).from(source)).containsExactly("shrunk", NOT_FOUND, failed, "v");
    }
  }

  @Test
  void aUserThatMayNotAskALengthHangsUpOnceAndThenReadsPastThem() {
    List.of("a", "b").forEach(key -> redis.setrange(key, Value.MAX_BYTES, "x"));
    redis.aclSetUser("cache", "on", "nopass", "~*", "+mget", "+ping");
    String failed = "failed: " + Job.TOO_LARGE;
    try (OpenSource source = backend.user("cache").openSource()) {
      assertThat(Outcomes.of("a", "b", "c").from(source))
          .containsExactly(failed, failed, NOT_FOUND);
      assertThat(redis.info("commandstats")).contains("cmdstat_mget:calls=2,");
    }
  }

  @Test
  void aWriteThatBlocksGivesUpItsThread() throws IOException {
    String[] keys =
        IntStream.range(0, 30_000).mapToObj(i -> i + "k".repeat(1000)).toArray(String[]::new);
    Outcomes stuck = Outcomes.of(keys).lasting(Duration.ofSeconds(3));
    try (Forwarder path = new Forwarder(server);
        OpenSource source =
            RedisBackend.at("redis://127.0.0.1:" + path.port()).connections(1).openSource()) {
      Outcomes.of("a").from(source);
      path.silenceOpenConnections();
      source.fetch(stuck);
      eventually().until(stuck::ended);
      assertThat(Outcomes.of("a").from(source)).containsExactly(NOT_FOUND);
    }
  }

  @Test
  void tlsShowsTheJvmsCertificateAndChecksTheServersName() throws Exception {
    SelfSigned identity = new SelfSigned();
    String certificate = server.directory().resolve("certificate.pem").toString();
    String key = server.directory().resolve("key.pem").toString();
    identity.writePem(server.directory().resolve(certificate), server.directory().resolve(key));
    int port = Child.freePort();
    redis.configSet("tls-cert-file", certificate);
    redis.configSet("tls-key-file", key);
    redis.configSet("tls-ca-cert-file", certificate);
    redis.configSet("tls-port", Integer.toString(port));
    SSLContext usual = SSLContext.getDefault();
    SSLContext.setDefault(identity.context());
    try (OpenSource named = RedisBackend.at("rediss://127.0.0.1:" + port).openSource();
        OpenSource misnamed = RedisBackend.at("rediss://localhost:" + port).openSource()) {
      assertThat(Outcomes.of("a").from(named)).containsExactly(NOT_FOUND);
      assertThat(Outcomes.of("a").from(misnamed).get(0)).contains("No name matching localhost");
    } finally {
      SSLContext.setDefault(usual);
    }
  }

  @Test
  void aHostMayHaveAnUnderscore() {
    assertThat(RedisBackend.at("redis://shop_stock:6379/0").dataset()).contains("shop_stock");
  }
}
