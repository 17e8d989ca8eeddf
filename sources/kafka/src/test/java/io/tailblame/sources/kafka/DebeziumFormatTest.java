package io.tailblame.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.fuzz.Fuzzer;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DebeziumFormatTest {
  private static final String ROW =
      """
      {"schema": {"type": "struct"}, "payload": {"before": {"id": 1}, "after": {"id": 2, "x": [3]},
       "transaction": {"id": "740:2211", "total_order": 4, "data_collection_order": 3}, "op": "u"}}
      """;
  private static final String END =
      """
      {"status": "END", "id": "740:2299", "event_count": 4, "data_collections": [
        {"data_collection": "public.t", "event_count": 3}, {"data_collection": "public.other", "event_count": 1}]}
      """;

  private final DebeziumFormat format =
      new DebeziumFormat(Map.of("public.t", KeyPattern.parse("$id", "")));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "\"op\" | \"__op\" | with no transform",
        "transaction | none | provide.transaction.metadata",
        "\"id\": 2 | \"other\": 2 | its column id is missing",
        "{\"schema\" | Obj | is not one JSON document"
      })
  void anEventThatAConnectorHasReshapedIsRefusedWithTheFix(
      String right, String wrong, String words) {
    assertThatThrownBy(
            () -> format.readRow("public.t", null, ROW.replace(right, wrong).getBytes(UTF_8)))
        .isInstanceOf(LostChanges.class)
        .hasMessageContaining(words);
  }

  @Test
  void aDamagedRowIsRefusedOrNamesAKey() {
    Fuzzer.ofText(ROW)
        .splicing("{", "}", "[", "]", "\"d\"", "\"t\"", "-", "1e9")
        .refusingWith(LostChanges.class)
        .run(value -> assertThat(format.readRow("public.t", null, value).keys()).isNotEmpty());
  }

  @Test
  void aDamagedEndIsRefusedOrCountsOnlyWatchedTables() {
    Fuzzer.ofText(END)
        .splicing("{", "}", "[", "]", "null", "-", "99999999999999999999")
        .refusingWith(LostChanges.class)
        .run(
            value ->
                assertThat(format.readTransaction(value).counts().keySet()).isSubsetOf("public.t"));
  }
}
