package io.tailblame.sources.kafka;

import static io.tailblame.sources.kafka.ScratchKafka.delivered;
import static io.tailblame.sources.kafka.ScratchKafka.record;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.fuzz.Fuzzer;
import io.tailblame.source.ChangeSet;
import java.util.HexFormat;
import java.util.List;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventFormatTest {
  private static ChangeSet read(EventFormat format, String key, String value, String... headers)
      throws LostChanges {
    ChangeSet changes = new ChangeSet();
    format.read(delivered(record("t", 0, key, value, headers), 0, 0), changes);
    return changes;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          $key                     | größe      | not JSON                             | größe
          p/$key.id                | {"id": 17} |                                      | p/17
          $header.ce-subject       |            |                                      | h
          $value.a.sku:$value.at   |            | {"x": [{"at": 1}], "a": {"sku": "s"}, "at": "de"} | s:de
          $value.a-$value."b.c"    |            | {"a": 12345678901234567890, "b.c": "\\u00e9", "b": 1} | 12345678901234567890-é
          {$key}*                  | sku17      |                                      | {sku17}*
          {$key}*                  | a}b        |                                      | {a}*
          {$value.a}*              |            | {"a": ""}                            | {}*
          *                        |            |                                      | {}*
          """)
  void aRecordSpellsItsKey(String pattern, String key, String value, String spelt)
      throws LostChanges {
    assertThat(read(EventFormat.parse(pattern), key, value, "ce-subject", "h").keys())
        .containsExactly(Key.of(spelt));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "17",
        "{\"id\": \"\"}",
        "{\"id\": 1}[{\"id\": 7}]",
        "[{\"id\": 7}]{\"id\": 1}",
        "{}",
        "{\"id\": null}",
        "{\"id\": 1.0}",
        "{\"id\": [1]}",
        "{\"id\": {\"id\": 1}}",
        "[{\"id\": 1}]",
        "{\"id\": 1, \"id\": 2}",
        "{\"id\": 1} {\"id\": 2}",
        "{\"id\": 1, \"secret",
        "{\"id\": \"\\u0000\"}"
      })
  void aValueThatDoesNotGiveOneKeyIsNotSkipped(String value) {
    assertThatThrownBy(() -> read(EventFormat.parse("$value.id"), "k", value))
        .isInstanceOf(LostChanges.class)
        .hasMessageNotContaining("secret");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "0811", "6772f6df65", "c3d5e2f1a9b84c77a1f3e2d4c5b6a798"})
  void aKeyThatIsEmptyOrNotTextIsNotSkipped(String hex) {
    var record = new ConsumerRecord<byte[], byte[]>("t", 0, 0, HexFormat.of().parseHex(hex), null);
    assertThatThrownBy(() -> EventFormat.parse("$key").read(record, new ChangeSet()))
        .isInstanceOf(LostChanges.class);
  }

  @Test
  void anOversizedKeyOrDocumentIsNotSkipped() throws LostChanges {
    String longest = "k".repeat(Key.MAX_BYTES);
    assertThat(read(EventFormat.parse("$key"), longest, null).keys()).hasSize(1);
    assertThatThrownBy(() -> read(EventFormat.parse("$key/"), longest, null))
        .hasMessageContaining("over 1024 bytes");
    assertThatThrownBy(
            () -> read(EventFormat.parse("$value.id"), "k", "{\"id\": 1}" + " ".repeat(4 << 20)))
        .hasMessageContaining("4 MB");
  }

  @Test
  void aValueIsCarriedOnlyIfItIsSmallAndHasAVersion() throws LostChanges {
    EventFormat format = EventFormat.parse("$key").carrying("$header.v");

    Value carried = read(format, "k", "new", "v", "7").values().get(0).value();
    assertThat(carried.bytes()).asString(UTF_8).isEqualTo("new");
    assertThat(carried.version()).isEqualTo(7);
    for (ChangeSet plain :
        List.of(
            read(format, "k", null, "v", "7"),
            read(format, "k", "new"),
            read(format, "k", "new", "v", "x"),
            read(format, "k", "x".repeat(20_000), "v", "7"))) {
      assertThat(plain.keys()).containsExactly(Key.of("k"));
      assertThat(plain.values()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "key", "$", "$sku", "$value", "$header", "$key$", "p:{$key}*", "$key*"})
  void aPatternThatCouldNameTheWrongKeysIsRefused(String pattern) {
    assertThatThrownBy(() -> EventFormat.parse(pattern))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aDamagedValueIsRefusedOrGivesTheKeyThatAWholeParseDoes() {
    EventFormat format = EventFormat.parse("$value.product.id").carrying("$value.version");
    ObjectMapper whole = new ObjectMapper();
    Fuzzer.ofText(
            "{\"tags\": [1, {\"id\": 2}], \"product\": {\"name\": \"x\", \"id\": 17}, \"version\": 3}")
        .splicing("{", "}", "[", "]", "\"id\":", "\"product\":", "null", ",", "\\u")
        .refusingWith(LostChanges.class)
        .run(
            value -> {
              ChangeSet changes = new ChangeSet();
              format.read(new ConsumerRecord<>("t", 0, 0, null, value), changes);
              assertThat(changes.keys())
                  .containsExactly(Key.of(whole.readTree(value).at("/product/id").asText()));
            });
  }

  @Test
  void aDamagedPatternIsRefusedOrCanBeUsed() {
    Fuzzer.ofText("$key", "{$value.a.\"b c\"}*", "p/$header.h:$key.id")
        .splicing("$", ".", "\"", "*", "{", "}", "$value", "$header")
        .refusingWith(IllegalArgumentException.class)
        .refusingWith(LostChanges.class)
        .run(
            text ->
                assertThat(
                        read(
                                EventFormat.parse(new String(text, UTF_8)),
                                "{\"id\": 1}",
                                "{\"a\": {\"b c\": 2}}",
                                "h",
                                "3")
                            .keys())
                    .hasSize(1));
  }
}
