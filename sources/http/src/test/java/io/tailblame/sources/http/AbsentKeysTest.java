package io.tailblame.sources.http;

import static io.tailblame.sources.http.Service.reply;
import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Value;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Outcomes;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** When a key that a batch's reply lacks is "not found", and how many requests that takes. */
class AbsentKeysTest {
  private static final String ABSENT = "doubtful: " + Outcomes.NOT_FOUND;

  private final Set<String> existing = ConcurrentHashMap.newKeySet();
  private final List<String> asked = new CopyOnWriteArrayList<>();

  /** Gives JSON with single quotes, or else a status. */
  private volatile Function<List<String>, String> replies = ids -> "{" + rows(ids) + "}";

  @AutoClose private final Service service = new Service();

  private final String url =
      service.on(
          "/prices",
          exchange -> {
            String ids = exchange.getRequestURI().getQuery().substring("ids=".length());
            asked.add(ids);
            String text = replies.apply(List.of(ids.split(",", -1))).replace('\'', '"');
            boolean isJson = text.startsWith("{");
            reply(exchange, isJson ? 200 : Integer.parseInt(text), isJson ? text : "");
          });

  private final HttpBackend backend = HttpBackend.at(url + "?ids={key...}").items("rows");
  @AutoClose private final OpenSource source = backend.openSource();

  AbsentKeysTest() {
    existing.add("a");
  }

  private String rows(List<String> ids) {
    return ids.stream()
        .filter(existing::contains)
        .map(id -> "'" + id + "':1")
        .collect(joining(",", "'rows':{", "}"));
  }

  private List<String> fetch(String... keys) {
    return Outcomes.of(keys).renewable().from(source);
  }

  private static String[] numbered(int from, int to) {
    return IntStream.range(from, to).mapToObj(String::valueOf).toArray(String[]::new);
  }

  @ParameterizedTest
  @ValueSource(strings = {"404", "204", "{'took':3}", "{'code':404,'rows':[]}"})
  void anUnusualWayOfSayingThatThereAreNoItemsIsCheckedWithAKeyThatExists(String none) {
    replies = ids -> ids.contains("a") ? "{" + rows(ids) + "}" : none;

    assertThat(fetch("a", "b", "c")).containsExactly("1", ABSENT, ABSENT);
    assertThat(fetch("b", "c")).containsOnly(ABSENT);
    asked.clear();
    assertThat(fetch("d")).containsExactly(ABSENT);
    assertThat(asked).containsExactly("d", "a,d");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'code':1", "'status':'STATUS_OK'", "'status':'GUT'", "'code':0"})
  void anyWordForSuccessIsLearnedThoughEveryBatchLacksAKey(String status) {
    replies = ids -> "{" + status + "," + rows(ids) + "}";

    assertThat(fetch("a", "b")).containsExactly("1", ABSENT);
    assertThat(refetchAbsent("b")).containsExactly(ABSENT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'status':'SUCCESS', | ``
          'mood':'fine',      | 'mood':'sad',
          'rc':0,             | 'rc':77,
          ``                  | 'message':'no database',
          """)
  void anOutageInAnyWordsFailsItsKeys(String well, String down) {
    replies = ids -> "{" + well + rows(ids) + "}";
    fetch("a");
    replies = ids -> "{" + down + "'rows':[]}";

    assertThat(Stream.of("b", "c", "a", "d").map(key -> fetch(key).get(0)))
        .allMatch(outcome -> outcome.startsWith("failed: "));
  }

  @Test
  void anOutageThatLooksLikeAnEmptyTableIsNotRenewed() {
    fetch("a");
    existing.clear();

    assertThat(fetch("b")).containsExactly(ABSENT);
  }

  @Test
  void aKeyThatStaysAbsentTakesOneRequest() {
    fetch("a", "b");
    asked.clear();

    assertThat(refetchAbsent("b")).containsExactly(ABSENT);
    assertThat(asked).containsExactly("b");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'shards_down':0,  | 'shards_down':1,
          'shards_up':2,    | 'shards_up':1,
          'complete':true,  | 'complete':false,
          'health':'green', | 'health':'yellow',
          ``                | 'note':'shard 2 is down',
          """)
  void fullRepliesFromAHealthyShardDoNotMakeItsAlarmUsual(String well, String partly) {
    for (int fault = 0; fault < 2; fault++) {
      replies = ids -> "{" + well + rows(ids) + "}";
      fetch("a");
      assertThat(fetch("a", "b")).containsExactly("1", ABSENT);
      replies = ids -> "{" + partly + rows(ids) + "}";
      fetch("a");
      fetch("a");

      assertThat(fetch("b").get(0)).startsWith("failed: ");
      assertThat(fetch("a", "c").get(1)).startsWith("failed: ");
    }
  }

  @Test
  void aFlagThatADeployHasJustAddedIsAnAlarmOnceItIsFalse() {
    for (String flag : List.of("", "'complete':true,")) {
      replies = ids -> "{" + flag + rows(ids) + "}";
      fetch("a");
      assertThat(fetch("a", "b")).containsExactly("1", ABSENT);
    }
    replies = ids -> "{'complete':false," + rows(ids) + "}";
    fetch("a");

    assertThat(fetch("a", "c").get(1)).startsWith("failed: ");
  }

  @ParameterizedTest
  @CsvSource({
    "state,17,18",
    "status,v1.2,v1.3",
    "shards,50000,49999",
    "currency,'',EUR",
    "served_by,blue,green",
    "took,40,1",
    "cached,false,true"
  })
  void aHarmlessChangeAroundTheItemsFailsNoKey(String name, String before, String after) {
    for (String content : List.of(before, after)) {
      replies = ids -> "{'" + name + "':'" + content + "'," + rows(ids) + "}";
      fetch("a");

      assertThat(fetch("a", "b")).containsExactly("1", ABSENT);
    }
  }

  @Test
  @ExpectedToFail(
      value = "a shard that is lost with no sign looks just like keys that do not exist",
      withExceptions = AssertionError.class)
  void aShardThatIsLostInSilenceMakesNoKeyNotFound() {
    existing.add("b");
    fetch("a", "b");
    existing.remove("b");

    assertThat(fetch("a", "b").get(1)).startsWith("failed: ");
  }

  @Test
  void anOutageFailsAKeyThatWasAbsentBefore() {
    fetch("a");
    fetch("a", "b");
    replies = ids -> "{'message':'no database','rows':[]}";

    assertThat(refetchAbsent("b").get(0)).startsWith("failed: ");
  }

  /** Its lifetime is long, so that a busy machine still has time for a witness. */
  private List<String> refetchAbsent(String key) {
    return Outcomes.of(key)
        .renewable()
        .holding(key, Value.NOT_FOUND)
        .lasting(Duration.ofMinutes(5))
        .from(source);
  }

  @Test
  void aLookupAtASlowServiceWaitsForNoProofThatItCanDoWithout() {
    fetch("a");
    replies =
        ids -> {
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(600));
          return "{" + rows(ids) + "}";
        };

    assertThat(
            Outcomes.of("b")
                .renewable()
                .holding("b", Value.NOT_FOUND)
                .allowing(Duration.ofSeconds(1))
                .from(source))
        .containsExactly(ABSENT);
    assertThat(asked).containsExactly("a", "b");
  }

  @Test
  void aWitnessThatWasDeletedFailsNoKey() {
    replies = ids -> ids.stream().anyMatch(existing::contains) ? "{" + rows(ids) + "}" : "404";
    existing.add("gone");
    fetch("a", "gone");
    existing.remove("gone");

    assertThat(fetch("b")).containsExactly(ABSENT);
    assertThat(fetch("c")).containsExactly(ABSENT);
    assertThat(asked).containsExactly("a,gone", "b", "gone,b", "a,b", "c", "a,c");
  }

  @Test
  void aWitnessTakesNoRequestPastMaxKeys() {
    replies = ids -> ids.stream().anyMatch(existing::contains) ? "{" + rows(ids) + "}" : "404";
    existing.addAll(List.of(numbered(100, 150)));
    fetch(numbered(100, 150));
    existing.add("b");
    fetch("a", "b");

    assertThat(fetch(numbered(0, 50))).containsOnly(ABSENT);
    assertThat(asked).allMatch(ids -> ids.split(",", -1).length <= 50);
  }

  @Test
  void aSparseServiceIsShownToReadLongListsByKeysThatWereFoundApart() {
    existing.addAll(List.of(numbered(0, 20)));
    Stream.of(numbered(0, 20)).forEach(this::fetch);

    eventually()
        .untilAsserted(
            () -> {
              asked.clear();
              assertThat(fetch(numbered(100, 120))).containsOnly(ABSENT);
              assertThat(asked).hasSize(1);
            });
  }

  @Test
  void aServiceThatReordersKeysBeforeItCutsThemMakesNoKeyNotFound() {
    Random random = new Random(1);
    for (int round = 0; round < 12; round++) {
      int limit = 1 + random.nextInt(8);
      existing.clear();
      Stream.of(numbered(0, 20)).filter(id -> random.nextInt(5) == 0).forEach(existing::add);
      replies =
          ids ->
              "{"
                  + rows(ids.stream().sorted(Comparator.reverseOrder()).limit(limit).toList())
                  + "}";
      try (OpenSource cold = backend.openSource()) {
        for (int again = 0; again < 2; again++) {
          assertThat(Outcomes.of(numbered(0, 20)).renewable().from(cold))
              .isEqualTo(
                  Stream.of(numbered(0, 20))
                      .map(id -> existing.contains(id) ? "1" : ABSENT)
                      .toList());
        }
      }
    }
  }

  @Test
  void aKeyIsNotFetchedWhileItIsAWitness() {
    CompletableFuture<Boolean> arrived = new CompletableFuture<>();
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    existing.add("c");
    fetch("a");
    replies =
        ids -> {
          if (ids.equals(List.of("a", "b"))) {
            arrived.complete(true);
            released.join();
          }
          return ids.equals(List.of("b")) ? "404" : "{" + rows(ids) + "}";
        };
    Outcomes own = Outcomes.of("a");
    try {
      source.fetch(Outcomes.of("b").renewable());
      assertThat(arrived).succeedsWithin(10, TimeUnit.SECONDS);
      source.fetch(own);
      fetch("c");
      assertThat(asked).containsExactly("a", "b", "a,b", "c");
    } finally {
      released.complete(true);
    }
    assertThat(own.await()).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'code':200         | 'code':200         | 'code':503
          'failed_ids':[]    | 'failed_ids':['b'] | 'failed_ids':['b']
          'hasErrors':false  | 'hasErrors':true   | 'hasErrors':true
          'result':'success' | 'result':'error'   | 'result':'error'
          'status':'OK'      | 'status':'PARTIAL' | 'status':'FAILED'
          'state':'OK'       | 'state':'PARTIAL'  | 'state':'FAILED'
          """)
  void aWitnessOnAHealthyShardOverrulesNoError(String well, String partly, String down) {
    replies =
        ids ->
            "{"
                + (!ids.contains("b") ? well : ids.size() > 1 ? partly : down)
                + ","
                + rows(ids)
                + "}";
    fetch("a");

    assertThat(fetch("b").get(0)).startsWith("failed: ");
    assertThat(fetch("a", "b").get(1)).startsWith("failed: ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'region':'%s'", "'status':'ok','message':'Offers in %s'"})
  void aRegionWithNoKeyThatCouldBeAWitnessFailsNoLookup(String envelope) {
    String offers =
        service.on(
            "/offers",
            exchange -> {
              boolean hasAny = exchange.getRequestURI().getQuery().endsWith("us");
              String text =
                  envelope.replace("%s", hasAny ? "us" : "ca")
                      + ","
                      + rows(List.of(hasAny ? "a" : "b"));
              reply(exchange, 200, "{" + text.replace('\'', '"') + "}");
            });
    try (OpenSource regional =
        HttpBackend.at(offers + "?ids={sku...}&in={region}")
            .key("{sku}:{region}")
            .items("rows")
            .openSource()) {
      Outcomes.of("a:us").from(regional);

      assertThat(Outcomes.of("a:ca").from(regional).get(0)).isEqualTo(ABSENT);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"the-terror", "Fail Safe", "impartialité", "error-codes"})
  void aWordInAKeyThatTheReplyRepeatsIsNoError(String key) {
    replies =
        ids ->
            "{'status':'ok','links':{'self':'/prices?ids=%s'},%s}"
                .formatted(URLEncoder.encode(String.join(",", ids), UTF_8), rows(ids));
    existing.add(key);
    fetch("a");

    assertThat(fetch("b", key)).containsExactly(ABSENT, "1");
    assertThat(fetch(IntStream.range(0, 12).mapToObj(n -> key + n + key).toArray(String[]::new)))
        .allMatch(outcome -> outcome.matches(Outcomes.UNSETTLED_ABSENCE));
  }

  @ParameterizedTest
  @CsvSource({
    "the-terror,error",
    "the-terror,error at the-terror",
    "error,error",
    "r,error",
    "service-unavailable,Service unavailable",
    "service-unavailable,service-unavailable"
  })
  void aKeyHidesNoErrorOfTheServicesOwn(String key, String result) {
    replies = ids -> "{'result':'" + (ids.contains(key) ? result : "fine") + "'," + rows(ids) + "}";
    fetch("a");

    assertThat(fetch("a", key).get(1)).startsWith("failed: ");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          the-terror  | 'not_found':{'@':true}
          error-codes | 'not_found':{'@':true}
          b           | 'not_found':[{'sku':'@'}]
          17          | 'missingIds':[@],'missingCount':1
          failed-bank | 'missing':['@']
          missing     | 'meta':{'missing':['@']}
          """)
  void aListOfNothingButMissingKeysIsNoError(String key, String report) {
    assertThat(fetchReportedAs(key, report)).endsWith(ABSENT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          2            | 'missing_shard_ids':[2]
          2            | 'missing_nodes':[2]
          2            | 'missing':['shard-2']
          2            | 'missing_nodes':['node-2']
          17           | 'missing_node_ids':[2]
          host         | 'note':'no such host: shard 2'
          missing-link | 'skipped':{'@':true}
          11           | 'missing_node_ids':[@]
          11           | 'missing_nodes':[{'node':'db2','keys':['@']}]
          11           | 'missing':[{'id':'@','why':'connect ECONNREFUSED'}]
          11           | 'missing':[{'id':'@','why':'socket hang up'}]
          11           | 'missing':[{'id':'@','why':'Too many connections'}]
          11           | 'missing':[{'id':'@','why':'backend: deadline exceeded'}]
          b            | 'not_found':{'@':'no healthy replica'}
          11           | 'missing':{'@':'no instances found in service discovery'}
          11           | 'missing':{'@':'db2 is not in service'}
          11           | 'missing':{'@':'No instance for serviceId prices'}
          b            | 'not_found':{'@':'Table prices does not exist'}
          """)
  void aKeyMakesNoFailureLookLikeAnAbsence(String key, String report) {
    assertThat(fetchReportedAs(key, report)).startsWith("failed: ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'not_found':{'@':'no such sku'}",
        "'not_found':[{'sku':'@','reason':'not in the database'}]",
        "'missing':[{'id':@,'title':'Oak table'}]"
      })
  void aListOfMissingKeysThatSaysMoreFailsThemUntilSuccessIsDeclared(String report) {
    assertThat(fetchReportedAs("17", report)).startsWith("failed: ").endsWith("with success");

    try (OpenSource declared = backend.success("rows").openSource()) {
      assertThat(Outcomes.of("a", "17").from(declared)).containsExactly("1", ABSENT);
    }
  }

  private String fetchReportedAs(String key, String report) {
    replies =
        ids -> "{" + (ids.contains(key) ? report.replace("@", key) + "," : "") + rows(ids) + "}";
    fetch("a");
    return fetch("a", key).get(1);
  }

  @Test
  void aUsualReplyWithNoItemsSettlesAKeyInOneRequest() {
    fetch("a");

    assertThat(fetch("b")).containsExactly(ABSENT);
    assertThat(asked).containsExactly("a", "b");
  }

  @Test
  void aShardsFailureInUnknownWordsIsNoAbsence() {
    fetch("a");
    replies = ids -> "{" + (ids.contains("b") ? "'skipped':['b']," : "") + rows(ids) + "}";

    assertThat(fetch("a", "b").get(1)).startsWith("failed: ");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'status':'ok','skipped':[]  | 'status':'ok','skipped':['b']
          'status':'ok','note':'fine' | 'status':'ok','note':'Teil 2 antwortet nicht'
          'note':''                   | 'note':'dial tcp: lookup p2: no such host'
          'note':''                   | 'note':'invalid signature'
          'missing_shards':0          | 'missing_shards':1
          'status':'ok'               | 'status':'ok','note':'no healthy upstream'
          '_shards':{'successful':2}  | '_shards':{'successful':1}
          'note':''                   | 'note':'java.net.UnknownHostException: p2'
          'note':''                   | 'note':'b: table not found in database'
          'note':''                   | 'note':'priceservice not found'
          'missing':[]                | 'missing':['host-2']
          'missing':{}                | 'missing':{'shards':{'2':['b']}}
          'missing':{}                | 'missing':{'b':'no such host'}
          'missing':[]                | 'missing':[{'id':'b','why':'connection refused'}]
          'health':'green'            | 'health':'yellow'
          'shards':{'down':0}         | 'shards':{'down':1}
          'warnings':[]               | 'warnings':['shard 2 failed: host not found']
          """)
  void aMemberThatComesOnlyWithAnAbsentKeyFailsItInAnyWords(String well, String partly) {
    replies = ids -> "{" + (ids.contains("b") ? partly : well) + "," + rows(ids) + "}";

    assertThat(fetch("a", "b").get(1)).as("with no full reply yet").startsWith("failed: ");
    assertThat(fetch("b").get(0)).startsWith("failed: ");
    assertThat(fetch("a", "c").get(1)).endsWith(ABSENT);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'missing':[]              | 'missing':['b']
          'notFound':{}             | 'notFound':{'b':true}
          'requested':#,'served':#  | 'requested':#,'served':1
          'self':'/prices?ids=@'    | 'self':'/prices?ids=@'
          """)
  void aMemberThatAnAbsentKeyExplainsFailsNothing(String full, String lacking) {
    replies =
        ids ->
            "{%s,%s}"
                .formatted(ids.contains("b") ? lacking : full, rows(ids))
                .replace("#", String.valueOf(ids.size()))
                .replace("@", String.join("%2C", ids));
    fetch("a");
    fetch("a");

    assertThat(fetch("a", "b").get(1)).endsWith(ABSENT);
    assertThat(asked).containsExactly("a", "a", "a,b", "b");
    assertThat(fetch("b").get(0)).matches(Outcomes.UNSETTLED_ABSENCE);
  }

  @Test
  void aShardsFailureInUnknownWordsIsNoAbsenceThoughRepliesWithItemsReportIt() {
    fetch("a");
    replies = ids -> "{'skipping':true," + rows(ids) + "}";

    assertThat(fetch("a", "b").get(1)).startsWith("failed: ");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'errcode':0,'errmsg':'ok'              | 'errcode':7,'errmsg':'ok'
          'errorCode':'OK'                       | 'errorCode':'BUSY'
          'error':{'code':0,'message':''}        | 'error':{'code':0,'message':'busy'}
          """)
  void aMemberForErrorsMaySayThatThereIsNone(String well, String down) {
    replies = ids -> "{" + well + "," + rows(ids) + "}";
    assertThat(fetch("a", "b").get(1)).endsWith(ABSENT);

    replies = ids -> "{" + down + "," + rows(ids) + "}";
    assertThat(fetch("a", "b").get(1)).startsWith("failed: ");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'The Terror'", "{'payment':'failed'}"})
  void aWordInAListThatComesWithAnItemIsNoError(String data) {
    replies = ids -> "{'included':[" + (ids.contains("a") ? data : "") + "]," + rows(ids) + "}";

    assertThat(fetch("a", "b").get(1)).endsWith(ABSENT);
    assertThat(fetch("b").get(0)).matches(Outcomes.UNSETTLED_ABSENCE);
  }

  @Test
  void aShardsFailureThatOnlyLowersANumberIsNoAbsence() {
    replies = ids -> "{'parts':" + (ids.contains("b") ? 1 : 2) + "," + rows(ids) + "}";
    fetch("a");
    fetch("a");

    assertThat(fetch("a", "b").get(1)).startsWith("failed: ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'failed_shards':1",
        "'degraded':true",
        "'warning':'%s has failed'",
        "'shards':[{'status':'OK'},{'status':'FAILED'}]"
      })
  void aUsualWordForAnErrorIsNotLearnedThoughFullRepliesHaveIt(String report) {
    replies = ids -> "{" + report.replace("%s", "shard ".repeat(30)) + "," + rows(ids) + "}";
    fetch("a");

    assertThat(fetch("a", "b").get(1)).startsWith("failed: ");
  }

  @Test
  void noKeyIsAbsentBesideAMemberThatOnlyLaterFullRepliesHave() {
    fetch("a");
    replies = ids -> "{'skipping':true," + rows(ids) + "}";
    fetch("a");

    assertThat(fetch("b").get(0)).startsWith("failed: ");
  }

  @Test
  void aCursorOfAnUnknownNameFailsNoKeyBeyondItsPage() {
    existing.add("c");
    replies =
        ids -> {
          List<String> found = ids.stream().filter(existing::contains).toList();
          return "{" + (found.size() > 1 ? "'after':'x'," + rows(List.of("a")) : rows(ids)) + "}";
        };
    fetch("a");

    assertThat(fetch("a", "b", "c")).containsExactly("1", ABSENT, "1");
  }

  @Test
  void aKeyThatWasAbsentIsSettledWithoutWaitingForItsNeighbours() {
    fetch("a", "b");
    CompletableFuture<Boolean> released = new CompletableFuture<>();
    replies = ids -> !ids.contains("a") || released.join() ? "{" + rows(ids) + "}" : "500";
    asked.clear();
    Outcomes page = Outcomes.of("a", "b").holding("b", Value.NOT_FOUND);
    try {
      source.fetch(page);
      eventually().untilAsserted(() -> assertThat(asked).containsExactlyInAnyOrder("a", "b"));
    } finally {
      released.complete(true);
    }

    assertThat(page.await()).containsExactly("1", ABSENT);
    assertThat(asked).hasSize(2);
    existing.add("b");
    assertThat(fetch("a", "b")).containsOnly("1");
    assertThat(fetch("a", "b")).containsOnly("1");
    assertThat(asked).endsWith("a,b");
  }

  @Test
  @ExpectedToFail(
      value = "with no witness, a new message may be an outage's",
      withExceptions = AssertionError.class)
  void aMessageThatThereAreNoItemsFailsNoKeyThoughNoneIsKnownToExist() {
    fetch("a");
    replies = ids -> "{'message':'No offers','rows':[]}";

    assertThat(fetch("a").get(0)).matches(Outcomes.UNSETTLED_ABSENCE);
  }

  @Test
  @ExpectedToFail(
      value = "only a second request shows that the first reply was not cut short",
      withExceptions = AssertionError.class)
  void anAbsentKeyIsServedThoughOneRequestTakesOverHalfItsTime() {
    replies =
        ids -> {
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(900));
          return "{" + rows(ids) + "}";
        };

    assertThat(Outcomes.of("a", "b").lasting(Duration.ofMillis(1100)).from(source).get(1))
        .endsWith(ABSENT);
  }
}
