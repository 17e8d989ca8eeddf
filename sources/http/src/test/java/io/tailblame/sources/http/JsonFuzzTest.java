package io.tailblame.sources.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.tailblame.data.Key;
import io.tailblame.fuzz.Fuzzer;
import io.tailblame.sources.support.Job.Item;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.BodyTemplate;
import io.tailblame.sources.templates.Condition;
import io.tailblame.sources.templates.Layout;
import io.tailblame.sources.templates.Placeholder;
import io.tailblame.sources.templates.Reply;
import io.tailblame.sources.templates.ReplyRules;
import io.tailblame.sources.templates.Verdict;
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
    List<List<String>> id = List.of(Condition.path("id"));
    JsonSplitter whole =
        new JsonSplitter(Condition.path("data.0.rows"), id, Layout.KEYED, ReplyRules.NONE);
    JsonSplitter alone = new JsonSplitter(List.of(), id, Layout.KEYED, ReplyRules.NONE);
    Fuzzer.ofText(
            "{\"next\":{\"a\":[0]},\"data\":[{\"rows\":[{\"id\":7,\"x\":[{\"id\":8}]},null,{\"n\":\"\\u00e9\",\"id\":\"a\"}]},2]}")
        .splicing(WORDS)
        .refusingWith(Refusal.class)
        .run(
            input -> {
              for (Reply.Item item : whole.split(input, input.length).items) {
                byte[] array =
                    ("[" + new String(item.value().bytes(), ISO_8859_1) + "]").getBytes(ISO_8859_1);
                List<Reply.Item> again = alone.split(array, array.length).items;
                assertThat(again).extracting(Reply.Item::id).containsExactly(item.id());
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
            List.of(),
            List.of(Condition.path("a"), Condition.path("b")),
            Layout.KEYED,
            ReplyRules.NONE);
    Fuzzer.ofText("kettle:de", "a\"b:\\:c")
        .splicing(WORDS)
        .refusingWith(Refusal.class)
        .run(
            input -> {
              WantedKey wanted = template.read(new Item(new Outcomes(List.of(Key.wrap(input))), 0));
              byte[] body = template.fill(List.of(wanted)).posted().bytes();
              assertThat(assertDoesNotThrow(() -> splitter.split(body, body.length).items))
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

  @Test
  void aConditionIsTakenOrRefused() {
    Fuzzer.ofText("no a.b or /c~1d != 400-599, 'x y', null or e == \"f\"")
        .splicing(" or ", "no ", "=", ",", "'", "-", "99999999999999999999")
        .refusingWith(IllegalArgumentException.class)
        .run(
            input -> {
              ReplyRules rules = ReplyRules.NONE.with(ReplyRules.FAILED, new String(input, UTF_8));
              assertThat(
                      new WholeReplies(rules)
                          .judge("{\"a\":{\"b\":1},\"e\":500}".getBytes(UTF_8), Codings.IDENTITY))
                  .isIn(Verdict.GOOD, Verdict.FAILED);
            });
  }

  @Test
  void aReplyWithErrorsIsCutIntoItsOwnBytesOrRefused() {
    JsonSplitter splitter =
        new JsonSplitter(List.of("data", "rows"), List.of(), Layout.IN_ORDER, ReplyRules.NONE);
    Fuzzer.ofText(
            "{\"errors\":[{\"path\":[\"rows\",1,{}]},[],2],\"data\":{\"rows\":[{\"error\":1},null,3]}}")
        .splicing(WORDS)
        .refusingWith(Refusal.class)
        .run(
            input ->
                assertThat(splitter.split(input, input.length).items)
                    .extracting(item -> new String(item.value().bytes(), ISO_8859_1))
                    .allMatch(new String(input, ISO_8859_1)::contains));
  }
}
