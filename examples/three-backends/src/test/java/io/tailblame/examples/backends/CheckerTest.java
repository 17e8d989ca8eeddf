package io.tailblame.examples.backends;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.examples.backends.Checker.Fault;
import io.tailblame.sources.testkit.Child;
import java.util.List;
import org.junit.jupiter.api.Test;

class CheckerTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void noReadIsStaleWhileTheRelayAndBackendsAreBroken() throws Exception {
    try (Stack stack = new Stack();
        Checker checker = new Checker(stack)) {
      List<Child> backends = List.of(stack.postgres, stack.redis, stack.reviews);
      for (Fault fault : List.of(Fault.PAUSE, Fault.KILL)) {
        checker.inflict(fault, "the relay", List.of(stack.relay));
        checker.inflict(fault, "the backends", backends);
      }
      assertThat(checker.ledgers()).allSatisfy(ledger -> assertThat(ledger.violations()).isEmpty());
    }
  }

  @Test
  void theLedgerCatchesStaleAndWrongReads() {
    Ledger ledger = new Ledger("b");
    ledger.acknowledged("1", 10 * SECOND);
    ledger.read("1", null, 11 * SECOND, 11 * SECOND);
    ledger.read("1", "b:1 v1", 20 * SECOND, 20 * SECOND);
    ledger.read("1", "b:1 v2", 20 * SECOND, 20 * SECOND);
    assertThat(ledger.violations()).isEmpty();

    ledger.read("1", null, 13 * SECOND, 13 * SECOND);
    ledger.read("2", "b:1 v1", 13 * SECOND, 13 * SECOND);
    ledger.acknowledged("1", 30 * SECOND);
    ledger.read("1", "b:1 v1", 34 * SECOND, 34 * SECOND);
    assertThat(ledger.violations())
        .containsExactly(
            "key 1 gave null 3000 ms after it was replaced",
            "key 2 gave b:1 v1, which was never its value",
            "key 1 gave b:1 v1 4000 ms after it was replaced");
  }
}
