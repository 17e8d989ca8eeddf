package io.tailblame.sources.http;

import static io.tailblame.sources.http.Service.reply;
import static io.tailblame.sources.testkit.Outcomes.NOT_FOUND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Outcomes;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replies with status 200 that report a failure or an absence, and other shapes of reply. */
class ReplyRulesTest {
  private static final String FAILED = "failed: the service reports a failure for this key";
  private static final String ABSENT = "doubtful: " + NOT_FOUND;
  private static final String NO_ITEM =
      "failed: the reply reports an error, and has no item for this key";

  @AutoClose private final Service service = new Service();

  private volatile int status = 200;
  private volatile String type = "application/json";

  /** JSON with single quotes. */
  private volatile String body = "";

  private final String url =
      service.on(
          "/prices",
          exchange -> {
            exchange.getResponseHeaders().set("Content-Type", type);
            reply(exchange, status, body.replace('\'', '"'));
          });

  private final HttpBackend single = HttpBackend.at(url + "/{key}");
  private final HttpBackend batch = HttpBackend.at(url + "?ids={key...}");

  private List<String> fetch(HttpBackend backend, String reply, String... keys) {
    body = reply;
    try (OpenSource source = backend.openSource()) {
      return Outcomes.of(keys).from(source).stream().map(it -> it.replace('"', '\'')).toList();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'id':1,'error':{'type':'no_shard'}}",
        "{'id':1,'status':429,'body':{}}",
        "{'data':{'cents':null},'errors':[{'message':'timeout'}],'id':1}",
        "{'id':1,'success':false}",
        "{'id':1,'status':'ERROR'}",
        "{'id':1,'status':{'code':14}}"
      })
  void aCommonMarkOfFailureMakesAValueDoubtfulAloneOrInABatch(String item) {
    assertThat(fetch(single, item, "1")).containsExactly("doubtful: " + item);
    assertThat(fetch(batch.keyField("id"), "[" + item + "]", "1"))
        .containsExactly("doubtful: " + item);
    assertThat(fetch(single.failed("never"), item, "1")).containsExactly(item);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'error':null,'errors':[],'status':200,'success':true}",
        "{'error':{'code':0,'message':''}}",
        "{'status':'failed','last':{'error':'declined'}}",
        "[{'error':1}]",
        "{not JSON",
        "error"
      })
  void anOrdinaryValueIsNotDoubtful(String value) {
    assertThat(fetch(single, value, "1")).containsExactly(value);
  }

  @Test
  void aWebPageFromAServiceOfJsonIsDoubtful() {
    try (OpenSource source = single.openSource()) {
      type = "text/html; charset=utf-8";
      body = "<p>";
      assertThat(Outcomes.of("1").from(source)).containsExactly("<p>");
      type = "application/hal+json";
      Outcomes.of("1").from(source);
      type = "text/html";

      assertThat(Outcomes.of("1").from(source)).containsExactly("doubtful: <p>");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          rc = 0                       | {'rc':0}              | {'rc':7}
          rc = 0, 400-499              | {'rc':404.0}          | {'rc':0.5}
          no price                     | {'price':0.0}         | {'price':0.01}
          rc=0                         | {'rc':'0'}            | {}
          meta.state == OK, 'no match' | {'meta':{'state':'No match'}} | {'meta':{'state':'no'}}
          /a.b != 500-599              | {'a.b':404}           | {'a.b':503}
          no faults                    | {'faults':[]}         | {'faults':[{'why':'x'}]}
          data                         | {'data':{'n':1}}      | {'data':null}
          fault = null or final        | {'fault':1,'final':1} | {'fault':0}
          parts.1.up                   | {'parts':[0,{'up':true}]} | {'parts':[{'up':true}]}
          """)
  void aReplyFailsUnlessItMeetsTheDeclaredConditionForSuccess(
      String success, String good, String bad) {
    single.success(success);

    assertThat(fetch(single, good, "1")).containsExactly(good);
    assertThat(fetch(single, bad, "1")).containsExactly(FAILED);
    assertThat(fetch(single, "<html>", "1").get(0)).startsWith("failed: the reply is not JSON");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a =", "a >= 400", "a = 1 and b", "a or", "a = 1,", "$.a", "!a"})
  void aConditionThatCannotBeReadIsRefusedWithAnExample(String condition) {
    assertThatThrownBy(() -> single.failed(condition)).hasMessageContaining(" as in ");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          rc = 500\u2013599        | EN DASH
          state = \u2018BUSY\u2019 | LEFT SINGLE QUOTATION MARK
          rc\u00a0= 5              | NO-BREAK SPACE
          err\u200bor              | ZERO WIDTH SPACE
          errors.*.code             | ASTERISK
          (error)                   | LEFT PARENTHESIS
          rc = 5xx                  | as in 500-599
          rc = 500..599             | as in 500-599
          rc = 599-500              | as in 500-599
          rc = -32099--32000        | negative
          true                      | write a condition
          """)
  void aConditionThatCouldNeverMatchIsRefusedWithItsCause(String condition, String cause) {
    assertThatThrownBy(() -> single.failed(condition)).hasMessageContaining(cause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"data = NULL", "ALWAYS", "NO data", "x OR état = 'occupé \u2013 (1)'"})
  void aConditionsOwnWordsMayHaveAnyCaseAndItsQuotedTextAnySign(String condition) {
    assertThat(fetch(single.failed(condition), "{'état':'occupé \u2013 (1)'}", "1"))
        .containsExactly(FAILED);
  }

  @Test
  void eachItemOfABatchIsJudgedByItself() {
    batch.items("docs").keyField("_id").failed("fault").absent("found = false");
    String reply =
        "{'docs':[{'_id':1,'error':'data'},{'_id':2,'found':false},{'_id':3,'fault':1}]}";

    assertThat(fetch(batch, reply, "1", "2", "3"))
        .containsExactly("doubtful: {'_id':1,'error':'data'}", ABSENT, FAILED);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          standard | graphql   | data.product = null | {'data':{'product':null}} | {'data':{'product':null},'errors':[1]}
          standard | graphql   | data.product = null | {'data':{'product':null}} | {'message':'Bad gateway'}
          standard | json-rpc  | result = null       | {'id':1,'result':null}    | {'id':1,'error':{'code':-32603}}
          standard | json-rpc  | result = null       | {'id':1,'result':null}    | {'message':'Bad gateway'}
          standard | json-rpc  | error.code = 4      | {'id':1,'error':{'code':4}} | {'id':1,'error':{'code':5}}
          success  | up        | data = null         | {'up':true,'data':null}   | {'up':false,'data':null}
          success  | rc = 0    | rc = 2              | {'rc':2}                  | {'rc':3}
          failed   | fault     | found = false       | {'found':false}           | {'found':false,'fault':1}
          failed   | fault     | gone                | {'gone':true}             | {'gone':true,'fault':1}
          failed   | fault     | found = false       | {'found':false}           | {'found':false,'error':'busy'}
          failed   | is != OK  | is = GONE           | {'is':'GONE','error':'x'} | {'is':'BUSY'}
          """)
  void aMarkOfFailureWinsUnlessTheMarkOfAbsenceNamesThatVeryFailure(
      String field, String condition, String absent, String none, String failure) {
    var unused =
        switch (field) {
          case "standard" -> single.standard(condition);
          case "success" -> single.success(condition);
          default -> single.failed(condition);
        };
    single.absent(absent);

    assertThat(fetch(single, none, "1")).containsExactly(ABSENT);
    assertThat(fetch(single, failure, "1")).containsExactly(FAILED);
  }

  @Test
  void anAbsentItemFailsInAReplyThatReportsAnError() {
    batch.items("rows").absent("found = false");

    assertThat(fetch(batch, "{'rows':{'1':{'found':false},'2':5},'timed_out':true}", "1", "2"))
        .containsExactly(FAILED, "doubtful: 5");
  }

  @Test
  void declaringOneMarkLeavesTheCommonMarksOn() {
    String reply = "{'id':1,'rc':0,'status':503}";

    assertThat(fetch(single.failed("fault"), reply, "1")).containsExactly("doubtful: " + reply);
    assertThat(fetch(single.success("rc = 0"), reply, "1")).containsExactly("doubtful: " + reply);
    batch.items("rows").standard("json-rpc");
    assertThat(fetch(batch, "{'rows':{},'status':503}", "1").get(0)).startsWith("failed: ");
  }

  @Test
  void aMemberThatSuccessTestsIsNoCommonMark() {
    String error = "'error':{'code':0,'message':'success'}";

    assertThat(fetch(single.success("error.code = 0"), "{" + error + "}", "1"))
        .containsExactly("{" + error + "}");
    batch.items("rows").success("error.code = 0");
    assertThat(fetch(batch, "{" + error + ",'rows':{'1':5}}", "1")).containsExactly("5");
  }

  @Test
  void aFailedItemWithNoKeyFailsOnlyTheKeysWithNoItem() {
    assertThat(fetch(batch.keyField("id"), "[{'id':1},{'error':'busy'}]", "1", "2"))
        .containsExactly("{'id':1}", NO_ITEM);
  }

  @Test
  void aDeclaredMarkOfAbsenceTellsTheServicesOwn404FromAnother() {
    single.failed("error").absent("code = NO_SUCH_PRODUCT");
    status = 404;

    assertThat(fetch(single, "{'code':'NO_SUCH_PRODUCT','error':'Not Found'}", "1"))
        .containsExactly(ABSENT);
    assertThat(fetch(single, "{'code':'NO_ROUTE'}", "1").get(0)).startsWith("failed: ");
    assertThat(fetch(single, "<html>Tomcat", "1").get(0)).startsWith("failed: ");
  }

  @Test
  void aKeyThatIsDeclaredToBeOmittedOnlyIfAbsentTakesOneRequest() {
    batch.items("rows").absent("omitted");

    assertThat(fetch(batch, "{'rows':{'1':5},'gone':[2]}", "1", "2")).containsExactly("5", ABSENT);
    assertThat(service.requests).hasSize(1);
    assertThat(fetch(batch, "{'rows':{},'errors':[1]}", "2").get(0)).startsWith("failed: ");
  }

  @Test
  void aDeclaredSuccessExcusesEveryOtherMember() {
    batch.items("rows").success("rc = 0");

    assertThat(fetch(batch, "{'rc':0,'rows':{},'errors':['2 is gone']}", "2"))
        .containsExactly(ABSENT);
    assertThat(fetch(batch, "{'rc':1,'rows':{'1':5}}", "1"))
        .containsExactly("failed: the reply reports an error");
  }

  @Test
  void successMayNameAMemberOnTheWayToTheItems() {
    batch.items("data.rows").success("data");

    String partial = "{'data':{'rows':{'1':5}},'errors':[{'path':['rows','1']}]}";
    assertThat(fetch(batch, partial, "1")).containsExactly(FAILED);
    String warned = "{'data':{'rows':{'1':5}},'errors':['deprecated']}";
    assertThat(fetch(batch, warned, "1")).containsExactly("doubtful: 5");
    assertThat(fetch(batch.failed("never"), warned, "1")).containsExactly("5");
    assertThat(fetch(batch, "{'data':null}", "1"))
        .containsExactly("failed: the reply reports an error");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aGraphqlErrorFailsTheItemThatItsPathLeadsInto(boolean declared) {
    batch.items("data.products").keyField("id");
    String reply =
        "{'errors':[{'path':['products',1,'cents']},{'path':['products',2]}],"
            + "'data':{'products':[{'id':1,'cents':5},{'id':2,'cents':null},null]}}";

    assertThat(fetch(declared ? batch.standard("graphql") : batch, reply, "1", "2", "3"))
        .containsExactly("{'id':1,'cents':5}", FAILED, NO_ITEM);
  }

  @Test
  void aGraphqlErrorWithNoPathLeavesNoItemTrusted() {
    batch.items("data.products").keyField("id");
    String reply = "{'errors':[{'message':'x'}],'data':{'products':[{'id':1}]}}";

    assertThat(fetch(batch, reply, "1")).containsExactly("doubtful: {'id':1}");
    assertThat(fetch(batch.standard("graphql"), reply, "1").get(0)).startsWith("failed: ");
    assertThat(fetch(single.standard("graphql"), reply, "1")).containsExactly(FAILED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"'@'", "7"})
  void aGraphqlErrorWhosePathLeadsToNoItemLeavesNoItemTrusted(String place) {
    batch.items("data.products").keyField("id");
    String reply =
        "{'errors':[{'path':['products'," + place + "]}],'data':{'products':[{'id':1}]}}";

    assertThat(fetch(batch, reply, "1")).containsExactly("doubtful: {'id':1}");
    assertThat(fetch(batch.standard("graphql"), reply, "1").get(0)).startsWith("failed: ");
  }

  @Test
  void eachResponseToBatchedGraphqlQueriesIsJudgedAsAReply() {
    String reply = "[{'data':{'n':1}},{'data':{'n':null},'errors':[{'message':'x'}]},{'busy':1}]";

    assertThat(fetch(batch.inOrder().standard("graphql"), reply, "1", "2", "3"))
        .containsExactly("{'data':{'n':1}}", FAILED, FAILED);
  }

  @Test
  void aDeclaredConditionAddsToTheStandards() {
    single.standard("graphql").success("no error_code");
    assertThat(fetch(single, "{'data':{},'errors':[1]}", "1")).containsExactly(FAILED);
    assertThat(fetch(single, "{'data':{},'error_code':1}", "1")).containsExactly(FAILED);

    batch.keyField("id").standard("google-rpc").failed("partial").absent("deleted");
    String reply =
        "[{'id':1,'status':{'code':14}},{'id':2,'partial':1},"
            + "{'id':3,'status':{'code':5}},{'id':4,'deleted':true}]";
    assertThat(fetch(batch, reply, "1", "2", "3", "4"))
        .containsExactly(FAILED, FAILED, ABSENT, ABSENT);
  }

  @Test
  void aKeyWithNoItemFailsWhereEveryKeyIsOwedOne() {
    batch.keyField("id").standard("json-rpc");
    assertThat(fetch(batch, "[]", "1").get(0)).contains("has no item for this key");

    HttpBackend marking = HttpBackend.at(url + "?ids={key...}").keyField("id").absent("gone");
    assertThat(fetch(marking, "[]", "1").get(0)).contains("or omitted");
    assertThat(fetch(marking.absent("gone or omitted"), "[{'id':2,'gone':1}]", "1", "2"))
        .containsExactly(ABSENT, ABSENT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'error':'lost'}", "Code: 241. Memory limit exceeded", "{'n':"})
  void aFailureAfterAReplysFirstLineCounts(String last) {
    String reply = "{'n':1}\n{'n':2}\n" + last;

    assertThat(fetch(single, reply, "1")).containsExactly("doubtful: " + reply);
    assertThat(fetch(single.failed("error"), reply, "1").get(0)).startsWith("failed: ");
  }

  @Test
  void aFurtherLineIsJudgedOnlyByTheMembersThatItHas() {
    single.success("state = ok").absent("count = null");
    String good = "{'state':'ok','count':1}\n{'n':1}\n";

    assertThat(fetch(single, good, "1")).containsExactly(good);
    assertThat(fetch(single, good + "{'state':'cut'}", "1")).containsExactly(FAILED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{'rc':7}", "{'rc':7}\n{'rc':0}", "{'has_more':true}", "'lost'"})
  void aLineWithNoKeyCanSayThatAKeysListIsNotWhole(String last) {
    batch.keyField("sku").manyPerKey().success("no rc");

    assertThat(fetch(batch, "{'sku':1}\n{'rc':0}", "1")).containsExactly("[{'sku':1}]");
    assertThat(fetch(batch, "{'sku':1}\n" + last, "1").get(0)).startsWith("failed: ");
  }

  @Test
  void aCursorSaysThatAListGoesOnUnlessItsPageIsTheLast() {
    batch.items("rows").keyField("sku").manyPerKey();
    String page = "{'rows':[{'sku':1}],'next_cursor':'c2'%s}";

    assertThat(fetch(batch, page.formatted(""), "1").get(0)).contains("more than one page");
    assertThat(fetch(batch, page.formatted(",'has_more':false"), "1"))
        .containsExactly("[{'sku':1}]");
  }

  @Test
  void anUnusualLineLeavesAKeysListDoubtful() {
    try (OpenSource source = batch.keyField("sku").manyPerKey().openSource()) {
      body = "{'sku':1}\n{'done':true}";
      assertThat(Outcomes.of("1").from(source).get(0)).startsWith("[");
      body = "{'sku':1}\n{'exception':'out of memory'}";

      assertThat(Outcomes.of("1").from(source).get(0)).startsWith("doubtful: [");
    }
  }

  @Test
  void aJsonRpcErrorFailsItsOwnCallOrTheWholeBatch() {
    batch.keyField("id").standard("json-rpc").absent("error.code = -32004");
    String reply =
        "[{'id':2,'error':{'code':-32603}},{'id':1,'result':5},{'id':3,'error':{'code':-32004}}]";

    assertThat(fetch(batch, reply, "1", "2", "3"))
        .containsExactly("{'id':1,'result':5}", FAILED, ABSENT);
    assertThat(fetch(batch, "{'id':null,'error':{'code':-32600}}", "1"))
        .containsExactly("failed: the reply reports an error");
  }

  @ParameterizedTest
  @ValueSource(ints = {201, 207})
  void otherStatusesOfSuccessBringValues(int success) {
    status = success;

    assertThat(fetch(single, "5", "1")).containsExactly("5");
    assertThat(fetch(batch, "{'1':5}", "1")).containsExactly("5");
  }

  @Test
  void itemsInTheKeysOrderMustBeExactlyAsManyAsTheKeys() {
    batch.inOrder();

    assertThat(fetch(batch, "[950, null, {'cents':1}]", "a", "b", "c"))
        .containsExactly("950", ABSENT, "{'cents':1}");
    assertThat(fetch(batch, "[950, 1]", "a", "b", "c"))
        .allMatch(it -> it.contains("exactly one item"));
    assertThat(fetch(batch, "{'a':1}", "a").get(0)).contains("must be an array");
  }

  @Test
  void aKeysSeveralItemsMakeOneArrayUnlessSomeMayBeMissing() {
    batch.items("rows").keyField("sku").manyPerKey();

    assertThat(fetch(batch, "{'rows':[{'sku':1,'n':1},{'sku':2},{'sku':1,'n':2}]}", "1", "2"))
        .containsExactly("[{'sku':1,'n':1},{'sku':1,'n':2}]", "[{'sku':2}]");
    assertThat(fetch(batch, "{'rows':[{'sku':1}],'next':'p2'}", "1", "2"))
        .allMatch(it -> it.contains("more than one page"));
    assertThat(fetch(batch, "{'rows':[{'sku':1},{'error':'lost'}]}", "1"))
        .containsExactly("failed: the reply reports an error");
  }

  @Test
  void itemsMayComeWithNoListAroundThem() {
    batch.keyField("id");

    assertThat(fetch(batch, "{'id':1}", "1")).containsExactly("{'id':1}");
    assertThat(fetch(batch, "{'id':2}\r\n{'id':1}\n", "1", "2"))
        .containsExactly("{'id':1}", "{'id':2}");
    assertThat(fetch(batch, "{'id':1}\n{'error':'lost'}\n", "1", "2"))
        .containsExactly("doubtful: {'id':1}", NO_ITEM);
    assertThat(fetch(batch.items("result"), "{'result':{'id':1}}\n{'result':{'id':2}}", "1", "2"))
        .containsExactly("{'id':1}", "{'id':2}");
  }
}
