package io.tailblame.lab.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.ScenarioReader;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.lab.score.Summary;
import io.tailblame.lab.traffic.PageGenerator;
import org.junit.jupiter.api.Test;

/** A fleet whose pages come mostly from peers, on links and loops that may be too small for it. */
class CapacityTest {
  private static final int PAGES = 800;

  private static final Scenario SCENARIO =
      ScenarioReader.read(
          "peers",
          """
          name: peers
          seed: 1
          servers: 4
          cache: 4MB
          goal: 150ms
          deadline: 500ms
          window: 2s
          warmup: 4s
          duration: 4s
          pages_per_second: [[0s, 800]]
          products: {count: 1000, zipf: 1.0}
          backends:
            - {name: media, on_pages: 1, lookups: 5, keys: 2400, zipf: 0.1, by_product: false,
               value: 4KB, value_sigma: 0.1, writes_per_second: 1, workers: 200, service: 5ms,
               service_sigma: 0.1}
          """
              .getBytes(UTF_8));

  @Test
  void aFleetThatNeedsTwiceWhatItsLinksCarryServesAboutHalfOfItsPagesInTime() {
    Summary roomy = run(Capacity.USUAL);
    long neededBytes = (long) (roomy.peerBytesPerLookup() * 5 * PAGES / SCENARIO.servers());
    Summary full = run(new Capacity(neededBytes / 2, 0, 0));
    assertThat(roomy.slowPages()).isZero();
    assertThat(1 - full.slowPages()).isBetween(0.85 / 2, 0.7); // Spares give way too.
  }

  @Test
  void framesQueueForALoopThatTakesTimeOverEach() {
    assertThat(run(new Capacity(1 << 30, 10_000, 1000)).slowPages()).isZero();
    assertThat(run(new Capacity(1 << 30, 1_000_000, 1000)).slowPages()).isGreaterThan(0.2);
  }

  private static Summary run(Capacity capacity) {
    Setup usual = Simulations.setup(SCENARIO, true);
    Setup setup =
        new Setup(
            usual.policy(),
            usual.allocator(),
            usual.cycleSeconds(),
            usual.stores(),
            usual.backends(),
            usual.prefetch(),
            usual.stepNanos(),
            capacity);
    Timeline timeline = new Timeline(SCENARIO);
    PageGenerator pages = new PageGenerator(SCENARIO, timeline, 0, 1);
    return new Simulation(SCENARIO, timeline, pages, setup, 1).run(window -> {});
  }
}
