package io.tailblame.sources.http;

import static io.tailblame.sources.testkit.Outcomes.NOT_FOUND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.fuzz.Fuzzer;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.internal.memory.Tally;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.WantedKey;
import io.tailblame.sources.testkit.Outcomes;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HttpFuzzTest {
  private static final String[] WORDS = {
    "\n",
    "\r",
    " ",
    "%",
    "%0A",
    "%FF",
    "%-1",
    "+",
    "-",
    "0",
    "9",
    "99999999999",
    ":",
    "/",
    "..",
    "?"
  };
  private static final int BUDGET_BYTES = 256 << 10;

  @Test
  void aFeedReplyNeverGoesBackOrVouchesForLessThanItCounts() {
    Position since = new Position(77, 1040);
    Fuzzer.ofText(
            "tailblame-changes/1 current 77:1042 2\nkettle\ntea%20pot\n",
            "tailblame-changes/1 current 77:1041 1\nkettle v=3 Qm9pbHM=\n",
            "tailblame-changes/1 more 77:1041 1\ncaf%C3%A9\n",
            "tailblame-changes/1 reset 78:5 0\n")
        .splicing(WORDS)
        .refusingWith(Refusal.class)
        .run(
            input -> {
              String body = new String(input, ISO_8859_1);
              Changes changes = HttpFeedTest.parse(since, body);
              if (changes.from() != null) {
                assertThat(changes.to().covers(since)).isTrue();
                assertThat(body.lines().findFirst().orElseThrow())
                    .endsWith(" " + changes.keys().size());
              }
              if (changes.ageNanos() != Changes.NO_EVIDENCE) {
                assertThat(body).startsWith("tailblame-changes/1 current ").endsWith("\n");
              }
            });
  }

  @Test
  void aBatchReplyGivesOnlyWholeRecordsHoweverItIsCut() {
    Fuzzer.ofText("tailblame-batch/1\n200 11 a\nBoils\nfast.\n404 0 b\n\n500 2 c\nno\n200 0 d\n\n")
        .splicing(WORDS)
        .run(
            input -> {
              List<String> keys = List.of("a", "b", "c", "d");
              List<String> outcomes = readBatch(keys, input, input.length);
              assertThat(readBatch(keys, input, 1)).isEqualTo(outcomes);
              String reply = new String(input, UTF_8);
              for (int i = 0; i < keys.size(); i++) {
                String outcome = outcomes.get(i);
                if (outcome.equals(NOT_FOUND)) {
                  assertThat(reply).containsPattern("\n404 \\d+ " + keys.get(i) + "\n");
                } else if (!outcome.startsWith("failed: ")) {
                  assertThat(reply).contains(" " + keys.get(i) + "\n" + outcome + "\n");
                }
              }
            });
  }

  private static List<String> readBatch(List<String> keys, byte[] reply, int pieceBytes) {
    Outcomes batch = Outcomes.of(keys.toArray(new String[0]));
    Map<String, Job.Item> items = new HashMap<>();
    Job.of(batch).items().forEach(item -> items.put(item.key().toString(), item));
    MemoryBudget budget = new MemoryBudget(BUDGET_BYTES, 0);
    Body body = new Body(new Allowance(budget), new Tally(new Allowance(budget)));
    BatchReader reader = new BatchReader(items, body, Job.Item::answer);
    try {
      for (int at = 0; at < reply.length; at += pieceBytes) {
        reader.read(ByteBuffer.wrap(reply, at, pieceBytes));
      }
      batch.failAll("left out");
    } catch (Refusal e) {
      batch.failAll("refused");
    }
    body.clear();
    assertThat(budget.freeBytes()).isEqualTo(BUDGET_BYTES);
    return batch.await();
  }

  @Test
  void theEndpointAnswersAnySinceWithTheRightKeysOrAReset() {
    ChangeEndpoint endpoint = Service.settledLog();
    String start = endpoint.batchHeaders().get(Protocol.POSITION_HEADER);
    List<Key> changed = List.of(Key.of("a b"), Key.of(""), Key.of("é+\n%"));
    changed.forEach(key -> endpoint.committed(key.toString()));
    Fuzzer.ofText(start)
        .splicing(WORDS)
        .run(
            input -> {
              String since = new String(input, UTF_8);
              Position asked = Protocol.position(since);
              Changes changes = HttpFeedTest.parse(asked, endpoint.reply(since));
              if (changes.from() != null) {
                assertThat(changes.keys()).isEqualTo(changed.subList((int) asked.offset(), 3));
              }
            });
  }

  @Test
  void noKeyLeavesItsPlaceInTheUrl() {
    RequestTemplate template =
        HttpBackend.at("http://localhost/v/{key}/details?full=1").settings().requests();
    Fuzzer.ofText("tea pot", "a/b", "7")
        .splicing(WORDS)
        .refusingWith(Refusal.class)
        .run(
            input -> {
              WantedKey key =
                  template.read(new Job.Item(new Outcomes(List.of(Key.wrap(input))), 0));
              URI url = URI.create("http://localhost" + template.fill(List.of(key)).target());
              assertThat(url.getPath()).isEqualTo("/v/" + Key.wrap(input) + "/details");
              assertThat(url.getRawQuery()).isEqualTo("full=1");
              assertThat(url.normalize()).isEqualTo(url);
            });
  }
}
