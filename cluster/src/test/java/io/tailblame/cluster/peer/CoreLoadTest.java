package io.tailblame.cluster.peer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.peer.CoreLoad.Times;
import io.tailblame.fuzz.Fuzzer;
import java.util.List;
import org.junit.jupiter.api.Test;

class CoreLoadTest {
  private static final String STATUS = "Name:\tjava\nCpus_allowed:\t00000000,00000005\n";
  private static final String STAT =
      """
      cpu  120 0 10 100 10 0 10 50 7 0
      cpu0 10 0 10 20 10 0 0 50 7 0
      cpu1 100 0 0 0 0 0 0 0 0 0
      cpu2 10 0 0 80 0 0 10 0 0 0
      intr 1 2 3 4 5 6 7 8 9
      """;

  @Test
  void onlyAllowedCoresCountAndWithheldTimeIsNotInUse() {
    Times times = Times.of(STAT.lines().toList(), STATUS.lines().toList());

    assertThat(times.loadSince(new Times(0, 0))).isEqualTo(0.2);
  }

  @Test
  void coresCountAsBusyUntilTheKernelsCountsHaveMoved() {
    assertThat(new CoreLoad(Runnable::run).getAsDouble()).isEqualTo(1);
    assertThat(new Times(0, 0).loadSince(new Times(0, 0))).isEqualTo(1);
  }

  @Test
  void damagedCountsAreRefusedOrRead() {
    Fuzzer.ofText(STATUS + STAT)
        .splicing("cpu", " ", "-", "\n", "99999999999")
        .refusingWith(IllegalArgumentException.class)
        .thinnedBy(4)
        .run(
            input -> {
              List<String> lines = new String(input, ISO_8859_1).lines().toList();
              Times times = Times.of(lines, lines);
              assertThat(times.loadSince(times)).isEqualTo(1);
            });
  }
}
