package io.tailblame.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tailblame.data.Key;
import io.tailblame.source.Position;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A message of the replication stream may be of any size, and may arrive slowly. */
@Execution(ExecutionMode.CONCURRENT)
class LargeMessageTest {
  @AutoClose private final ScratchPostgres db = new ScratchPostgres();
  @AutoClose private final TappedSockets.Tap tap = new TappedSockets.Tap();
  @AutoClose private final SteppedRelay relay = new SteppedRelay(db.url() + "?" + tap.urlOptions());

  @BeforeEach
  void follow() throws Exception {
    Shop.reset(db);
    relay.connect();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE p SET v = repeat('x', 30000000) WHERE id = 2",
        "DELETE FROM p WHERE id = 2; SELECT pg_logical_emit_message(true, 'a', repeat('x', 30000000))",
        "DELETE FROM p WHERE id = 2; SELECT pg_logical_emit_message(true, repeat('x', 30000000), 'a')"
      })
  void aLargeMessageIsNeverHeldInMemory(String statements) throws Exception {
    Position before = relay.log.head();
    db.sql(statements);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long bytesBefore = threads.getCurrentThreadAllocatedBytes();
    relay.round();

    assertThat(threads.getCurrentThreadAllocatedBytes() - bytesBefore).isLessThan(10_000_000);
    assertThat(relay.log.read(before).keys()).containsExactly(Key.of("2"));
  }

  @Test
  void aStallInTheMiddleOfItLosesNothing() throws Exception {
    Position before = relay.log.head();
    db.sql("UPDATE p SET v = repeat('x', 1000000) WHERE id = 2");
    tap.stallAfter(500_000, 3000);
    relay.round();

    assertThat(tap.hasStalled()).isTrue();
    assertThat(relay.log.read(before).keys()).containsExactly(Key.of("2"));
  }
}
