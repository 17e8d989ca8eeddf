package io.tailblame.server.sources;

import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.data.Key;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Round;
import io.tailblame.server.net.HttpPort;
import io.tailblame.sources.http.HttpBackend;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.store.ArenaStore;
import io.tailblame.time.SystemScheduler;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Fetches from a throwaway port on loopback, often enough for the HTTP client to be loaded and
 * compiled before it has a real page's deadline to meet.
 */
final class HttpRehearsal {
  private static final AtomicBoolean DONE = new AtomicBoolean();
  private static final int PAGES = 75;
  private static final int KEYS_A_PAGE = 4;

  private HttpRehearsal() {}

  static void runOnce() {
    if (DONE.getAndSet(true)) {
      return;
    }
    try (SystemScheduler scheduler = new SystemScheduler();
        Network network = new Network(Security.NONE, 1);
        HttpPort port = new HttpPort(network, Address.loopback(0), () -> true);
        OpenSource source =
            HttpBackend.at("http://" + port.address() + "/health?{key}")
                .openSource(network.loops(), network.channelType());
        Engine engine = new Engine(new ArenaStore(ArenaStore.MIN_CAPACITY_BYTES), scheduler, 0)) {
      var backend =
          engine.addBackend(
              BackendSettings.of("rehearsal", source)
                  .withDeadlineNanos(BackendSettings.MAX_DEADLINE_NANOS));
      for (int page = 0; page < PAGES; page++) {
        Round round = engine.openPage().round();
        for (int i = 0; i < KEYS_A_PAGE; i++) {
          round.lookupFresh(backend, Key.of("k" + i));
        }
        CompletableFuture<Boolean> answered = new CompletableFuture<>();
        round.send(() -> answered.complete(true));
        answered.join();
      }
    }
  }
}
