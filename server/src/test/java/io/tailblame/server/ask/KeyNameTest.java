package io.tailblame.server.ask;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.data.Key;
import io.tailblame.fuzz.Fuzzer;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyNameTest {
  @Test
  void ordinaryKeysArePrintedAsTheyAreTyped() {
    for (String text : List.of("a:17", "a:", "a:x:y z", "a:café\\1", "a:{sku}*", "a:\"q\"")) {
      assertThat(KeyName.parse(text)).hasToString(text);
    }
  }

  @Test
  void whatATerminalWouldActOnOrHideIsQuoted() {
    assertThat(new KeyName("a", Key.of("x\n\u202e\"")))
        .hasToString("\"a:x\\x0a\\xe2\\x80\\xae\\\"\"");
    assertThat(new KeyName("a", Key.of("x "))).hasToString("\"a:x \"");
  }

  @Test
  void anyBytesArePrintedHarmlesslyAndReadBack() {
    Fuzzer.ofText("17", "caf\303\251", "{a}*")
        .splicing("\"", "\\", "\\x41", "*", "\033", "\302\233")
        .run(
            bytes -> {
              KeyName name = new KeyName("a", Key.wrap(bytes));
              assertThat(name.toString()).doesNotContainPattern("\\p{C}");
              assertThat(KeyName.parse(name.toString())).isEqualTo(name);
            });
  }

  @Test
  void anyTextIsReadOrRefused() {
    Fuzzer.ofText("a:17", "\"a:\\x41\\\\\\\"\"")
        .splicing("\"", "\\", "\\x", ":")
        .refusingWith(IllegalArgumentException.class)
        .run(bytes -> KeyName.parse(new String(bytes, UTF_8)));
  }

  @Test
  void aKeyThatTheLocaleHasMangledIsRefused() {
    assertThatThrownBy(() -> KeyName.parse("a:caf\uFFFD\uFFFD")).hasMessageContaining("locale");
  }
}
