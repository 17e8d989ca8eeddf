package io.tailblame.sources.http;

import static io.tailblame.sources.http.Service.reply;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Outcomes;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch service that fails a whole request because of one key. */
class RejectedKeysTest {
  @AutoClose private final Service service = new Service();

  /** Gives the status for a list of keys, or 0 to send the reply of a GraphQL server that fails. */
  private volatile Function<List<String>, Integer> statuses = ids -> 200;

  private volatile String error = "{\"errors\":[1]}";

  private final String url =
      service.on(
          "/prices",
          exchange -> {
            List<String> ids =
                List.of(exchange.getRequestURI().getQuery().substring(4).split(",", -1));
            int status = statuses.apply(ids);
            String items =
                ids.stream()
                    .map(id -> '"' + id + "\":1")
                    .collect(joining(",", "{\"data\":{", "}}"));
            reply(exchange, Math.max(200, status), status == 0 ? error : items);
          });

  @AutoClose
  private final OpenSource source =
      HttpBackend.at(url + "?ids={key...}").items("data").openSource();

  private List<String> fetch(int from, int to) {
    service.requests.clear();
    return Outcomes.of(IntStream.range(from, to).mapToObj(String::valueOf).toArray(String[]::new))
        .from(source);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 403, 413, 414, 422, 500, 0})
  void aRejectedKeyFailsAloneAndGoesAloneUntilItIsAccepted(int status) {
    statuses = ids -> ids.contains("0") ? status : 200;

    List<String> outcomes = fetch(0, 32);
    assertThat(outcomes.get(0)).startsWith("failed: ");
    assertThat(outcomes.subList(1, 32)).containsOnly("1");
    assertThat(service.requests).hasSize(11);
    assertThat(fetch(0, 32)).isEqualTo(outcomes);
    assertThat(service.requests).hasSize(2);

    statuses = ids -> 200;
    fetch(0, 32);
    assertThat(fetch(0, 32)).containsOnly("1");
    assertThat(service.requests).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "{}"})
  void anErrorBesideAListWithNoItemsFailsOnlyItsOwnKey(String none) {
    error = "{\"data\":" + none + ",\"errors\":[1]}";
    statuses = ids -> ids.contains("0") ? 0 : 200;

    assertThat(fetch(0, 8).subList(1, 8)).containsOnly("1");
  }

  @Test
  void aNewBadKeyInEveryBatchNeverFailsAGoodKey() {
    statuses = ids -> ids.stream().anyMatch(id -> id.endsWith("0")) ? 400 : 200;

    for (int from = 0; from < 1000; from += 10) {
      assertThat(fetch(from, from + 10).subList(1, 10)).containsOnly("1");
    }
  }

  @Test
  void aServiceThatTakesFewerKeysThanMaxKeysServesThemAll() {
    statuses = ids -> ids.size() > 10 ? 400 : 200;

    for (int from = 0; from < 1000; from += 50) {
      assertThat(fetch(from, from + 50)).containsOnly("1");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 500})
  void aServiceThatRejectsEverythingSoonGetsOneRequestForEachBatch(int status) {
    statuses = ids -> status;
    int requests = 0;

    for (int from = 0; from < 5000; from += 50) {
      assertThat(fetch(from, from + 50)).allMatch(each -> each.startsWith("failed: "));
      requests += service.requests.size();
    }

    assertThat(requests).as("of the 9,900 that halving every list would take").isLessThan(500);
  }

  @Test
  void anOverloadedServiceIsNotAskedAgain() {
    statuses = ids -> 503;

    fetch(0, 50);

    assertThat(service.requests).hasSize(1);
  }
}
