package io.tailblame.sources.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Backlog;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.ScratchPostgres;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class BacklogTest {
  @AutoClose private final ScratchPostgres db = new ScratchPostgres();

  @Test
  void missesThatWaitForAConnectionAreServedNewestFirst() {
    try (OpenSource source = Shop.reset(db).connections(1).openSource();
        Backlog backlog = new Backlog(source)) {
      Outcomes.of("1").from(source);
      db.pause();
      backlog.miss(250);
      db.resume();
      List<Integer> order = backlog.order();
      assertThat(order.indexOf(249)).isLessThan(order.indexOf(1));
    }
  }
}
