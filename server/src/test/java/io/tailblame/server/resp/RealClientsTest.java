package io.tailblame.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.LIST;

import io.lettuce.core.ClientOptions;
import io.lettuce.core.KeyValue;
import io.lettuce.core.RedisClient;
import io.lettuce.core.RedisURI;
import io.lettuce.core.api.sync.RedisCommands;
import io.lettuce.core.protocol.ProtocolVersion;
import io.tailblame.cluster.link.Security;
import io.tailblame.cluster.link.Tls;
import io.tailblame.server.Programs;
import io.tailblame.server.sidecar.Rig;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.RedisProtocol;
import redis.clients.jedis.exceptions.JedisDataException;

/** Each client's own handshake, in both protocols, and what it makes of a failed lookup. */
class RealClientsTest {
  private static final String SECRET = "0123456789abcdef";
  private static final String FAILURE = "BACKEND backend slow: it is down (key 'slow:1')";

  private final Rig rig = new Rig(Security.withSecret(SECRET), Rig.LIMITS, 1, MgetErrors.WHOLE);

  RealClientsTest() {
    rig.slow.failWith("it is down");
  }

  @AfterEach
  void close() throws IOException {
    rig.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"-2", "-3"})
  void redisCli(String protocol) throws Exception {
    assertThat(cli(rig, protocol + " --no-raw MGET reviews:1 reviews:9"))
        .isEqualTo("1) \"one\"\n2) (nil)\n");
    assertThat(cli(rig, protocol + " --no-raw MGET reviews:1 reviews:9 slow:1"))
        .isEqualTo("(error) " + FAILURE + "\n");
  }

  @Test
  void redisCliOverTls(@TempDir Path directory) throws Exception {
    Programs.certify(directory);
    Path certificate = directory.resolve("cert.pem");
    Tls tls = Tls.fromPem(certificate, directory.resolve("key.pem"), certificate);
    try (Rig encrypted = new Rig(Security.withSecret(SECRET).withTls(tls), Rig.LIMITS)) {
      encrypted.reviews.put("big", "v".repeat(900_000));
      assertThat(cli(encrypted, "--tls --cacert " + certificate + " MGET reviews:1 reviews:big"))
          .isEqualTo("one\n" + "v".repeat(900_000) + "\n");
    }
  }

  private static String cli(Rig rig, String arguments) throws Exception {
    String command = "redis-cli --no-auth-warning -a " + SECRET + " -p " + rig.port();
    return Programs.run((command + " " + arguments).split(" "));
  }

  @ParameterizedTest
  @EnumSource(names = {"RESP2", "RESP3"})
  void jedis(RedisProtocol protocol) {
    var config =
        DefaultJedisClientConfig.builder()
            .protocol(protocol)
            .password(SECRET)
            .clientName("shop")
            .timeoutMillis(60_000);
    try (Jedis jedis = new Jedis(new HostAndPort("127.0.0.1", rig.port()), config.build())) {
      assertThat(jedis.select(0)).isEqualTo("OK");
      assertThat(jedis.clientGetname()).isEqualTo("shop");
      assertThat(jedis.mget("reviews:1", "reviews:9")).containsExactly("one", null);
      assertThatThrownBy(() -> jedis.get("slow:1")).hasMessageContaining("it is down");
      assertThatThrownBy(() -> jedis.mget("reviews:1", "slow:1"))
          .isInstanceOf(JedisDataException.class)
          .hasMessage(FAILURE);
      jedis.sendCommand(() -> "TB.ERRORS".getBytes(UTF_8), "IN-PLACE");
      assertThat(jedis.sendCommand(Protocol.Command.MGET, "reviews:1", "slow:1"))
          .asInstanceOf(LIST)
          .hasExactlyElementsOfTypes(byte[].class, JedisDataException.class);
      assertThatThrownBy(() -> jedis.set("reviews:1", "x")).hasMessageContaining("the backend");
    }
  }

  @ParameterizedTest
  @EnumSource
  void lettuce(ProtocolVersion protocol) {
    RedisURI uri = RedisURI.create("redis://" + SECRET + "@127.0.0.1:" + rig.port() + "/0");
    try (RedisClient client = RedisClient.create(uri)) {
      client.setOptions(ClientOptions.builder().protocolVersion(protocol).build());
      RedisCommands<String, String> redis = client.connect().sync();
      assertThat(redis.mget("reviews:1", "reviews:9"))
          .containsExactly(KeyValue.just("reviews:1", "one"), KeyValue.empty("reviews:9"));
      assertThatThrownBy(() -> redis.mget("slow:1", "reviews:1")).hasMessageContaining("is down");
      assertThat(redis.get("reviews:2")).isEqualTo("two");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"2", "3"})
  void nodeRedis(String protocol) throws Exception {
    String url = "redis://:" + SECRET + "@127.0.0.1:" + rig.port();
    assertThat(
            Programs.run(
                "node",
                "src/test/node/page.mjs",
                url,
                protocol,
                "reviews:1",
                "reviews:9",
                "slow:1"))
        .isEqualTo("thrown: " + FAILURE + "\none\nnull\nerror: BACKEND backend slow: it is down\n");
  }

  /** This client throws at an error inside an array, and leaves the rest of the array unread. */
  @Test
  void perlsClientReadsTheRightValueAfterAFailedPage() throws Exception {
    String script =
        """
        my $c = Redis->new(server => "127.0.0.1:$ARGV[0]", password => $ARGV[1]);
        eval { $c->mget("slow:1", "reviews:1") };
        print $@ ? "thrown" : "served", " ", $c->get("reviews:2");
        """;
    assertThat(Programs.run("perl", "-MRedis", "-e", script, "" + rig.port(), SECRET))
        .isEqualTo("thrown two");
  }
}
