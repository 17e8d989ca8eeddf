package io.tailblame.server;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.data.Key;
import io.tailblame.internal.stats.Condition;
import io.tailblame.internal.stats.Counter;
import io.tailblame.server.Daemon.Running;
import io.tailblame.server.config.BackendConfig;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Fleet;
import io.tailblame.sources.testkit.ScratchPostgres;
import io.tailblame.sources.testkit.ScratchRedis;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/**
 * What a backend's {@code feed} and {@code max_staleness} can say, with a relay and a server that
 * read them.
 */
class FeedFieldTest {
  @TempDir Path directory;
  @AutoClose private final Resources running = new Resources();
  private final String label = UUID.randomUUID().toString();
  private final Shelf shelf = ShelfType.shelf(label);
  private final String onShelf = "type: shelf, source: {label: " + label + "}, ";
  private EmbeddedServer server;

  @Test
  void aPostgresFeedServesASourceOfAnotherType() throws IOException {
    ScratchPostgres db = running.own(new ScratchPostgres());
    shelf.put("1", "old");
    BackendCache<String> cache = open(onShelf + postgresFeed(db));
    awaitRenewal(cache, "1");

    shelf.putUnannounced(Key.of("1"), "new".getBytes(UTF_8));
    db.sql("INSERT INTO p VALUES (1, 'new')");
    letTheBoundPass();

    assertThat(cache.get("1")).contains("new");
  }

  @Test
  void aRedisKeyStillExpiresUnderAnotherTypesFeed() throws IOException {
    ScratchRedis redis = running.own(new ScratchRedis());
    String feed = postgresFeed(running.own(new ScratchPostgres()));
    BackendCache<String> cache =
        open("type: redis, source: {url: '%s'}, %s".formatted(redis.url(), feed));
    letTheBoundPass();
    RawClient writer = running.own(new RawClient(redis.port()));
    writer.call("SET", "1", "brief", "EX", "3");
    assertThat(cache.get("1")).contains("brief");

    eventually().until(() -> writer.call("GET", "1") == null);
    letTheBoundPass();

    assertThat(cache.get("1")).isEmpty();
  }

  @Test
  void anImmutableValueOutlastsItsLeaseAndNotFoundDoesNot() throws IOException {
    shelf.put("1", "one");
    BackendCache<String> cache = open(onShelf + "feed: immutable");
    assertThat(cache.get("2")).isEmpty();
    shelf.put("2", "two");

    awaitRenewal(cache, "1");

    assertThat(cache.get("2")).contains("two");
  }

  @ParameterizedTest(name = "with pool: {0}")
  @ValueSource(booleans = {true, false})
  void aRelayPassesOnCarriedValuesOnlyForAPooledBackend(boolean pooled) throws IOException {
    shelf.put("1", "old", 1);
    BackendCache<String> cache = open(onShelf + "pool: " + pooled);
    awaitRenewal(cache, "1");

    shelf.put("1", "new", 2);
    letTheBoundPass();

    assertThat(cache.get("1")).contains("new");
    assertThat(count(Counter.CARRIED_VALUES)).isEqualTo(pooled ? 1 : 0);
  }

  @Test
  void aLongerBoundKeepsEntriesWithNoFeedAndShowsInStatus() throws IOException {
    shelf.put("1", "one");
    awaitRenewal(open(onShelf + "feed: none, max_staleness: 1m"), "1");

    assertThat(server.cache().engine().measure().backends().get("a").conditions())
        .containsEntry(Condition.LONGER_BOUND, "its max_staleness is 60 s");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          feed: forever                                      | none, relay, direct, immutable
          feed: {url: "http://a/"}                           | feed.type: missing
          feed: {type: redis}                                | write one of
          feed: {type: http}                                 | feed.url: missing
          feed: {type: http, url: "http://a/", header: x}    | unknown field
          feed: {type: http, url: "http://a/", route: relay} | needs a relay
          max_staleness: 1s                                  | from 2s to 24h
          """)
  void aMistakeIsRefusedWithItsFix(String fields, String words) {
    assertThatThrownBy(
            () -> {
              BackendConfig backend = Fleet.read(write(onShelf + fields, "")).backends().get("a");
              backend.route(backend.connector(), /* hasRelays= */ false);
            })
        .isInstanceOf(ConfigException.class)
        .hasMessageContaining(words);
  }

  private static String postgresFeed(ScratchPostgres db) {
    db.sql("CREATE TABLE p (id int PRIMARY KEY, v text); CREATE PUBLICATION tailblame FOR TABLE p");
    return "feed: {type: postgres, url: '%s', user: postgres, watch: {p: id}, query: '%s'}"
        .formatted(db.url(), "SELECT id, v FROM p WHERE id = ANY(?)");
  }

  private void awaitRenewal(BackendCache<String> cache, String key) {
    eventually()
        .until(
            () -> {
              assertThat(cache.get(key)).isPresent();
              letTheBoundPass();
              long hits = count(Counter.HITS);
              return cache.get(key).isPresent() && count(Counter.HITS) > hits;
            });
  }

  private long count(Counter counter) {
    return server.cache().engine().measure().backends().get("a").count(counter);
  }

  private BackendCache<String> open(String fields) throws IOException {
    RelayCommand command = new RelayCommand();
    Main.configure(new CommandLine(command)).parseArgs(write(fields, "1").toString(), "--listen=0");
    Running relay = running.own(command.open());
    relay.ready().toCompletableFuture().join();
    server =
        running.own(
            EmbeddedServer.builder(write(fields, relay.address().toString()), "app").open());
    return server.cache().existingBackend("a", Codec.utf8());
  }

  private Path write(String fields, String relays) throws IOException {
    String fleet =
        "cache: 16MB\ndeadline: 1s\nrelays: [%s]\nbackends: [{name: a, refresh: false, %s}]\n";
    return Files.writeString(directory.resolve("fleet.yaml"), fleet.formatted(relays, fields));
  }
}
