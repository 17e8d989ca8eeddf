package io.tailblame.sources.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.fasterxml.jackson.core.JsonPointer;
import io.tailblame.data.Key;
import io.tailblame.fuzz.Fuzzer;
import io.tailblame.sources.support.Job.Item;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.BodyTemplate;
import io.tailblame.sources.templates.ItemMatcher.ReplyItem;
import io.tailblame.sources.templates.Placeholder;
import io.tailblame.sources.templates.ReplySigns;
import io.tailblame.sources.templates.WantedKey;
import io.tailblame.sources.testkit.Outcomes;
import java.util.List;
import org.junit.jupiter.api.Test;

class JsonFuzzTest {
  private static final String[] WORDS = {
    "{",
    "}",
    "[",
    "]",
    ",",
    ":",
    "\"",
    "\\",
    "null",
    "\"id\":",
    "\"rows\":",
    "1e9",
    "\0",
    "\ufeff",
    "{key...}"
  };

  @Test
  void eachItemOfAReplyIsWholeJsonThatHoldsItsOwnKey() {
    List<JsonPointer> id = List.of(JsonSplitter.path("id"));
    JsonSplitter whole = new JsonSplitter(JsonSplitter.path("data.0.rows"), id);
    JsonSplitter alone = new JsonSplitter(JsonPointer.empty(), id);
    Fuzzer.ofText(
            "{\"next\":{\"a\":[0]},\"data\":[{\"rows\":[{\"id\":7,\"x\":[{\"id\":8}]},null,{\"n\":\"\\u00e9\",\"id\":\"a\"}]},2]}")
        .splicing(WORDS)
        .refusingWith(Refusal.class)
        .run(
            input -> {
              for (ReplyItem item : whole.split(input, input.length, new ReplySigns())) {
                byte[] array =
                    ("[" + new String(item.value().bytes(), ISO_8859_1) + "]").getBytes(ISO_8859_1);
                List<ReplyItem> again = alone.split(array, array.length, new ReplySigns());
                assertThat(again).extracting(ReplyItem::id).containsExactly(item.id());
                assertThat(again.get(0).value().bytes()).isEqualTo(item.value().bytes());
              }
            });
  }

  @Test
  void noKeyLeavesItsPlaceInABody() {
    RequestTemplate template =
        HttpBackend.posting("http://localhost/", "[{\"a\": \"{a...}\", \"b\": \"{b...}\"}]")
            .key("{a}:{b}")
            .keyField("a", "b")
            .settings()
            .requests();
    JsonSplitter splitter =
        new JsonSplitter(
            JsonPointer.empty(), List.of(JsonSplitter.path("a"), JsonSplitter.path("b")));
    Fuzzer.ofText("kettle:de", "a\"b:\\:c")
        .splicing(WORDS)
        .refusingWith(Refusal.class)
        .run(
            input -> {
              WantedKey wanted = template.read(new Item(new Outcomes(List.of(Key.wrap(input))), 0));
              byte[] body = template.fill(List.of(wanted)).posted().bytes();
              assertThat(
                      assertDoesNotThrow(() -> splitter.split(body, body.length, new ReplySigns())))
                  .extracting(piece -> String.join(":", piece.id()))
                  .containsExactly(new String(input, UTF_8));
            });
  }

  @Test
  void aBodyTemplateIsTakenOrRefused() {
    Fuzzer.ofText(
            "{\"ids\": [{key...}], \"q\": \"{a}\\\"\", \"n\": [1.5, null, {\"k\": \"{key}\"}]}")
        .splicing(WORDS)
        .refusingWith(IllegalArgumentException.class)
        .run(
            input -> {
              String template = new String(input, UTF_8);
              assertThat(new BodyTemplate(template).places().size())
                  .isLessThanOrEqualTo(Placeholder.allIn(template).size());
            });
  }
}
