package io.tailblame.server;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.feed.FeedClient;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.server.Daemon.Running;
import io.tailblame.source.ChangeFeed;
import io.tailblame.sources.redis.RedisBackend;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.testkit.FeedReader;
import io.tailblame.sources.testkit.ScratchRedis;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class RelayReadyTest {
  @TempDir Path directory;
  @AutoClose private final ScratchRedis redis = new ScratchRedis();

  @Test
  void aRelayIsReadyOnlyOnceItCanTakeOverTheOthersReaders() throws IOException {
    RedisBackend backend = RedisBackend.at(redis.url());
    try (OpenFeed other = backend.openFeed();
        Network network = new Network(Security.NONE, 1)) {
      FeedReader reader = FeedReader.caughtUp(other);
      try (Running relay = start();
          FeedClient client = new FeedClient(network, List.of(relay.address()))) {
        while (!relay.ready().toCompletableFuture().isDone()) {
          reader.catchUp();
        }
        ChangeFeed taken = client.feed("stock").of(backend.feedDataset());
        assertThat(new FeedReader(taken, reader.position()).catchUp()).isEmpty();
      }
    }
  }

  @Test
  void aBackendThatIsDownOnlyDelaysIt() throws IOException {
    redis.kill();
    try (Running relay = start()) {
      eventually().until(() -> relay.ready().toCompletableFuture().isDone());
    }
  }

  private Running start() throws IOException {
    String fleet =
        """
        cache: 16MB
        relays: [1]
        backends:
        - {name: stock, type: redis, source: {url: '%s'}}
        """;
    Path file = Files.writeString(directory.resolve("fleet.yaml"), fleet.formatted(redis.url()));
    RelayCommand command = new RelayCommand();
    Main.configure(new CommandLine(command)).parseArgs(file.toString(), "--id=r", "--listen=0");
    return command.open();
  }
}
