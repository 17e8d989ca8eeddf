package io.tailblame.server.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.allocator.plan.BackendRule;
import io.tailblame.cluster.control.ControllerSettings;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.policy.PageKind;
import io.tailblame.server.Programs;
import io.tailblame.server.net.HttpPort;
import io.tailblame.server.status.FleetStatus;
import io.tailblame.server.status.Json;
import io.tailblame.server.status.VirtualFleet;
import io.tailblame.source.ChangeFeed;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sets the stage for the checks in {@code dashboard.mjs}, which run in Chromium. */
@Timeout(300)
class DashboardTest {
  private static final String PLANTED = "</script><b id=planted>";
  private static final String[] TWENTY =
      ("ads basket brands catalog content delivery flags media offers payments price profile"
              + " questions ratings recommendations reviews search stock stores taxes")
          .split(" ");

  @TempDir Path folder;
  private VirtualFleet fleet;
  private Dashboard dashboard;

  private void record(int seconds) {
    for (int second = 0; second < seconds; second++) {
      FleetStatus status = fleet.run(1);
      dashboard.add(fleet.nanos() / 1e9, status);
    }
  }

  private static FleetStatus edited(FleetStatus status, Consumer<ObjectNode> edit)
      throws IOException {
    ObjectNode json = (ObjectNode) new ObjectMapper().readTree(Json.write(status));
    edit.accept(json);
    return (FleetStatus) Json.read(json.toString());
  }

  private static Consumer<ObjectNode> move(double from, double to, String reason) {
    return json ->
        json.putArray("moves")
            .addObject()
            .put("backend", "reviews")
            .put("from", from)
            .put("to", to)
            .put("reason", reason);
  }

  private static Consumer<ObjectNode> breach(double blameOnReviews) {
    return json ->
        json.put("p99_seconds", 0.2).withObject("/backends/reviews").put("blame", blameOnReviews);
  }

  private static void holdThreeGigabytesWithNoFeed(ObjectNode json) {
    json.withObject("/backends/reviews").put("held_bytes", 3L << 30).put("feed_age_seconds", -1);
  }

  private static void check(String suite, String url) throws Exception {
    Programs.run("node", "src/test/node/dashboard.mjs", suite, url);
  }

  @Test
  void aLivePage() throws Exception {
    fleet = new VirtualFleet(TWENTY);
    Stream.of(TWENTY)
        .forEach(name -> fleet.backend(name).keys = name.matches("r.*|stock") ? 20_000 : 50);
    dashboard = Dashboard.live("c1");
    record(100);
    fleet.backend("reviews").millis = 300;
    record(10);
    fleet.backend("reviews").millis = 20;
    record(130);
    try (Network network = new Network(Security.NONE, 1);
        HttpPort http = new HttpPort(network, Address.loopback(0), () -> true)) {
      dashboard.route(http);
      addLevers(http);
      check("live", "http://" + http.address() + "/");
    }
  }

  /** The browser's script pulls these. Each changes the fleet, and then lets time pass. */
  private void addLevers(HttpPort http) {
    lever(http, "tick", 1, () -> {});
    lever(http, "wait-24s", 24, () -> {});
    lever(http, "break-stock", 8, () -> fleet.backend("stock").failing = true);
    lever(http, "mend-stock", 20, () -> fleet.backend("stock").failing = false);
    lever(http, "restart-s1", 2, () -> fleet.start("s1"));
    lever(http, "slow-stock", 6, () -> fleet.backend("stock").millis = 200);
    lever(http, "speed-stock", 20, () -> fleet.backend("stock").millis = 5);
    lever(http, "kill-s3", 2, () -> fleet.silence("s3"));
    lever(http, "start-s4", 14, () -> fleet.start("s4"));
    lever(http, "reset-ads", 3, () -> fleet.backend("ads").resetFeed());
    lever(http, "pause-s2", 6, () -> fleet.silence("s2"));
    lever(http, "pause-all", 12, () -> List.of("s1", "s2", "s4").forEach(fleet::silence));
    lever(
        http,
        "restart-controller",
        10,
        () -> {
          fleet.run(24);
          fleet.restartController();
          dashboard = Dashboard.live("c1");
          dashboard.route(http);
        });
  }

  private void lever(HttpPort http, String name, int seconds, Runnable change) {
    http.route(
        "/" + name,
        "text/plain",
        () -> {
          change.run();
          record(seconds);
          return "";
        });
  }

  @Test
  void aReport() throws Exception {
    fleet = new VirtualFleet("reviews", PLANTED);
    fleet.setKinds(PageKind.of("page", 150_000_000));
    dashboard = Dashboard.report(PLANTED);
    for (int second = 1; second < 19; second++) {
      FleetStatus calm = edited(fleet.run(1), json -> json.putArray("moves"));
      dashboard.add(second, second % 6 == 0 ? edited(calm, breach(second < 8 ? 0 : 0.875)) : calm);
    }
    dashboard.add(19, edited(fleet.run(1), move(0.5, 0.6, "<i id=planted> is slow")));
    dashboard.add(
        20,
        edited(
            fleet.run(1),
            move(0.6, 0.625, "<i id=planted> is slow, in a smaller step")
                .andThen(DashboardTest::holdThreeGigabytesWithNoFeed)));
    for (int window = 0; window < 20; window++) {
      dashboard.addMeasured(2 * window, window == 3 ? 9000 : window < 7 ? 200 : 20);
    }
    dashboard.finish(new Dashboard.Scores(150, 8, 0.7, 0.05, 0, 210, 35, 0.02, List.of()));

    checkSaved("report");
  }

  @Test
  void aReportOfABreachThatNoControllerSaw() throws Exception {
    fleet = new VirtualFleet("reviews");
    FleetStatus calm = fleet.run(10);
    dashboard = Dashboard.report("blind");
    // The controller sees a breach at 10 s, is down from 30 s to 60 s, and misses one at 70 s.
    for (int second = 1; second < 100; second += second == 30 ? 30 : 1) {
      dashboard.add(
          second,
          second / 5 == 2
              ? edited(calm, breach(0.25).andThen(json -> json.put("blame_outside", 0.75)))
              : calm);
    }
    for (int second = 0; second < 100; second += 5) {
      dashboard.addMeasured(second, List.of(10, 40, 45, 70, 75).contains(second) ? 400 : 20);
    }
    dashboard.finish(new Dashboard.Scores(150, 5, 0.26, 0.05, 0, 210, 10, 0.02, List.of()));

    checkSaved("blind");
  }

  @Test
  void aReportOfAServerThatWasPaused() throws Exception {
    fleet = new VirtualFleet("reviews");
    FleetStatus calm =
        edited(fleet.run(10), json -> json.put("leader", "controller").putArray("moves"));
    FleetStatus unheard = edited(calm, json -> json.put("servers_heard", 2));
    dashboard = Dashboard.report("paused");
    for (int second = 1; second < 60; second++) {
      FleetStatus late = second / 5 == 6 ? edited(calm, breach(0)) : calm;
      dashboard.add(second, second > 12 && second < 30 ? unheard : late);
    }
    dashboard.add(60, edited(calm, move(0.5, 0.501, "is well")));
    for (int second = 0; second < 60; second += 5) {
      dashboard.addMeasured(second, second >= 10 && second < 30 ? 400 : 20);
    }
    dashboard.finish(new Dashboard.Scores(150, 5, 0.36, 0.05, 0, 210, 20, 0.02, List.of()));
    checkSaved("paused");
  }

  @Test
  void aFleetWithKindsOfPage() throws Exception {
    long ms = 1_000_000;
    PageKind product =
        PageKind.of("product", 150 * ms).withPriority(1).withOptional("stock", 50 * ms);
    PageKind checkout = PageKind.of("checkout", 300 * ms).withPriority(2);
    PageKind crawler = PageKind.of("crawler", 450 * ms).withDeadlineNanos(100 * ms);
    fleet = new VirtualFleet("reviews", "stock");
    fleet.setKinds(product, checkout, crawler);
    fleet.backend("stock").millis = 330;
    fleet.addPages(checkout, 10, "stock", 1_000_000);
    fleet.addPages(crawler, 10, "stock", 1_000_000);
    dashboard = Dashboard.live("c1");
    record(10);

    checkSaved("kinds");

    dashboard = Dashboard.report("calm at its end");
    dashboard.add(1, fleet.run(1));
    fleet.backend("stock").millis = 5;
    dashboard.add(2, fleet.run(30));
    var kinds =
        List.of(
            new Dashboard.KindScores("product", 0, 60, 0, 0),
            new Dashboard.KindScores("checkout", 0.73, 420, 0, 0));
    dashboard.finish(new Dashboard.Scores(150, 0, 0, 0, 0, 60, 0, 0.02, kinds));
    checkSaved("kindsReport");
  }

  @Test
  void aFleetWithUnusualBackendsAndTwoLostServers() throws Exception {
    fleet = new VirtualFleet("media", "reviews", "stock");
    var pinned =
        AllocatorSettings.of(150_000_000).withRule("media", BackendRule.FREE.pinnedAt(0.9));
    fleet.reopen("media", settings -> settings.withFeed(ChangeFeed.immutable()));
    fleet.reopen("stock", settings -> settings.withFeed(since -> new CompletableFuture<>()));
    fleet.backend("stock").keys = 200;
    fleet.reopen(
        "reviews",
        settings ->
            settings
                .withFeed(since -> new CompletableFuture<>())
                .withMaxStalenessNanos(600_000_000_000L));
    dashboard = Dashboard.live("c1");
    fleet.run(100);
    fleet.pause("s1", 8000);
    record(3);
    fleet.pause("s2", 16_000);
    record(30);
    fleet.configure(new ControllerSettings("tail-blame", pinned, false));
    record(2);

    checkSaved("unusual");
  }

  private void checkSaved(String suite) throws Exception {
    check(
        suite, Files.writeString(folder.resolve("page.html"), dashboard.html()).toUri().toString());
  }

  @Test
  void aPageFromAControllersFirstSecond() throws Exception {
    dashboard = Dashboard.live("c1");
    dashboard.add(
        1, edited(new VirtualFleet("reviews").run(1), json -> json.put("role", "LISTENING")));

    checkSaved("starting");
  }

  @Test
  void theTimelineGivesABreachAtItsHighestP99() throws IOException {
    FleetStatus calm = new VirtualFleet("reviews").run(10);
    dashboard = Dashboard.report("breach");
    dashboard.add(1, edited(calm, json -> json.put("p99_seconds", 0.4)));
    dashboard.add(
        2, edited(calm, json -> json.put("p99_seconds", 0.2).put("failed_pages_per_second", 1)));
    dashboard.add(3, calm);

    assertThat(dashboard.html()).containsPattern("p99 400(.0)? ?ms, OVER");
  }

  @Test
  void aLongReportStaysSmallAndKeepsItsWorstSecondAndItsGaps() throws IOException {
    fleet = new VirtualFleet("reviews", "stock");
    FleetStatus calm = fleet.run(10);
    fleet.backend("stock").failing = true;
    FleetStatus failing = fleet.run(10);
    FleetStatus slow = edited(calm, json -> json.put("p99_seconds", 0.4321));
    List<FleetStatus> jitter =
        List.of(edited(calm, move(0, 1, "jitter")), edited(calm, move(1, 0, "jitter")));
    dashboard = Dashboard.report("long");
    for (int second = 0; second < 50_000; second += second == 9000 ? 10 : 1) {
      dashboard.add(
          second, second == 777 ? failing : second == 7777 ? slow : jitter.get(second % 2));
    }

    assertThat(dashboard.html())
        .contains("\"verdict\":\"FAILING\"", "\"p99_ms\":432.")
        .hasSizeLessThan(200_000);
    assertThat(dashboard.html().split("\"after_gap\":true")).hasSize(3);
  }
}
