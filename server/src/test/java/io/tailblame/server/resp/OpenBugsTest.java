package io.tailblame.server.resp;

import static io.tailblame.server.RawClient.frame;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tailblame.cluster.link.Security;
import io.tailblame.cluster.link.Tls;
import io.tailblame.server.Programs;
import io.tailblame.server.RawClient;
import io.tailblame.server.sidecar.Limits;
import io.tailblame.server.sidecar.Rig;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Phaser;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Promises that a sidecar does not yet keep. Each has a file in journal/bugs. */
class OpenBugsTest {
  @Test
  @ExpectedToFail("a reply that is in the socket's buffer is not checked again")
  void aClientThatReadsLateGetsNoValueThatIsPastTheBound() throws IOException {
    try (Rig rig = new Rig()) {
      RawClient client = rig.connect();
      client.send(frame("GET", "reviews:1"));
      await().until(() -> client.socket.getInputStream().available() > 0);

      rig.reviews.put("1", "new");
      rig.time.advance(Duration.ofSeconds(3));

      assertThat(client.read()).isNotEqualTo("one");
    }
  }

  /** It does what redis-lua does: it stops reading a pipeline's replies at the first error. */
  @Test
  @ExpectedToFail("it looks like a client that reads on, whose other commands a close would fail")
  void aClientThatAbandonsAPipelineAtAnErrorGetsNoOtherKeysValue() throws IOException {
    try (Rig rig = new Rig()) {
      rig.slow.failWith("down");
      RawClient client = rig.connect();
      client.send(frame("GET", "slow:1") + frame("GET", "reviews:1"));
      client.read();

      assertThat(client.call("GET", "reviews:2")).isNotEqualTo("one");
    }
  }

  @Test
  @ExpectedToFail("only its own event loop can fail a miss, and that may be kept from its core")
  void aMissEndsByItsDeadlineWhileItsLoopHasNoCore() throws IOException {
    try (Rig rig = new Rig()) {
      Phaser core = rig.addGate("stall");
      rig.slow.hold();
      RawClient client = rig.connect();
      client.send(frame("GET", "slow:1"));
      rig.awaitSlowFetches(1);
      rig.connect().send(frame("GET", "stall:1"));
      core.arriveAndAwaitAdvance();

      rig.time.advance(Duration.ofMillis(600));
      int replyBytes = client.socket.getInputStream().available();
      core.arriveAndAwaitAdvance();

      assertThat(replyBytes).as("bytes of reply").isPositive();
    }
  }

  @Test
  @ExpectedToFail("handshakes take milliseconds each in the JDK, and queue for one thread")
  void aNewTlsClientIsNotKeptWaitingByACrowd(@TempDir Path directory) throws Exception {
    Programs.certify(directory);
    Path certificate = directory.resolve("cert.pem");
    Tls tls = Tls.fromPem(certificate, directory.resolve("key.pem"), certificate);
    SSLEngine engine = SSLContext.getDefault().createSSLEngine();
    engine.setUseClientMode(true);
    ByteBuffer hello = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
    engine.wrap(ByteBuffer.allocate(0), hello);
    Limits limits = new Limits(10_000, 1 << 20, 1 << 20, Rig.LIMITS.patience());
    try (Rig rig = new Rig(Security.NONE.withTls(tls), limits)) {
      List<RawClient> crowd = new ArrayList<>();
      while (crowd.size() < 2000) {
        crowd.add(rig.connect());
      }

      for (RawClient client : crowd) {
        client.socket.getOutputStream().write(hello.array(), 0, hello.position());
      }
      Thread.sleep(250);

      int answerBytes = crowd.get(crowd.size() - 1).socket.getInputStream().available();
      assertThat(answerBytes).as("bytes of the last one's answer").isPositive();
    }
  }
}
