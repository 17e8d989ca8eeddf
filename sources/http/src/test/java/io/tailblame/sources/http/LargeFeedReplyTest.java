package io.tailblame.sources.http;

import static io.tailblame.sources.http.Service.reply;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.support.Refusal;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LargeFeedReplyTest {
  private static final int BUDGET_BYTES = 4 << 20;
  private static final Position START = new Position(7, 0);

  private final MemoryBudget budget = new MemoryBudget(BUDGET_BYTES, 0);
  @AutoClose private final Service service = new Service();

  @Test
  void moreKeysThanFitResetTheFeedAtTheirEnd() {
    Changes changes = poll(100_000, "k");

    assertThat(changes.from()).isNull();
    assertThat(changes.to()).isEqualTo(new Position(7, 100_000));
    assertThat(changes.reason()).contains("100000 keys", "8192");
    assertThat(budget.freeBytes()).isEqualTo(BUDGET_BYTES);
  }

  @Test
  void moreKeysThanTheProtocolAsksAreKeptIfTheyFit() {
    assertThat(poll(10_000, "k").keys()).hasSize(10_000);
  }

  @Test
  void aReplyOfTheUsualSizeThatHasNoRoomIsOnlyAskedForAgain() {
    assertThatThrownBy(() -> poll(Changes.MAX_KEYS, "k".repeat(1000)))
        .hasMessageContaining("no room");
    assertThat(budget.freeBytes()).isEqualTo(BUDGET_BYTES);
  }

  @Test
  void aKeyTooLongToLookUpIsPassedOver() {
    Changes changes = poll(1, "k".repeat(2 * BUDGET_BYTES));

    assertThat(changes.from()).isEqualTo(START);
    assertThat(changes.keys()).isEmpty();
  }

  @Test
  void aReplyOfKnownLengthTakesAllItsRoomAtItsFirstLine() throws Refusal {
    FeedReply reply = new FeedReply(START, new Allowance(budget));
    reply.expect(1 << 20);
    reply.read(US_ASCII.encode("tailblame-changes/1 current 7:1 2000\n"));

    assertThat(budget.freeBytes()).isLessThan(BUDGET_BYTES - (1 << 20));
  }

  @Test
  void oneOfUnknownLengthTakesItAsItComes() throws Refusal {
    FeedReply reply = new FeedReply(START, new Allowance(budget));
    reply.read(US_ASCII.encode("tailblame-changes/1 current 7:1 10000\n"));

    assertThat(reply.read(US_ASCII.encode(("k".repeat(1000) + "\n").repeat(5000))).from()).isNull();
  }

  private Changes poll(int count, String key) {
    String head = "tailblame-changes/1 current 7:%1$d %1$d\n".formatted(count);
    String url = service.on("/changes", x -> reply(x, 200, head + (key + "\n").repeat(count)));
    HttpBackend backend = HttpBackend.at(url + "/{key}").feedUrl(url);
    try (OpenFeed feed = backend.openFeed(Dialer::onItsOwnLoop, new Allowance(budget))) {
      return feed.changesSince(START).join();
    }
  }
}
