package io.tailblame.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.netty.handler.codec.http.HttpMethod;
import io.tailblame.data.Key;
import io.tailblame.policy.PageKind;
import io.tailblame.policy.PageKinds;
import io.tailblame.server.http.PageClient.Answer;
import io.tailblame.server.http.PageClient.Version;
import io.tailblame.server.sidecar.Rig;
import java.io.IOException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client gets for a page, in each version of HTTP. */
@ParameterizedClass
@EnumSource(Version.class)
class PagesTest {
  private static final long MS = 1_000_000;

  private final Rig rig = new Rig();
  private final PageClient client;

  PagesTest(Version version) {
    rig.engine.setPageKinds(
        new PageKinds(
            List.of(
                PageKind.of("product", 150 * MS),
                PageKind.of("teaser", 150 * MS).withOptional("slow", 80 * MS))));
    rig.reviews.put("json", "{\"stars\":5}");
    rig.slow.put("json", "[1,\r\n2]\n");
    client = new PageClient(version, rig.port());
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    await().until(() -> rig.server.clients().heldBytes() == 0);
    rig.close();
  }

  @Test
  void aStreamedValueHasNoCharacterThatAClientTakesForTheEndOfALine() throws Exception {
    String text = "a\u0085b\u2028c\u2029d";
    rig.reviews.put("breaks", '"' + text + '"');
    String body = client.post("{'keys':['reviews:breaks'],'stream':true}").body();
    assertThat(body).matches("[ -~\n]*");
    assertThat(PageClient.JSON.readTree(body).get("value").asText()).isEqualTo(text);
  }

  private static String quoted(String json) {
    return json.replace('\'', '"');
  }

  @Test
  void eachKeyHasItsOutcomeWhetherItMissesOrHits() throws Exception {
    for (int time = 0; time < 2; time++) {
      Answer answer = client.post("{'keys':['reviews:json','reviews:none','reviews:1','no:1']}");
      assertThat(answer.status()).isEqualTo(200);
      assertThat(answer.header("content-type")).isEqualTo("application/json");
      assertThat(answer.body())
          .isEqualTo(
              "{\"results\":[{\"outcome\":\"found\",\"value\":{\"stars\":5}},"
                  + quoted("{'outcome':'not_found'},{'outcome':'not_json','base64':'b25l'},")
                  + quoted("{'outcome':'failed','error':'NOBACKEND',")
                  + "\"message\":\"no backend is named 'no'\"}],\"page\":\"failed\"}\n");
    }
    assertThat(rig.reviews.fetches).hasValue(3);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"1},{\"outcome\":\"found\",\"value\":2", "\"open", "", "1 2", "1}\n{\"index\":1"})
  void aValueThatIsNotJsonCannotForgeAnotherKeysResult(String value) throws Exception {
    rig.reviews.put("bad", value);
    for (int time = 0; time < 2; time++) {
      JsonNode results = client.post("{'keys':['reviews:bad','reviews:x']}").json().get("results");
      assertThat(results.findValuesAsText("outcome")).containsExactly("not_json", "not_found");
      assertThat(results.get(0).get("base64").binaryValue()).isEqualTo(value.getBytes(UTF_8));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 50_000, 300_000, 3_000_000})
  void binaryKeysAndValuesComeBackExactly(int bytes) throws Exception {
    byte[] value = new byte[bytes];
    new Random(bytes).nextBytes(value);
    rig.reviews.put(Key.wrap(new byte[] {-1, 0, '"'}), value);
    String key = Base64.getEncoder().encodeToString("reviews:\377\0\"".getBytes(ISO_8859_1));
    for (String fresh : List.of("true", "false", "false")) {
      String ask = "{'keys':[{'base64':'" + key + "'}],'fresh':" + fresh + ",'values':";
      JsonNode result = client.post(ask + "'base64'}").json().at("/results/0");
      assertThat(result.get("outcome").asText()).isEqualTo("found");
      assertThat(result.get("base64").binaryValue()).isEqualTo(value);
      assertThat(client.post(ask + "'raw'}").body())
          .isEqualTo(
              quoted("{'index':0,'outcome':'found','bytes':" + bytes + "}\n")
                  + new String(value, ISO_8859_1)
                  + quoted("\n{'page':'whole'}\n"));
    }
  }

  @Test
  void aLargeJsonValueIsEmbeddedToo() throws Exception {
    String text = "é".repeat(1_500_000);
    rig.reviews.put("größe", '"' + text + '"');
    assertThat(client.post("{'keys':['reviews:größe']}").json().at("/results/0/value").asText())
        .isEqualTo(text);
  }

  @Test
  void anOptionalKeyThatIsLateIsLeftOut() throws Exception {
    rig.slow.hold();
    Answer answer = client.post("{'kind':'teaser','keys':['slow:json','reviews:none']}");
    rig.awaitSlowFetches(1);
    rig.time.advance(Duration.ofMillis(80));
    assertThat(answer.body())
        .isEqualTo(
            quoted("{'results':[{'outcome':'left_out'},{'outcome':'not_found'}],'page':'thin'}\n"));
  }

  @Test
  void aShorterDeadlineFailsOnlyTheKeysThatAreLate() throws Exception {
    rig.slow.hold();
    Answer answer = client.post("{'deadline_ms':100,'keys':['slow:json','reviews:json']}");
    rig.awaitSlowFetches(1);
    rig.time.advance(Duration.ofMillis(90));
    assertThat(answer.json().findValuesAsText("outcome")).containsExactly("failed", "found");
    assertThat(answer.json().at("/results/0/message").asText())
        .isEqualTo("backend slow: no answer within the request's deadline of 100 ms");
  }

  @Test
  void aLongerDeadlineChangesNothing() throws Exception {
    rig.slow.hold();
    Answer answer = client.post("{'deadline_ms':1e30,'keys':['slow:json']}");
    rig.awaitSlowFetches(1);
    rig.time.advance(Duration.ofMillis(450));
    assertThat(answer.json().at("/results/0/message").asText()).endsWith("deadline of 500 ms");
  }

  @Test
  void aFreshReadSeesAWriteThatNoFeedAnnounced() throws Exception {
    client.post("{'keys':['reviews:json']}").body();
    rig.reviews.putUnannounced(Key.of("json"), "7".getBytes(UTF_8));
    assertThat(client.post("{'keys':['reviews:json'],'fresh':null}").body()).contains("stars");
    assertThat(client.post("{'keys':['reviews:json'],'fresh':true}").body()).contains(":7}");
  }

  @Test
  void aStreamSendsEachKeyAsItFinishesOnALineOfItsOwn() throws Exception {
    client.post("{'keys':['reviews:json']}").body();
    rig.slow.hold();
    Answer answer =
        client.post("{'stream':true,'keys':['slow:json','reviews:none','reviews:json']}");
    await().until(() -> answer.linesSoFar().size() == 2);
    assertThat(answer.header("content-type")).isEqualTo("application/x-ndjson");
    rig.slow.release();
    assertThat(answer.body().lines())
        .containsExactly(
            quoted("{'index':2,'outcome':'found','value':{'stars':5}}"),
            quoted("{'index':1,'outcome':'not_found'}"),
            quoted("{'index':0,'outcome':'found','value':[1,  2] }"),
            quoted("{'page':'whole'}"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aValueThatWentStaleWhileTheServerWasPausedIsNotSent(boolean stream) throws Exception {
    client.post("{'keys':['reviews:json']}").body();
    rig.slow.hold();
    Answer answer = client.post("{'stream':" + stream + ",'keys':['slow:json','reviews:json']}");
    rig.awaitSlowFetches(1);
    try (var unused = rig.holdLoops()) {
      rig.slow.release();
      rig.time.pause(Duration.ofSeconds(3));
    }
    assertThat(answer.status()).isEqualTo(stream ? 200 : 504);
    List<String> lines = answer.body().lines().toList();
    assertThat(lines).hasSize(stream ? 2 : 1).noneMatch(line -> line.contains("[1,"));
    assertThat(lines.get(lines.size() - 1))
        .startsWith(quoted("{'page':'failed','error':'TIMEOUT'"));
    assertThat(rig.server.clients().lateReplies()).isOne();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ``                                   | BADREQUEST | send a JSON object
          {'keys':[]}                          | BADREQUEST | at least one key
          {'keys':['a:1']                      | BADREQUEST | not JSON
          {'keys':['a:1']}{}                   | BADREQUEST | something follows
          {'keys':['a:1'],'keys':['a:2']}      | BADREQUEST | Duplicate field
          {'keys':[17]}                        | BADREQUEST | a key is a string
          {'keys':['a:\\ud800']}               | BADREQUEST | not text in UTF-8
          {'keys':[{'base64':'!'}]}            | BADREQUEST | not base64
          {'keys':['a:1'],'deadline':5}        | BADREQUEST | no field is named
          {'keys':['a:1'],'deadline_ms':0}     | BADREQUEST | 1 or more
          {'keys':['a:1'],'fresh':'yes'}       | BADREQUEST | true or false
          {'keys':['a:1'],'values':'text'}     | BADREQUEST | json, base64 or raw
          {'keys':['a:1'],'kind':'pro\\'duct'} | NOKIND     | lists product, teaser
          """)
  void aWrongRequestIsExplainedAndTheConnectionGoesOn(String body, String error, String words)
      throws Exception {
    Answer answer = client.post(body);
    assertThat(answer.status()).isEqualTo(400);
    assertThat(answer.json().get("error").asText()).isEqualTo(error);
    assertThat(answer.json().get("message").asText()).contains(words);
    assertThat(client.post("{'keys':['reviews:1']}").status()).isEqualTo(200);
  }

  @Test
  void aRequestPastALimitIsRefusedAndTheConnectionGoesOn() throws Exception {
    String keys = "'reviews:1',".repeat(1023) + "'reviews:1'";
    assertThat(client.post("{'keys':[" + keys + ",'reviews:1']}").status()).isEqualTo(413);
    assertThat(client.post(" ".repeat(3 << 20)).status()).isEqualTo(413);
    assertThat(client.post("{'keys':[" + keys + "]}").json().get("results")).hasSize(1024);
  }

  @Test
  void onlyAProgramsPostToThePagePathIsServed() throws Exception {
    assertThat(client.send(HttpMethod.GET, "/v1/page", "").status()).isEqualTo(405);
    assertThat(client.send(HttpMethod.POST, "/", "{}").status()).isEqualTo(404);
    assertThat(client.post("{'keys':['reviews:1']}", "origin", "http://a.test").status())
        .isEqualTo(403);
    assertThat(rig.reviews.fetches).hasValue(0);
  }

  @Test
  void theReplyToAHeadRequestHasNoBody() throws Exception {
    Answer answer = client.send(HttpMethod.HEAD, "/v1/page", "");

    assertThat(answer.status()).isEqualTo(405);
    assertThat(answer.body()).isEmpty();
    assertThat(client.post("{'keys':['reviews:1']}").status()).isEqualTo(200);
  }

  @Test
  void aClientThatLeavesInTheMiddleOfAStreamFailsItsPageOnce() throws Exception {
    rig.slow.hold();
    Answer answer = client.post("{'stream':true,'keys':['slow:json','reviews:json']}");
    await().until(() -> answer.linesSoFar().size() == 1);
    answer.channel.close().sync();
    rig.afterTimersOf(Duration.ofMillis(200), () -> 0);
    rig.slow.release();
    await().until(() -> rig.engine.measure().allPages().sum() == 1);
    assertThat(rig.engine.measure().allFailedPages()).isOne();
  }
}
