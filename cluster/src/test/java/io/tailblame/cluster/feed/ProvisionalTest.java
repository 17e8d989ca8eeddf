package io.tailblame.cluster.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Tailblame;
import io.tailblame.cluster.Await;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Changes;
import io.tailblame.source.NonBlocking;
import io.tailblame.source.Position;
import io.tailblame.source.Source;
import io.tailblame.time.SystemScheduler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An app's log, which may name a key before its write commits, as read through a relay. */
@Timeout(60)
class ProvisionalTest {
  private static final Key KEY = Key.of("k");
  private static final Position START = new Position(1, 0);

  private final ChangeLog log = ChangeLog.origin(START.epoch(), 1 << 20);
  private final Network network = new Network(Security.NONE, 1);
  private final SystemScheduler scheduler = new SystemScheduler();
  private final FeedServer relay = new FeedServer(network, Address.loopback(0));
  private final Mirror mirror = Mirror.follow("rows", log, scheduler);
  private final FeedClient client = new FeedClient(network, List.of(relay.address()));
  private final ChangeFeed relayed = client.feed("rows");

  @BeforeEach
  void offer() {
    relay.offer("rows", mirror);
    Await.until(
        "the relay answers", () -> relayed.changesSince(null).handle((all, e) -> e == null).join());
  }

  @AfterEach
  void close() {
    client.close();
    mirror.close();
    relay.close();
    scheduler.close();
    network.close();
  }

  private Changes relayedUpTo(Position position) {
    Await.until("the relay has it", () -> relayed.changesSince(START).join().to().covers(position));
    return relayed.changesSince(START).join();
  }

  @Test
  void aRelaySaysWhetherItsKeysMayHaveYetToCommit() {
    assertThat(relayedUpTo(log.appendCommitted(KEY)).provisional()).isFalse();
    assertThat(relayedUpTo(log.append(KEY)).provisional()).isTrue();
  }

  @Test
  void aConnectorsValueIsNotRenewedBetweenTheRepeats() throws InterruptedException {
    AtomicReference<String> committed = new AtomicReference<>("old");
    Source connector =
        (Source & NonBlocking)
            batch -> batch.answer(0, Value.wrap(committed.get().getBytes(UTF_8)));
    try (Tailblame cache = Tailblame.builder().capacityBytes(16 << 20).build()) {
      BackendCache<String> rows =
          cache
              .backend("rows", Codec.utf8())
              .feed(relayed)
              .deadline(Duration.ofMillis(100))
              .buildOn(connector);
      SECONDS.sleep(1); // An entry is renewed only if the feed had begun before it was fetched.
      log.append(KEY);
      MILLISECONDS.sleep(400); // The feed has named it.
      rows.getAsync("k").exceptionally(busyMachine -> null).join();
      committed.set("new");
      SECONDS.sleep(2);

      assertThat(rows.getAsync("k").exceptionally(busyMachine -> Optional.empty()).join())
          .isNotEqualTo(Optional.of("old"));
    }
  }
}
