package io.tailblame.cluster.link;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.tailblame.cluster.link.DialRule.Turn;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A window in simulated time, behind 900 machines that left long ago and never answer. */
class DialWindowTest {
  private final EmbeddedChannel time = new EmbeddedChannel();
  private final DialWindow window = new DialWindow();
  private final List<String> dialled = new ArrayList<>();

  DialWindowTest() {
    time.freezeTime();
    for (int machine = 0; machine < 900; machine++) {
      await("lost" + machine, Turn.LAST);
    }
    pass(5);
    dialled.clear();
  }

  @Test
  void theyAreDialledOnceASecondInAll() {
    pass(20);

    assertThat(dialled).hasSize(20).doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @EnumSource(names = {"FIRST", "USUAL", "LATE"})
  void anyOtherMachineIsDialledAtOnce(Turn turn) {
    await("live", turn);

    assertThat(dialled).containsExactly("live");
  }

  @Test
  void aLinkThatHasJustClosedIsDialledAheadOfAZoneThatWasLostBefore() {
    for (int machine = 0; machine < 333; machine++) {
      await("zone" + machine, Turn.FIRST);
    }
    dialled.clear();

    await("live", Turn.FIRST);
    pass(1);

    assertThat(dialled).startsWith("live");
  }

  private void await(String machine, Turn turn) {
    var waiter =
        new DialWindow.Waiter() {
          @Override
          public boolean stillWaits() {
            return true;
          }

          @Override
          public void dial(DialWindow.Place place) {
            dialled.add(machine);
          }
        };
    window.await(waiter, turn, time.eventLoop());
  }

  private void pass(int seconds) {
    for (int second = 0; second < seconds; second++) {
      time.advanceTimeBy(1, SECONDS);
      time.runScheduledPendingTasks();
    }
  }
}
