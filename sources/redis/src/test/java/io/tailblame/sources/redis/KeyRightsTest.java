package io.tailblame.sources.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Changes;
import io.tailblame.source.ForwardingSource;
import io.tailblame.source.Position;
import io.tailblame.source.Source;
import io.tailblame.sources.redis.KeyRights.Coverage;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.ScratchRedis;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import redis.clients.jedis.Jedis;

/** What an edit of the ACL costs. Each test says which version Redis is taken to have. */
class KeyRightsTest {
  private static final byte[] PREFIX = "s:".getBytes(UTF_8);
  private static final String LEAST =
      "&tailblame:feed +mget +pttl +ping +select +info +subscribe +client|tracking";
  private static final String PROVING = LEAST + " +acl|getuser";

  @AutoClose private final ScratchRedis server = new ScratchRedis();
  @AutoClose private final Jedis admin = new Jedis("127.0.0.1", server.port());

  @ParameterizedTest
  @CsvSource({
    "7.4.0,  ~s:*, , EVERY_USER",
    "7.4.0,  ~s:1*, , EVERY_USER",
    "7.4.0,  ~s:*, >new, ITS_OWN_USER",
    "7.4.0,  ~*, >new; <secret; resetkeys ~s*, ITS_OWN_USER",
    "7.4.0,  ~s:*, resetkeys; ~s:*, ITS_OWN_USER",
    "7.4.0,  ~s:*, resetkeys, NOBODY",
    "7.4.0,  ~s:*, resetkeys ~s:[^x]*, NOBODY",
    "7.4.0,  ~s:*, resetkeys ~s: ~s:?, NOBODY",
    "7.4.0,  ~s:*, resetkeys %W~s:*, NOBODY",
    "7.4.0,  ~s:*, -mget, NOBODY",
    "7.4.0,  ~s:*, -pttl, NOBODY",
    "7.4.0,  ~s:*, resetkeys ~a* %R~s:*, ITS_OWN_USER",
    "7.4.0,  ~*, resetkeys ~*[^x], NOBODY",
    "7.4.0,  ~*, resetkeys ~*[^t] ~*[^e]t, NOBODY",
    "7.4.0,  ~*, resetkeys ~s: ~s:[0-9a-f]*, NOBODY",
    "7.4.0,  ~*, resetkeys ~s:\\* ~*[^x], NOBODY",
    "7.4.0,  ~*, -mget (~*[^x] +mget), NOBODY",
    "7.4.0,  ~*, resetkeys ~*[^x] -acl|getuser, NOBODY",
    "8.10.0, ~*[^x], , ITS_OWN_USER",
    "8.10.0, ~*[^t] ~*[^e]t, , ITS_OWN_USER",
    "8.10.0, ~*, resetkeys ~*[^x], NOBODY",
    "8.10.0, ~s:*, , EVERY_USER",
    "8.10.0, ~s:1*, , ITS_OWN_USER",
    "8.10.0, ~s:*, >new, ITS_OWN_USER",
    "8.10.0, ~s:*, resetkeys, NOBODY",
    "8.10.0, ~s:1*, ~s:*, NOBODY",
    "8.10.0, ~s:*, resetkeys; ~s:*, NOBODY",
  })
  void aRoundIsEnoughOnlyForThoseWhoseRightsAreProved(
      String version, String keys, String edits, Coverage expected) throws Exception {
    edit("on >secret " + keys + " " + PROVING);
    try (Subscriber redis = logIn()) {
      KeyRights rights = new KeyRights(redis, "cache", PREFIX);
      Statistics first = statistics(version);
      rights.judge(null, first);
      for (String rules : edits == null ? new String[0] : edits.split("; ", -1)) {
        edit(rules);
      }

      assertThat(rights.judge(first, statistics(version))).isEqualTo(expected);
    }
  }

  /** A Redis that is loading, or a cluster that is down, refuses commands at the same point. */
  @Test
  void aRedisThatServesNoKeysJustThenStillProvesTheRight() throws Exception {
    edit("on >secret ~s:* " + PROVING);
    try (Subscriber redis = logIn()) {
      Statistics first = statistics("8.10.0");
      admin.configSet("replica-serve-stale-data", "no");
      admin.replicaof("127.0.0.1", Child.freePort());

      assertThat(new KeyRights(redis, "cache", PREFIX).judge(null, first))
          .isEqualTo(Coverage.EVERY_USER);
    }
  }

  @Test
  void aRightThatIsNarrowedByTheEndsOfKeysIsNoticed() throws Exception {
    assertThat(coverageOfTheLeastUserAfter("resetkeys ~*[^x]")).isEqualTo(Coverage.NOBODY);
  }

  @Test
  @ExpectedToFail(
      value = "a user that may not read its own rules cannot prove that it has kept its keys",
      withExceptions = AssertionError.class)
  void aNewPasswordCostsTheLeastUserNoEntry() throws Exception {
    assertThat(coverageOfTheLeastUserAfter(">new")).isEqualTo(Coverage.ITS_OWN_USER);
  }

  private Coverage coverageOfTheLeastUserAfter(String rules) throws Exception {
    edit("on >secret ~* " + LEAST);
    try (Subscriber redis = logIn()) {
      KeyRights rights = new KeyRights(redis, "cache", PREFIX);
      Statistics first = statistics("7.4.0");
      edit(rules);
      return rights.judge(first, statistics("7.4.0"));
    }
  }

  @Test
  void aRightThatCameJustAfterTheCountWasReadProvesNothingAboutTheTimeBefore() throws Exception {
    edit("on >secret " + PROVING);
    try (Subscriber redis = logIn()) {
      KeyRights rights = new KeyRights(redis, "cache", PREFIX);
      Statistics first = statistics("8.10.0");
      edit("~s:*");
      rights.judge(null, first);

      assertThat(rights.judge(first, statistics("8.10.0"))).isEqualTo(Coverage.NOBODY);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "7.0.15, , false",
    "8.8.6, , false",
    "8.9.240, , true",
    "8.10.0, , true",
    "9.0.0, , true",
    "7.2.4, 8.1.0, false",
    "7.2.4, 9.2.2, false",
    "7.2.4, 9.20.0, true",
    "7.2.4, 10.0.0, true",
  })
  void aVersionMayHideKeysUnlessItIsKnownNotTo(String redis, String valkey, boolean mayHide)
      throws Refusal {
    String version = valkey == null ? redis : redis + "\r\nvalkey_version:" + valkey;

    assertThat(statistics(version).mayHideKeys()).isEqualTo(mayHide);
  }

  @Test
  void onlyAnotherUsersMarkIsAReset() {
    Position from = new Position(1, 1);
    List<Key> keys = List.of(Key.of("a"), UserMark.of(null).key());
    Changes changes = new Changes(from, new Position(1, 2), keys, 0, false);
    ChangeFeed feed = since -> CompletableFuture.completedFuture(changes);

    assertThat(UserMark.of("default").guard(feed).changesSince(from).join()).isEqualTo(changes);
    assertThat(UserMark.of("cache").guard(feed).changesSince(from).join().from()).isNull();
  }

  @Test
  void aSourceResetsAtAnotherUsersMark() {
    assertResetsAtAnotherUsersMark(source -> source);
  }

  @Test
  void aPairedSourceResetsAtAnotherUsersMark() {
    String feedDataset = RedisBackend.at(server.url()).feedDataset();

    assertResetsAtAnotherUsersMark(source -> source.pairedWith(feedDataset));
  }

  private void assertResetsAtAnotherUsersMark(UnaryOperator<Source> wrap) {
    Position from = new Position(1, 1);
    List<Key> keys = List.of(UserMark.of("relay").key());
    Changes changes = new Changes(from, new Position(1, 2), keys, 0, false);
    ChangeFeed feed = since -> CompletableFuture.completedFuture(changes);
    try (OpenSource redis = RedisBackend.at(server.url()).openSource()) {
      Source withNoCheckOfFailovers =
          new ForwardingSource(redis) {
            @Override
            public String serverRun() {
              return "";
            }
          };

      Changes taken = wrap.apply(withNoCheckOfFailovers).follow(feed).changesSince(from).join();

      assertThat(taken.from()).as("where the round began, which a reset lacks").isNull();
    }
  }

  private void edit(String rules) {
    admin.aclSetUser("cache", rules.split(" ", -1));
  }

  private Subscriber logIn() {
    Primary primary = RedisBackend.at(server.url()).user("cache").password("secret").primary();
    return primary.login.open(
        (sockets, config) -> new Subscriber(sockets, config, primary, PREFIX));
  }

  private Statistics statistics(String version) throws Refusal {
    admin.ping(); // A new Redis has no count to show.
    return Statistics.in(
        admin
            .info("all")
            .replaceAll("valkey_version:.*", "")
            .replaceFirst("redis_version:.*", "redis_version:" + version));
  }
}
