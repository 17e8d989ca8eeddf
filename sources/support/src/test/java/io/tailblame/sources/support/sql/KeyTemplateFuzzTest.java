package io.tailblame.sources.support.sql;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.fuzz.Fuzzer;
import io.tailblame.source.Wildcards;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeyTemplateFuzzTest {
  private static final String[] WORDS = {"$", "{", "}", "*", "}*", ":", "'", "\n", "$id"};

  @Test
  void aDamagedTemplateIsRefusedOrLosesNoText() {
    Fuzzer.ofText("id", "$sku:$locale", "{$sku}*", "price/$sku.json")
        .splicing(WORDS)
        .refusingWith(IllegalArgumentException.class)
        .run(
            input -> {
              String text = new String(input, UTF_8);
              List<String> pieces =
                  KeyTemplate.parse(text, "[a-z]+").pieces(same -> same, name -> "$" + name);
              assertThat(String.join("", pieces)).isIn(text, "$" + text, "{}" + text);
            });
  }

  @Test
  void aLoggedGroupNamesItsKeysWhateverItsColumnHolds() {
    Fuzzer.ofText("kettle")
        .splicing(WORDS)
        .run(
            input -> {
              String group = "{" + new String(input, UTF_8) + "}";
              Key change = KeyTemplate.changeFor(Key.of(group + "*"));
              assertThat(Wildcards.anyNames(Key.of(group + ":de"), change::equals)).isTrue();
            });
  }
}
