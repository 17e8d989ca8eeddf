package io.tailblame.cluster.ask;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.StubLink;
import io.tailblame.cluster.control.ServerId;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Link;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SharedNamesTest {
  private final SharedNames names = new SharedNames(new Asker());
  private long nanos;
  private long runs;

  /** A process named {@code s}, which has just linked and reported. */
  private final class Run {
    final List<Question<?>> told = new ArrayList<>();
    final ServerId id = new ServerId("s", ++runs, "", Address.loopback(7300));
    final Link link =
        StubLink.to(
            "s",
            frame -> {
              QuestionFrames.readNumber(frame);
              told.add(QuestionFrames.readQuestion(frame));
            });

    Run() {
      names.reported(id, link, nanos);
    }
  }

  @Test
  void namesakesAreToldOfEachOtherOnlyIfBothGoOnReporting() {
    Run ended = new Run();
    Run next = new Run();
    reportFor(1, ended, next);
    reportFor(10, next);
    assertThat(next.told).isEmpty();

    Run namesake = new Run();
    reportFor(5, next, namesake);

    assertThat(next.told).containsOnly(new NamesakeNotice());
    assertThat(namesake.told).containsOnly(new NamesakeNotice());
  }

  private void reportFor(int seconds, Run... reporting) {
    for (int second = 0; second < seconds; second++) {
      nanos += SECONDS.toNanos(1);
      List.of(reporting).forEach(run -> names.reported(run.id, run.link, nanos));
    }
  }
}
