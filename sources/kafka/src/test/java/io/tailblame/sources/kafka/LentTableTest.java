package io.tailblame.sources.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LentTableTest {
  @ParameterizedTest
  @CsvSource({
    "mysql, shop.prices, shop.prices",
    "mariadb, Prices, Prices",
    "mysql, `my-shop`.`Prices`, my-shop.Prices",
    "mysql, `a.b`, every table",
    "mysql, '`a,b`', every table",
    "postgresql, prices, prices",
    "postgresql, Prices, every table",
    "postgresql, shop.prices, every table"
  })
  void aFeedChecksOnlyItsSourcesTableIfTheCatalogSpellsItAlike(
      String kind, String table, String checked) {
    assertThat(KafkaPlugin.catalogName("jdbc:" + kind + "://db/shop", table).orElse("every table"))
        .isEqualTo(checked);
  }
}
