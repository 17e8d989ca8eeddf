package io.tailblame.faults;

import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.engine.Inspector;
import org.junit.jupiter.api.Test;

class ExplainTest {
  private final Cell cell = new Cell(1);
  private final Origin origin = cell.addOrigin("stock");

  private static boolean isRenewed(Inspector server) {
    return server.explain("stock", Key.of("k")).orElseThrow().entry().renewed();
  }

  @Test
  void aSilentFeedIsNotSaidToRenewAnEntry() {
    Server server = new Box(cell, "a").startWithNoDisk();
    Inspector inspector = new Inspector(server.engine);
    cell.time.pass(5 * SECOND);
    server.read(origin, "k");
    assertThat(isRenewed(inspector)).isTrue();

    server.feedReplies.hold();
    cell.time.pass(5 * SECOND);

    assertThat(isRenewed(inspector)).isFalse();
  }
}
