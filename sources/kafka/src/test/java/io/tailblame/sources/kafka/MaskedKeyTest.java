package io.tailblame.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.data.Key;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Debezium's settings can hash a column, or cut it short. */
class MaskedKeyTest {
  private static final String EVENT =
      "{'op': 'u', 'after': {'email': '9f86d081'}, 'transaction': {'id': '7', 'data_collection_order': 1}}";

  private static List<Key> keysOf(String json) throws LostChanges {
    return keysOf("{\"id\": 7}", json);
  }

  private static List<Key> keysOf(String recordKey, String json) throws LostChanges {
    return new DebeziumFormat(Map.of("public.t", KeyPattern.parse("$email", "")))
        .readRow("public.t", recordKey.getBytes(UTF_8), json.replace('\'', '"').getBytes(UTF_8))
        .keys();
  }

  private static String marked(String column, String mark) {
    return "{'schema': {'fields': [{'fields': [{'field': '%s', 'parameters': {%s}}]}]}, 'payload': %s}"
        .formatted(column, mark, EVENT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"'masked': 'true'", "'truncateLength': '8'"})
  void aKeyThatTheSchemaMarksAsAlteredLosesChanges(String mark) {
    assertThatThrownBy(() -> keysOf(marked("email", mark))).hasMessageContaining("column.mask");
  }

  @Test
  void marksThatLeaveTheKeyWholeAreIgnored() throws LostChanges {
    assertThat(keysOf(marked("name", "'masked': 'true'"))).containsExactly(Key.of("9f86d081"));
    assertThat(keysOf(marked("email", "'truncateLength': '9'")))
        .containsExactly(Key.of("9f86d081"));
  }

  @Test
  void aHashedKeyWithNoSchemaLosesChanges() {
    assertThatThrownBy(() -> keysOf(EVENT)).isInstanceOf(LostChanges.class);
  }

  @Test
  void withNoSchemaATextKeyMustBeAsTheRecordsOwnKeyHasIt() throws LostChanges {
    assertThat(keysOf("{\"email\": \"9f86d081\"}", EVENT)).containsExactly(Key.of("9f86d081"));
    assertThatThrownBy(() -> keysOf("{\"email\": \"9f86d081@example.com\"}", EVENT))
        .hasMessageContaining("cut short");
  }
}
