package io.tailblame.sources.http;

import static io.tailblame.source.Fault.KEY;
import static io.tailblame.source.Fault.OVERLOAD;
import static io.tailblame.source.Fault.UNREACHED;
import static io.tailblame.sources.http.Service.key;
import static io.tailblame.sources.http.Service.reply;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Backlog;
import io.tailblame.sources.testkit.Outcomes;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class OverloadTest {
  @AutoClose private final Service service = new Service();

  @Test
  void missesThatWaitForAConnectionAreServedNewestFirst() {
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    String url = service.on("/k/", x -> reply(x, 200, released.join().toString()));
    try (OpenSource source = HttpBackend.at(url + "{key}").connections(1).openSource();
        Backlog backlog = new Backlog(source)) {
      backlog.miss(5);
      released.complete(true);
      assertThat(backlog.order()).containsExactly(0, 4, 3, 2, 1);
    }
  }

  @Test
  void eachFailureSaysWhoseItIs() {
    String url = service.on("/k/", x -> reply(x, Integer.parseInt(key(x)), ""));
    try (OpenSource source = HttpBackend.at(url + "{key}").openSource()) {
      assertThat(Outcomes.of("400", "403", "500", "429", "503", "401").faultsFrom(source))
          .containsExactly(KEY, KEY, KEY, OVERLOAD, OVERLOAD, UNREACHED);
    }
    service.close();
    try (OpenSource source = HttpBackend.at(url + "{key}").openSource()) {
      assertThat(Outcomes.of("200").faultsFrom(source)).containsExactly(UNREACHED);
    }
  }

  @Test
  void eachFailedRecordOfABatchSaysWhoseFailureItIs() {
    String url = service.on("/b", x -> reply(x, 200, "tailblame-batch/1\n500 0 a\n\n503 0 b\n\n"));
    try (OpenSource source = HttpBackend.at(url + "/{key}").batchUrl(url).openSource()) {
      assertThat(Outcomes.of("a", "b", "c").faultsFrom(source)).containsExactly(KEY, OVERLOAD, KEY);
    }
  }
}
