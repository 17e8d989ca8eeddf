package io.tailblame.sources.grpc;

import static io.tailblame.sources.grpc.PriceServer.message;
import static io.tailblame.sources.testkit.Outcomes.NOT_FOUND;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.Status;
import io.tailblame.data.Value;
import io.tailblame.fuzz.Fuzzer;
import io.tailblame.source.Fault;
import io.tailblame.sources.support.Job;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.ReplySigns;
import io.tailblame.sources.testkit.Outcomes;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Requests and replies, for single keys and for batches. */
class GrpcSourceTest {
  @AutoClose private final PriceServer server = new PriceServer();

  private GrpcBackend calling(String method, String request) {
    return GrpcBackend.at("grpc://127.0.0.1:" + server.port())
        .method("shop.Prices/" + method)
        .request(request.replace("'", "\""))
        .format(ValueFormat.JSON);
  }

  private GrpcBackend single() {
    return calling("Get", "{'sku': '{key}'}");
  }

  private GrpcBackend batched() {
    return calling("BatchGet", "{'skus': ['{key...}']}").items("prices").keyField("sku");
  }

  private static List<String> fetch(GrpcBackend backend, String... keys) {
    try (OpenSource source = backend.openSource()) {
      return Outcomes.of(keys).from(source).stream().map(each -> each.replace("\"", "'")).toList();
    }
  }

  @Test
  void aKeysPartsStayTextAndTheServiceIsToldItsDeadline() {
    server.replyWith(message("Price", "{'since': '2020-01-01T00:00:00Z'}"));

    assertThat(
            fetch(
                calling("Get", "{'sku': '{sku}', 'locale': '{locale}'}").key("{sku}:{locale}"),
                "007,\":de"))
        .containsExactly("{'since':'2020-01-01T00:00:00Z'}");
    assertThat(server.requests).containsExactly("{'sku':'007,\\'','locale':'de'}");
    assertThat(server.deadlineMillis).isBetween(1L, 20_000L);
  }

  @Test
  void aBatchIsOneCallAndEachItemKeepsItsBytes() {
    server.replyWith(
        message("Page", "{'inner': {'prices': [{'sku': 'c'}, {'sku': 'a', 'id': 3}]}}"));

    assertThat(fetch(batched().items("inner.prices").format(ValueFormat.PROTOBUF), "a", "b", "c"))
        .containsExactly(
            new String(message("Price", "{'sku': 'a', 'id': 3}"), UTF_8),
            NOT_FOUND,
            new String(message("Price", "{'sku': 'c'}"), UTF_8));
    assertThat(server.requests).containsExactly("{'skus':['a','b','c']}");
  }

  @Test
  void integerKeysMatchAFieldOrAMapAndOneThatDoesNotFitFailsAlone() {
    server.replyWith(
        message("Page", "{'prices': [{'id': -7}, {}], 'byId': {'-7': {'id': -7}, '0': {}}}"));
    String request = "{'ids': [{key...}]}";

    for (GrpcBackend backend :
        List.of(
            calling("BatchGet", request).items("prices").keyField("id"),
            calling("BatchGet", request).items("by_id"))) {
      assertThat(fetch(backend, "-7", "0", "8")).containsExactly("{'id':'-7'}", "{}", NOT_FOUND);
      List<String> outcomes = fetch(backend, "-7", "007", "4294967289");
      assertThat(outcomes.get(0)).isEqualTo("{'id':'-7'}");
      assertThat(outcomes.get(1)).contains("no leading zero");
      assertThat(outcomes.get(2)).contains("out of range");
    }
  }

  @Test
  void keysBeyondTheEndOfAPageAreAskedForAgain() {
    server.handler =
        (ask, replies) -> {
          Object first = ((List<?>) PriceServer.field(ask, "skus")).get(0);
          PriceServer.send(
              replies,
              message("Page", "{'prices': [{'sku': '" + first + "'}], 'nextPageToken': 'x'}"));
        };

    assertThat(fetch(batched(), "a", "b")).containsExactly("{'sku':'a'}", "{'sku':'b'}");
  }

  @Test
  void anUnexpectedReplyToABatchIsNeverNotFound() {
    assertRefused(message("Page", "{'prices': [{'sku': 'A'}]}"), "not asked for");
    assertRefused(message("Page", "{'errors': ['hunter2']}"), "reports an error");
    assertRefused(new byte[] {9 << 3 | 2, 0}, "does not fit");
    assertRefused(new byte[] {1 << 3, 1}, "does not fit");
    assertRefused(new byte[] {1 << 3 | 2, 9}, "does not fit");

    server.handler = (ask, out) -> out.onError(Status.NOT_FOUND.asException());
    assertThat(fetch(batched(), "a", "b")).allMatch(each -> each.contains("for a whole batch"));
  }

  private void assertRefused(byte[] bytes, String cause) {
    server.replyWith(bytes);
    assertThat(fetch(batched(), "a").get(0)).startsWith("failed: ").contains(cause);
  }

  @ParameterizedTest
  @CsvSource({
    "RESOURCE_EXHAUSTED, OVERLOAD",
    "UNAVAILABLE, OVERLOAD",
    "UNAUTHENTICATED, UNREACHED",
    "UNIMPLEMENTED, KEY",
    "INTERNAL, KEY"
  })
  void eachStatusHasItsFaultAndItsDescriptionIsNotRepeated(Status.Code code, Fault fault) {
    server.handler =
        (ask, replies) -> replies.onError(code.toStatus().withDescription("hunter2").asException());
    try (OpenSource source = single().openSource()) {
      Outcomes batch = Outcomes.of("a");

      assertThat(batch.faultsFrom(source)).containsExactly(fault);
      assertThat(batch.await()).containsExactly("failed: the service answered " + code);
    }
  }

  @Test
  void aValueThatIsTooLargeFails() {
    server.replyWith(new byte[Value.MAX_BYTES + 1]);

    assertThat(fetch(single(), "a")).containsExactly("failed: " + Job.TOO_LARGE);
  }

  @Test
  void aSettingThatDoesNotFitIsNamedAtOnceWithADescriptorSetAndByEachLookupWithReflection() {
    Map<String, GrpcBackend> wrong = new LinkedHashMap<>();
    wrong.put("only [shop.Prices/BatchGet, ", single().method("shop.Prices.Find"));
    wrong.put("name a unary method", single().method("shop.Prices/Watch"));
    wrong.put("Cannot find field: code", calling("Get", "{'code': '{key}'}"));
    wrong.put("in none for an integer", batched().request("{\"ids\": [\"{key...}\"]}"));
    wrong.put("shop.Page has no field rows", batched().items("rows"));
    wrong.put("a map of messages", batched().items("errors"));
    wrong.put("remove key_field", batched().items("byId"));
    wrong.put("must be one string or integer", batched().keyField("since"));

    wrong.forEach(
        (fix, backend) -> {
          assertThat(fetch(backend, "a").get(0)).startsWith("failed: ").contains(fix);
          assertThatThrownBy(backend.descriptorSet(PriceServer.DESCRIPTOR_SET)::openSource)
              .isInstanceOf(IllegalArgumentException.class)
              .hasMessageContaining(fix);
        });
    assertThat(fetch(single().method("shop.Stock/Get"), "a").get(0))
        .endsWith("does not know shop.Stock");
    assertThat(server.requests).isEmpty();
  }

  @Test
  void anyReplyIsRefusedOrCutIntoItemsThatItHolds() {
    ProtoSplitter splitter =
        new ProtoSplitter(
            PriceServer.FILE.findMessageTypeByName("Page"),
            "prices",
            List.of("sku", "since.seconds"));
    byte[] page =
        message(
            "Page",
            "{'prices': [{'sku': 'a', 'since': '2020-01-01T00:00:00Z'}, {'id': 7}], 'errors': ['x']}");
    Fuzzer.ofText(new String(page, ISO_8859_1))
        .refusingWith(Refusal.class)
        .run(
            input ->
                assertThat(splitter.split(input, new ReplySigns()))
                    .extracting(item -> new String(item.value().bytes(), ISO_8859_1))
                    .allMatch(new String(input, ISO_8859_1)::contains));
  }
}
