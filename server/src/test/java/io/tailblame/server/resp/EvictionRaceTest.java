package io.tailblame.server.resp;

import static io.tailblame.server.RawClient.frame;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tailblame.cluster.link.Security;
import io.tailblame.data.Value;
import io.tailblame.engine.BackendSettings;
import io.tailblame.server.RawClient;
import io.tailblame.server.sidecar.Clients;
import io.tailblame.server.sidecar.Limits;
import io.tailblame.server.sidecar.Rig;
import io.tailblame.source.Batch;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client is closed for its memory by its loop, just as another thread brings it a value. */
class EvictionRaceTest {
  private static final Limits ONE_MEGABYTE =
      new Limits(10, 64 << 20, 1 << 20, Duration.ofMinutes(10));

  /** Both orders are tried, since the JVM chooses which of two waiting threads gets a lock. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Timeout(value = 30, threadMode = ThreadMode.SEPARATE_THREAD)
  void twoClientsThatEvictEachOtherDoNotDeadlock(boolean valueFirst) throws IOException {
    try (Rig rig = new Rig(Security.NONE, ONE_MEGABYTE)) {
      CompletableFuture<Batch> fetched = new CompletableFuture<>();
      rig.engine.addBackend(BackendSettings.of("held", fetched::complete));
      RawClient other = rig.connect();
      other.call("PING");
      rig.connect().send(frame("MGET", "held:1", "held:2", "held:3"));
      Batch batch = fetched.join();
      batch.answer(0, Value.wrap(new byte[1_000_000]));
      Thread value = new Thread(() -> batch.answer(1, Value.wrap(new byte[100_000])));
      value.setDaemon(true);
      Clients clients = rig.server.clients();

      synchronized (clients) {
        if (valueFirst) {
          value.start();
          awaitBlocked(clients, 1);
        }
        other.send(frame("ECHO", "x".repeat(60_000)));
        if (!valueFirst) {
          awaitBlocked(clients, 1);
          value.start();
        }
        awaitBlocked(clients, 2);
      }

      assertThat(other.read()).asString().hasSize(60_000);
      await().until(() -> !value.isAlive() && clients.dropped() == 1);
    }
  }

  private static void awaitBlocked(Object lock, int threads) {
    await()
        .until(
            () ->
                Arrays.stream(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false))
                        .map(ThreadInfo::getLockInfo)
                        .filter(on -> on != null && on.getIdentityHashCode() == lock.hashCode())
                        .count()
                    == threads);
  }
}
