package io.tailblame.spring;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Tailblame;
import io.tailblame.cluster.FleetMember;
import io.tailblame.cluster.FleetSettings;
import io.tailblame.cluster.feed.FeedServer;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.cluster.peer.CellSettings;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ChangeLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.springframework.beans.factory.DisposableBean;
import org.springframework.beans.factory.config.DestructionAwareBeanPostProcessor;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.test.context.runner.ApplicationContextRunner;

/** A server hands over only what its feeds vouch for, so they must outlast it. */
@Timeout(60)
class StopOrderTest {
  private static final Security FLEET = Security.NONE.withFleetName("test");

  private final ApplicationContextRunner app =
      new ApplicationContextRunner()
          .withConfiguration(AutoConfigurations.of(TailblameAutoConfiguration.class))
          .withPropertyValues("tailblame.name=a", "tailblame.shared-memory=off");

  @Test
  void theAppsOwnFeedIsDestroyedAfterTheServerHasLeft() {
    List<String> destroyed = new ArrayList<>();
    DestructionAwareBeanPostProcessor recorder = (bean, name) -> destroyed.add(name);
    app.withBean(DestructionAwareBeanPostProcessor.class, () -> recorder)
        .withBean(
            "feed",
            ChangeFeed.class,
            ChangeLog::origin,
            made -> made.setDependsOn("tailblameFleet"))
        .run(context -> assertThat(context).hasNotFailed());

    assertThat(destroyed).containsSubsequence("tailblameFleet", "feed");
  }

  @Test
  void theRelaysAreReadUntilTheHandoverEnds() {
    ChangeLog log = ChangeLog.origin().asSoleWriter();
    Semaphore polls = new Semaphore(0);
    try (Network relays = new Network(FLEET, 1);
        Network peers = new Network(FLEET, 1);
        Tailblame peer = Tailblame.builder().capacityBytes(16 << 20).build()) {
      FeedServer relay = new FeedServer(relays, Address.loopback(0));
      relay.offer(
          "rows",
          since -> {
            polls.release();
            return log.changesSince(since);
          });
      addRows(peer, log);
      FleetMember member =
          FleetMember.join(
              peer.engine(),
              peers,
              FleetSettings.of("b", List.of()).withCell(CellSettings.of("", Address.loopback(0))));
      member.ready().toCompletableFuture().join();
      CompletableFuture<Boolean> polledWhileLeaving = new CompletableFuture<>();

      app.withPropertyValues(
              "tailblame.fleet-name=test",
              "tailblame.relays=" + relay.address(),
              "tailblame.cell.listen=127.0.0.1:0",
              "tailblame.cell.seeds=" + member.cell().advertised())
          .withUserConfiguration(Rows.class)
          .run(
              context -> {
                context.getBean(Rows.class).cached.getAll(List.of("1", "2", "3", "4", "5", "6"));
                polls.drainPermits();
                // The peer takes nothing over until the relay has been asked twice more.
                peers.loops().execute(() -> polledWhileLeaving.complete(twice(polls)));
              });

      assertThat(polledWhileLeaving.join()).isTrue();
    }
  }

  @Test
  void whatABeanInvalidatesAsItIsDestroyedReachesThePeers() throws InterruptedException {
    try (Network peers = new Network(FLEET, 1);
        Tailblame peer = Tailblame.builder().capacityBytes(16 << 20).build();
        FleetMember member =
            FleetMember.join(
                peer.engine(),
                peers,
                FleetSettings.of("b", List.of())
                    .withCell(CellSettings.of("", Address.loopback(0))))) {
      AtomicReference<String> row = new AtomicReference<>("old");
      BackendCache<String> read = Editor.addPrices(peer, row);
      assertThat(read.get("1")).contains("old");

      app.withPropertyValues(
              "tailblame.fleet-name=test",
              "tailblame.cell.listen=127.0.0.1:0",
              "tailblame.cell.seeds=" + member.cell().advertised())
          .withUserConfiguration(Editor.class)
          .run(context -> row.set("new"));

      for (int tries = 0; tries < 300 && read.get("1").orElse("").equals("old"); tries++) {
        Thread.sleep(100);
      }
      assertThat(read.get("1")).contains("new");
    }
  }

  /** The start fails before Spring comes to the fleet's own bean. */
  @Test
  void whatABeanInvalidatesAsItIsMadeReachesThePeersAndEndsNoOtherKey() {
    try (Network peers = new Network(FLEET, 1);
        Tailblame peer = Tailblame.builder().capacityBytes(16 << 20).build();
        FleetMember member =
            FleetMember.join(
                peer.engine(),
                peers,
                FleetSettings.of("b", List.of())
                    .withCell(CellSettings.of("", Address.loopback(0))))) {
      AtomicReference<String> row = new AtomicReference<>("old");
      BackendCache<String> read = Editor.addPrices(peer, row);
      assertThat(read.getAll(List.of("1", "2"))).hasSize(2);
      row.set("new");
      Runnable awaitDrop = () -> eventually().until(() -> read.get("1").orElse("").equals("new"));

      app.withPropertyValues(
              "tailblame.fleet-name=test",
              "tailblame.cell.listen=127.0.0.1:0",
              "tailblame.cell.seeds=" + member.cell().advertised())
          .withBean(Runnable.class, () -> awaitDrop)
          .withUserConfiguration(Migration.class)
          .run(context -> assertThat(context).getFailure().hasRootCauseMessage("migrated"));

      assertThat(read.get("2")).contains("old");
    }
  }

  static class Migration {
    Migration(Tailblame cache, Runnable then) {
      Editor.addPrices(cache, new AtomicReference<>("new")).invalidate("1");
      then.run();
      throw new IllegalStateException("migrated");
    }
  }

  static class Editor implements DisposableBean {
    private final BackendCache<String> prices;

    Editor(Tailblame cache) {
      prices = addPrices(cache, new AtomicReference<>("new"));
    }

    static BackendCache<String> addPrices(Tailblame cache, AtomicReference<String> row) {
      return cache
          .backend("prices", Codec.utf8())
          .deadline(Duration.ofSeconds(1))
          .maxStaleness(Duration.ofHours(1))
          .build(key -> row.get());
    }

    @Override
    public void destroy() {
      prices.invalidate("1");
    }
  }

  private static boolean twice(Semaphore polls) {
    try {
      return polls.tryAcquire(2, 10, SECONDS);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static BackendCache<String> addRows(Tailblame cache, ChangeFeed feed) {
    return cache
        .backend("rows", Codec.utf8())
        .version("1")
        .deadline(Duration.ofSeconds(1))
        .feed(feed)
        .build(key -> key);
  }

  static class Rows {
    final BackendCache<String> cached;

    Rows(Tailblame cache, Fleet fleet) {
      cached = addRows(cache, fleet.relayedFeed("rows"));
    }
  }
}
