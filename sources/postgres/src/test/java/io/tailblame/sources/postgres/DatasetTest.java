package io.tailblame.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DatasetTest {
  @Test
  void aRelayWhoseEpochsHaveTheEarlierFormDoesNotMatch() {
    String url = "jdbc:postgresql://db/shop";
    String query = "SELECT id, v FROM p WHERE id = ANY(?)";
    String earlier = "[postgres, %s, cache, UTC, %s, tailblame, {p=id}]".formatted(url, query);

    assertThat(PostgresBackend.at(url).user("cache").query(query).watch("p", "id").dataset())
        .isNotEqualTo(earlier);
  }
}
