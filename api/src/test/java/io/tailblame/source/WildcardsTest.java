package io.tailblame.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WildcardsTest {
  @ParameterizedTest
  @CsvSource({
    "{a}:de, {a}*",
    "x:{a}, {a}*",
    "{a}{b}, {a}*",
    "{{a}}, {{a}*",
    "{}{a},",
    "{a,",
    "a},",
    "}{,",
    "'',"
  })
  void aKeysGroupIsItsFirstHashTag(String key, String group) {
    byte[] padded = ("{" + key + "}").getBytes(UTF_8);

    assertThat(Wildcards.groupOf(Key.of(key))).isEqualTo(group == null ? null : Key.of(group));
    assertThat(Wildcards.groupOf(Key.wrap(padded, 1, key.length())))
        .isEqualTo(Wildcards.groupOf(Key.of(key)));
  }

  @ParameterizedTest
  @CsvSource({
    "{a}*, true",
    "{}*, true",
    "{a}, false",
    "{a}b}*, false",
    "a{b}*, false",
    "*, false",
    "'', false"
  })
  void onlyAWholeHashTagAndAStarIsAWildcard(String change, boolean wildcard) {
    assertThat(Wildcards.isWildcard(Key.of(change))).isEqualTo(wildcard);
  }
}
