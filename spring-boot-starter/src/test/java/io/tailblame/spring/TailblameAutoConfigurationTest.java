package io.tailblame.spring;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tailblame.Codec;
import io.tailblame.Tailblame;
import io.tailblame.cluster.feed.FeedServer;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.server.EmbeddedServer;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.Changes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.test.context.FilteredClassLoader;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;

@Timeout(60)
class TailblameAutoConfigurationTest {
  private final ApplicationContextRunner app =
      new ApplicationContextRunner()
          .withConfiguration(AutoConfigurations.of(TailblameAutoConfiguration.class));

  @Test
  void makesACacheOfTheGivenCapacityAndJoinsNoFleet() {
    app.withPropertyValues("tailblame.capacity=16MB")
        .run(
            context -> {
              assertThat(context.getBean(Tailblame.class).engine().store().capacityBytes())
                  .isEqualTo(16 << 20);
              assertThat(context).doesNotHaveBean(Fleet.class);
            });
  }

  @Test
  void publishesMetersForTheBackendsThatBeansAdd() {
    app.withBean(SimpleMeterRegistry.class)
        .withBean(Reviews.class)
        .run(
            context ->
                assertThat(
                        context
                            .getBean(SimpleMeterRegistry.class)
                            .find("cache.gets")
                            .tag("cache", "reviews")
                            .meters())
                    .isNotEmpty());
  }

  @Test
  void publishesMetersForABackendThatIsAddedLater() {
    app.withBean(SimpleMeterRegistry.class)
        .run(
            context -> {
              new Reviews(context.getBean(Tailblame.class));
              var meters = context.getBean(SimpleMeterRegistry.class).find("cache.gets");
              for (int tries = 0; tries < 400 && meters.meters().isEmpty(); tries++) {
                Thread.sleep(50);
              }
              assertThat(meters.tag("cache", "reviews").meters()).isNotEmpty();
            });
  }

  static class Reviews {
    Reviews(Tailblame cache) {
      cache.backend("reviews", Codec.utf8()).build(key -> key);
    }
  }

  @Test
  void readsAFeedFromTheRelays() {
    ChangeLog log = ChangeLog.origin(7, 1 << 10).asSoleWriter();
    try (Network network = new Network(Security.NONE, 1);
        FeedServer relay = new FeedServer(network, Address.loopback(0))) {
      relay.offer("reviews", log);
      app.withPropertyValues("tailblame.name=a", "tailblame.relays=" + relay.address())
          .run(
              context -> {
                ChangeFeed feed = context.getBean(Fleet.class).relayedFeed("reviews");
                Changes first = null;
                while (first == null) {
                  first = feed.changesSince(null).exceptionally(notLinkedYet -> null).join();
                }
                assertThat(first.to()).isEqualTo(log.head());
              });
    }
  }

  @Test
  void opensAServerFromTheFleetFile(@TempDir Path directory) throws IOException {
    app.withPropertyValues("tailblame.name=a", "tailblame.fleet-file=" + fleetFile(directory))
        .withPropertyValues("tailblame.secret=as Spring binds TAILBLAME_SECRET")
        .run(
            context -> {
              Tailblame cache = context.getBean(Tailblame.class);
              assertThat(cache.engine().store().capacityBytes()).isEqualTo(16 << 20);
              assertThat(cache.existingBackend("reviews", Codec.utf8()).name())
                  .isEqualTo("reviews");
              assertThat(context).doesNotHaveBean(Fleet.class);
            });
  }

  @Test
  void namesTheArtifactThatAFleetFileNeeds(@TempDir Path directory) throws IOException {
    app.withClassLoader(new FilteredClassLoader(EmbeddedServer.class))
        .withPropertyValues("tailblame.name=a", "tailblame.fleet-file=" + fleetFile(directory))
        .run(
            context ->
                assertThat(context).getFailure().hasStackTraceContaining("tailblame-server"));
  }

  private static Path fleetFile(Path directory) throws IOException {
    return Files.writeString(
        directory.resolve("fleet.yaml"),
        """
        cache: 16MB
        backends: [{name: reviews, type: http, source: {url: "http://127.0.0.1:1/{key}"}}]
        """);
  }

  @Test
  void refusesAddressesBesideAFleetFile() {
    assertRefused(
        "that file alone", "tailblame.name=a", "tailblame.fleet-file=f", "tailblame.relays=7500");
  }

  @Test
  void refusesAMisspeltProperty() {
    assertRefused("tailblame.capacty", "tailblame.capacty=16MB");
  }

  @Test
  void refusesControllersWithoutAName() {
    assertRefused("tailblame.name", "tailblame.controllers=7400");
  }

  @Test
  void refusesToListenOffLoopbackWithoutASecret() {
    assertRefused("without a secret", "tailblame.name=a", "tailblame.cell.listen=0.0.0.0:0");
  }

  @Test
  void namesTheSecretThatItRefuses() {
    assertRefused("tailblame.secret: ", "tailblame.name=a", "tailblame.secret=");
    assertRefused(
        "tailblame.second-secret: ",
        "tailblame.name=a",
        "tailblame.secret=0123456789abcdef",
        "tailblame.second-secret=");
  }

  private void assertRefused(String reason, String... properties) {
    app.withPropertyValues(properties)
        .run(context -> assertThat(context).getFailure().hasStackTraceContaining(reason));
  }
}
