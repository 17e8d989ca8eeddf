package io.tailblame.lab.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.lab.check.Checker;
import io.tailblame.lab.check.Violation;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.ScenarioReader;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.lab.score.Summary;
import io.tailblame.time.Clock;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every page here is two lookups of {@code a:1}, and the server gives one fixed reply. */
class PageLoadTest {
  private static final String GOOD = "$7\r\na:1:v0:\r\n";
  private static final String NIL = "$-1\r\n";
  private static final String FIRST_LEFT_OUT = "$11\r\n{\"1\":\"a:1\"}\r\n";
  private static final String SCENARIO =
      """
          {name: test, seed: 1, servers: SERVERS, cache: 8MB, goal: 150ms, deadline: 500ms, window: 1s,
           warmup: 0s, duration: 100ms, pages_per_second: [[0s, 100]], products: {count: 1, zipf: 0},
           backends: [{name: a, lookups: 2, keys: 1, zipf: 0, value: 1B, workers: 1, service: 1ms}]}
          """;

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Checker checker = new Checker(List.of("a"), 0);
  private final List<InetSocketAddress> servers = new ArrayList<>();
  private double lateShare;
  private String moreFields = "";
  private long replyAfterMillis;

  private Scenario scenarioOf(int servers) {
    return ScenarioReader.read(
        "test", SCENARIO.replace("SERVERS", servers + moreFields).getBytes(UTF_8));
  }

  @AfterEach
  void stop() {
    threads.shutdownNow();
  }

  @Test
  void checksEveryValueOfAReplyThatComesByteByByte() throws Exception {
    Summary summary = run("*2\r\n" + GOOD + GOOD, 0);
    assertThat(summary.failedPages()).isZero();
    assertThat(summary.verdict().checkedReads())
        .isPositive()
        .isEqualTo(Math.round(summary.lookupsPerSecond() / 10));
    assertThat(summary.verdict().violations()).containsEntry(Violation.WRONG_VALUE, 0L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"*2\r\n-ERR no\r\n" + GOOD, "-ERR no\r\n", ""})
  void anErrorOrABrokenConnectionFailsThePageAndBreaksNoPromise(String reply) throws Exception {
    Summary summary = run(reply, 0);
    assertThat(summary.failedPages()).isEqualTo(1);
    assertThat(summary.verdict().violations()).containsEntry(Violation.WRONG_VALUE, 0L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"*2\r\n$-1\r\n" + GOOD, "*2\r\n$7\r\na:2:v0:\r\n" + GOOD, "*1\r\n" + GOOD})
  void nilAnotherKeyOrAShortReplyIsAWrongValue(String reply) throws Exception {
    assertThat(run(reply, 0).verdict().violations().get(Violation.WRONG_VALUE)).isPositive();
  }

  @Test
  void aPageThatLacksAnOptionalPartIsThinAndNotFailed() throws Exception {
    moreFields = ", pages: [{name: product, share: 1, optional: {a: 10ms}}]";
    assertThat(run("*3\r\n" + NIL + GOOD + GOOD, 0).kinds().get(0).thinPages()).isZero();
    servers.clear();

    Summary summary = run("*3\r\n" + FIRST_LEFT_OUT + NIL + GOOD, 0);

    assertThat(summary.kinds().get(0).thinPages()).isOne();
    assertThat(summary.failedPages()).isZero();
    assertThat(summary.verdict().violations()).containsEntry(Violation.WRONG_VALUE, 0L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        NIL + NIL + GOOD,
        FIRST_LEFT_OUT + NIL + NIL,
        FIRST_LEFT_OUT + GOOD + GOOD,
        GOOD + GOOD + GOOD
      })
  void aReportThatDoesNotMatchTheNilsIsAWrongValue(String places) throws Exception {
    moreFields = ", pages: [{name: product, share: 1, optional: {a: 10ms}}]";
    assertThat(run("*3\r\n" + places, 0).verdict().violations().get(Violation.WRONG_VALUE))
        .isPositive();
  }

  @Test
  void anErrorInTheKindsPlaceFailsThePage() throws Exception {
    moreFields = ", pages: [{name: product, share: 1}]";
    Summary summary = run("*3\r\n-BUSY no\r\n" + GOOD + GOOD, 0);
    assertThat(summary.failedPages()).isOne();
    assertThat(summary.verdict().violations()).containsEntry(Violation.WRONG_VALUE, 0L);
  }

  @Test
  void leavingOutANeededKeyIsAWrongValue() throws Exception {
    moreFields = ", pages: [{name: product, share: 1}]";
    Summary summary = run("*3\r\n" + FIRST_LEFT_OUT + NIL + GOOD, 0);
    assertThat(summary.verdict().violations().get(Violation.WRONG_VALUE)).isPositive();
  }

  @Test
  void aPageIsJudgedByItsKindsDeadline() throws Exception {
    moreFields = ", pages: [{name: teaser, share: 1, deadline: 20ms}]";
    replyAfterMillis = 100;
    Summary summary = run("*3\r\n" + NIL + GOOD + GOOD, 0);
    assertThat(summary.verdict().violations().get(Violation.PAST_DEADLINE)).isPositive();
  }

  @Test
  void aPageThatKeepsFailingIsRetriedAsOftenAsAllowedAndScoredOnce() throws Exception {
    long once = run("*2\r\n" + GOOD + GOOD, 0).windows().get(0).pages();
    servers.clear();
    moreFields = ", retries: {times: 2, pause: 10ms}";

    Summary summary = run("-ERR no\r\n", 0);

    assertThat(summary.failedPages()).isOne();
    assertThat(summary.kinds().get(0).retriesPerPage()).isEqualTo(2);
    assertThat(summary.windows().get(0).pages()).isEqualTo(once);
  }

  @Test
  void aReplyThatComesAfterTheClientsTimeoutIsCheckedButFailsThePage() throws Exception {
    moreFields = ", retries: {times: 1, timeout: 1ms}";
    replyAfterMillis = 200;

    Summary summary = run("*2\r\n" + GOOD + GOOD, 0);

    assertThat(summary.failedPages()).isOne();
    assertThat(summary.verdict().checkedReads()).isEqualTo(4 * summary.windows().get(0).pages());
  }

  @Test
  void aReplacedVersionIsStale() throws Exception {
    checker.acknowledged(0, 1, 1, Clock.SYSTEM.nanos() - Checker.FRESHNESS_NANOS);
    assertThat(run("*2\r\n" + GOOD + GOOD, 0).verdict().violations().get(Violation.STALE))
        .isPositive();
  }

  @Test
  void fallingBehindCountsAgainstLatencyAndIsReported() throws Exception {
    Summary summary = run("*2\r\n" + GOOD + GOOD, 1_000_000_000);
    assertThat(summary.slowPages()).isEqualTo(1);
    assertThat(lateShare).isEqualTo(1);
  }

  @Test
  void aPageFindsTheOneServerThatListensAmongManyThatRefuse() throws Exception {
    try (Socket notListening = new Socket()) {
      notListening.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      servers.addAll(
          Collections.nCopies(14, (InetSocketAddress) notListening.getLocalSocketAddress()));

      assertThat(run("*2\r\n" + GOOD + GOOD, 0).failedPages()).isZero();
    }
  }

  private Sidecars serversAnd(ServerSocket last, Scenario scenario) {
    servers.add((InetSocketAddress) last.getLocalSocketAddress());
    return Loads.to(scenario, servers);
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private Summary run(String reply, long behindNanos) throws Exception {
    Scenario scenario = scenarioOf(servers.size() + 1);
    Run run =
        new Run(scenario, new Timeline(scenario), checker, Clock.SYSTEM.nanos() - behindNanos);
    try (ServerSocket server = new ServerSocket(0, 100, InetAddress.getLoopbackAddress());
        PageLoad load = new PageLoad(run, serversAnd(server, scenario), 1)) {
      threads.submit(
          () -> {
            while (true) {
              Socket client = server.accept();
              threads.submit(() -> answer(client, reply));
            }
          });
      lateShare = load.call().scoredShare();
    }
    return run.scores().summary(checker.verdict());
  }

  private Void answer(Socket client, String reply) throws IOException, InterruptedException {
    try (client) {
      client.setTcpNoDelay(true);
      BufferedReader in = new BufferedReader(new InputStreamReader(client.getInputStream(), UTF_8));
      assertThat(in.readLine()).isEqualTo("TB.ERRORS IN-PLACE");
      client.getOutputStream().write("+OK\r\n".getBytes(UTF_8));
      int linesOfARequest = moreFields.contains("pages") ? 9 : 7;
      for (int lines = 1; in.readLine() != null && !reply.isEmpty(); lines++) {
        if (lines % linesOfARequest == 0) {
          Thread.sleep(replyAfterMillis);
          for (byte next : reply.getBytes(UTF_8)) {
            client.getOutputStream().write(next);
          }
        }
      }
    }
    return null;
  }
}
