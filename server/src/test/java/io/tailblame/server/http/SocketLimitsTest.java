package io.tailblame.server.http;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tailblame.cluster.link.Security;
import io.tailblame.engine.BackendSettings;
import io.tailblame.server.RawClient;
import io.tailblame.server.Shelf;
import io.tailblame.server.http.PageClient.Answer;
import io.tailblame.server.http.PageClient.Version;
import io.tailblame.server.sidecar.Limits;
import io.tailblame.server.sidecar.Rig;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The limits on memory count a socket with all its streams, and with its decoder. */
class SocketLimitsTest {
  private static final Duration LONG = Duration.ofMinutes(1);
  private static final String VALUE = "1".repeat(300_000);
  private static final String PAGE = "{'keys':['item:1'],'values':'raw'}";

  /** Its values stay fresh for an hour, so no stream is reset however slowly it is read. */
  private static Rig rig(long heldBytes) throws IOException {
    Rig rig = new Rig(Security.NONE, new Limits(10, 64 << 20, heldBytes, Rig.LIMITS.patience()));
    Shelf items = new Shelf();
    items.put("1", VALUE);
    rig.engine.addBackend(
        BackendSettings.of("item", items).withMaxStalenessNanos(HOURS.toNanos(1)));
    rig.time.advance(Duration.ofSeconds(1));
    rig.connect().call("GET", "item:1");
    return rig;
  }

  @Test
  void aBurstOfStreamsThatIsReadInTurnHoldsLittleAndLosesNothing() throws Exception {
    try (Rig rig = rig(12 << 20);
        PageClient job = new PageClient(Version.HTTP_2, rig.port())) {
      List<Answer> answers = askWithoutReading(job, 200);
      await().until(() -> rig.server.clients().heldBytes() >= 8 << 20);
      assertThat(rig.connect().call("GET", "item:1")).isEqualTo(VALUE);
      assertThat(rig.server.clients().heldBytes()).isLessThan(10 << 20);

      for (Answer answer : answers) {
        answer.channel.config().setAutoRead(true);
        assertThat(answer.body().contains(VALUE)).isTrue();
      }
      assertThat(rig.server.clients().dropped()).isZero();
    }
  }

  @Test
  @ExpectedToFail(
      value = "each socket may hold two thirds of the limit, whatever the others hold",
      withExceptions = AssertionError.class)
  void twoSuchBurstsTogetherCloseNeitherSocket() throws Exception {
    try (Rig rig = rig(12 << 20);
        PageClient one = new PageClient(Version.HTTP_2, rig.port());
        PageClient other = new PageClient(Version.HTTP_2, rig.port())) {
      List<Answer> answers = new ArrayList<>(askWithoutReading(one, 200));
      await().atMost(LONG).until(() -> rig.server.clients().heldBytes() >= 8 << 20);
      answers.addAll(askWithoutReading(other, 20));
      try {
        await().atMost(LONG).until(() -> rig.server.clients().dropped() > 0);
      } catch (ConditionTimeoutException neitherWasClosed) {
        // That is the right outcome.
      }
      // What a stream has not read would never be freed.
      answers.forEach(answer -> answer.channel.config().setAutoRead(true));

      assertThat(rig.server.clients().dropped()).isZero();
    }
  }

  private static List<Answer> askWithoutReading(PageClient job, int pages) {
    job.stalls = true;
    job.widenWindow();
    return Stream.generate(() -> job.post(PAGE)).limit(pages).toList();
  }

  @Test
  void aClientMayReadNoBodyUntilEveryPageHasBegun() throws Exception {
    try (Rig rig = rig(192 << 20);
        PageClient job = new PageClient(Version.HTTP_2, rig.port())) {
      List<Answer> answers = askWithoutReading(job, 100);

      await().until(() -> rig.server.clients().heldBytes() > 100L * VALUE.length());

      for (Answer answer : answers) {
        answer.channel.config().setAutoRead(true);
        assertThat(answer.body().contains(VALUE)).isTrue();
      }
    }
  }

  @Test
  void aSocketOfManySmallStreamsIsClosedBeforeAnAppWithOneLargerPage() throws Exception {
    try (Rig rig = rig(3 << 20)) {
      rig.slow.hold();
      RawClient app = rig.connect();
      app.send("MGET slow:1 item:1\r\n");
      rig.awaitSlowFetches(1);

      RawClient hog = rig.connect();
      hog.send(StrangersTest.unfinishedStreams(1000));
      await().until(() -> rig.server.clients().dropped() == 1);

      rig.slow.release();
      assertThat(app.read()).isEqualTo(List.of("late", VALUE));
      await().until(() -> rig.server.clients().heldBytes() == 0);
    }
  }

  @Test
  void anUnfinishedHeadCountsAsHeld() throws IOException {
    try (Rig rig = rig(3 << 20)) {
      rig.connect()
          .send("POST /v1/page HTTP/1.1\r\n" + ("a:" + "b".repeat(99) + "\r\n").repeat(99));
      await().until(() -> rig.server.clients().heldBytes() > 20_000);
    }
  }
}
