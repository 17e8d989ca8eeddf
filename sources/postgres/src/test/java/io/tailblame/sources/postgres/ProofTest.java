package io.tailblame.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.sql.Connection;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

/** Which queries a feed will follow. */
class ProofTest extends EachVersion {
  @BeforeParameterizedClassInvocation
  static void makeTheTables(ScratchPostgres db) {
    Store.reset(db);
  }

  @ParameterizedTest
  @CsvFileSource(resources = "followed.txt", delimiterString = " # ", quoteCharacter = '`')
  void anOrdinaryQueryIsFollowedAndServed(String watched, String query, String valueOfOne) {
    PostgresBackend backend = Store.backend(db, query, watched);
    try (OpenFeed feed = backend.openFeed();
        OpenSource source = backend.openSource()) {
      assertThat(FeedReader.verdict(feed)).isEqualTo(FeedReader.FOLLOWED);
      var position = FeedReader.caughtUp(feed).position();
      assertThat(Outcomes.of("1", "2").after(position).from(source).get(0)).isEqualTo(valueOfOne);
    }
  }

  @ParameterizedTest
  @CsvFileSource(resources = "refused.txt", delimiterString = " # ", quoteCharacter = '`')
  void aQueryThatCanChangeUnseenIsRefused(String watched, String query, String words) {
    try (OpenFeed feed = Store.backend(db, query, watched).openFeed()) {
      assertThat(FeedReader.verdict(feed)).contains(words);
    }
  }

  @ParameterizedTest
  @CsvFileSource(resources = "newer-sql.txt", delimiterString = " # ", quoteCharacter = '`')
  void newerSqlIsFollowedJustIfItIsPure(int since, String value, String verdict) {
    assumeTrue(version() >= since);
    String query = "SELECT id, (" + value + ") FROM p WHERE id = ANY(?)";
    if (verdict.startsWith("= ")) {
      anOrdinaryQueryIsFollowedAndServed("p:id", query, verdict.substring(2));
    } else {
      aQueryThatCanChangeUnseenIsRefused("p:id", query, verdict);
    }
  }

  @Test
  void aFeatureOfALaterVersionIsRefusedWithItsText() throws Exception {
    Node tree = Node.parse("{FUTUREEXPR :location 13}").get(0);
    try (Connection connection = db.connect()) {
      Catalog catalog = Catalog.usedBy(tree, connection);

      assertThatThrownBy(() -> Purity.require(tree, "SELECT 'é', NOVEL(v)\n FROM p", catalog))
          .hasMessageContaining("at 'NOVEL(v) FROM p'");
    }
  }

  @Test
  void aKeysValueDoesNotDependOnItsBatch() {
    assertThat(fetch("SELECT pid, cents FROM prices WHERE pid = ANY(?) ORDER BY day DESC LIMIT 1"))
        .containsExactly("11", "20");
    assertThat(fetch("SELECT min(pid), sum(cents) FROM prices WHERE pid = ANY(?)"))
        .containsExactly("21", "20");
    assertThat(fetch("SELECT id, count(*) OVER () FROM p WHERE id = ANY(?)"))
        .containsExactly("1", "1");
  }

  private List<String> fetch(String query) {
    try (OpenSource source = Store.backend(db, query, "p:id").openSource()) {
      return Outcomes.of("1", "2").from(source);
    }
  }
}
