package io.tailblame.sources.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.tailblame.fuzz.Fuzzer;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.KeyFormat;
import io.tailblame.sources.templates.Placeholder;
import io.tailblame.sources.testkit.Outcomes;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import org.junit.jupiter.api.Test;

class TemplateFuzzTest {
  private static final String[] WORDS = {
    "{", "}", "{a}", "{key}", "...", ":", "/", "?", "#", "@", "%", "[", "99999"
  };

  @Test
  void aDamagedUrlIsRefusedOrKeepsEveryPlaceForTheKey() {
    Fuzzer.ofText("http://localhost:80/v/{key}/details?id={key}&full=1")
        .splicing(WORDS)
        .refusingWith(IllegalArgumentException.class)
        .run(
            input -> {
              String url = new String(input, UTF_8);
              RequestTemplate template = HttpBackend.at(url).settings().requests();
              String target =
                  assertDoesNotThrow(
                      () ->
                          template
                              .fill(List.of(template.read(new Job.Item(Outcomes.of("kettle"), 0))))
                              .target());
              assertThat(target.split("kettle", -1))
                  .hasSameSizeAs(url.split("\\{key(\\.{3})?}", -1));
            });
  }

  @Test
  void aDamagedFormatIsRefusedOrCutsAKeyIntoPartsThatSpellIt() {
    Fuzzer.ofText("{sku}:{locale} kettle:de", "p/{sku}--{locale}.json p/tea-pot--en.json")
        .splicing(WORDS)
        .refusingWith(IllegalArgumentException.class)
        .refusingWith(Refusal.class)
        .run(
            input -> {
              String[] pair = (new String(input, UTF_8) + " ").split(" ", -1);
              Map<String, String> parts = new KeyFormat(pair[0]).split(pair[1]);
              String spelt =
                  Placeholder.FORM
                      .matcher(pair[0])
                      .replaceAll(place -> Matcher.quoteReplacement(parts.get(place.group(1))));
              assertThat(spelt).isEqualTo(pair[1]);
            });
  }
}
