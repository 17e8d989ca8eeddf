package io.tailblame.server.status;

import static io.tailblame.server.status.KindsOfPageTest.CHECKOUT;
import static io.tailblame.server.status.KindsOfPageTest.CRAWLER;
import static io.tailblame.server.status.KindsOfPageTest.PRODUCT;
import static io.tailblame.server.status.VirtualFleet.metrics;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tailblame.internal.stats.Condition;
import io.tailblame.policy.PageKind;
import io.tailblame.server.Programs;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Has Prometheus's own tool run the published rules on what a controller exports. */
class AlertRulesTest {
  private static final Path RULES = Path.of("../docs/alerts.yaml").toAbsolutePath();

  @TempDir Path folder;
  private final VirtualFleet fleet = new VirtualFleet("reviews", "stock");

  @Test
  void aHealthyFleetRaisesNone() throws Exception {
    assertFiring();
  }

  @Test
  void aFailingBackendIsNamed() throws Exception {
    fleet.backend("stock").failing = true;
    assertFiring(
        "alertname='TailblamePagesFail'", "alertname='TailblameBackendFails', cache='stock'");
  }

  @Test
  void aSlowBackendBreaksTheGoal() throws Exception {
    fleet.backend("stock").millis = 200;
    assertFiring("alertname='TailblameOverGoal'");
  }

  @Test
  void aKindThatIsOffItsGoalIsNamedUnlessItIsMinor() throws Exception {
    PageKind failing = CHECKOUT.withDeadlineNanos(2_000_000);
    PageKind slow = PageKind.of("search", 1_000_000).withPriority(1);
    PageKind minor = CRAWLER.withDeadlineNanos(2_000_000);
    fleet.setKinds(PRODUCT, failing, slow, minor);
    Stream.of(failing, slow, minor).forEach(kind -> fleet.addPages(kind, 5, "stock", 1_000_000));
    assertFiring(
        "alertname='TailblameBackendFails', cache='stock'",
        "alertname='TailblameKindFails', kind='checkout'",
        "alertname='TailblameKindOverGoal', kind='search'");
  }

  @Test
  void silentServersAreNamed() throws Exception {
    fleet.run(5);
    Stream.of("s1", "s2", "s3").forEach(fleet::silence);
    assertFiring(
        "alertname='TailblameNoServerHeard'",
        "alertname='TailblameNoLeader'",
        "alertname='TailblameServerUnheard', server='s1'",
        "alertname='TailblameServerUnheard', server='s2'",
        "alertname='TailblameServerUnheard', server='s3'");
  }

  @Test
  void serversThatCannotReachEachOtherRaiseAWarningAndAnAlert() throws Exception {
    var json = (ObjectNode) new ObjectMapper().readTree(Json.write(fleet.run(15)));
    json.withObject("/backends/stock/conditions/" + Condition.PEERS_UNREACHED.label())
        .put("servers", 3)
        .put("reason", "check the firewall");
    Status status = Json.read(json.toString());

    assertThat(status.describe()).containsPattern("WARNING.*some peers on 3 of 3 servers");
    assertFiring(status, "alertname='TailblamePeersUnreached'");
  }

  @Test
  void aFeedFromStandInsRaisesAWarningAndAnAlert() throws Exception {
    var json = (ObjectNode) new ObjectMapper().readTree(Json.write(fleet.run(15)));
    json.withObject("/backends/stock/conditions/" + Condition.NO_RELAY.label())
        .put("servers", 3)
        .put("reason", "check the relays");
    Status status = Json.read(json.toString());

    assertThat(status.describe()).containsPattern("WARNING.*stand-ins.* on 3 of 3 servers");
    assertFiring(status, "alertname='TailblameNoRelay'");
  }

  @Test
  void aFailingDiskRaisesAWarningAndAnAlert() throws Exception {
    var json = (ObjectNode) new ObjectMapper().readTree(Json.write(fleet.run(15)));
    json.withObject("/backends/stock/conditions/" + Condition.DISK_FAILING.label())
        .put("servers", 1)
        .put("reason", "the disk is too slow, or has hung");
    json.withObject("/backends/stock/per_second").put("disk_hits", 1200);
    Status status = Json.read(json.toString());

    assertThat(status.describe())
        .containsPattern("WARNING.*failing disk on 1 of 3 servers")
        .contains("Disks answer 1,200 misses a second");
    assertFiring(status, "alertname='TailblameDiskFails'");
  }

  private void assertFiring(String... alerts) throws Exception {
    assertFiring(fleet.run(15), alerts);
  }

  /** Checks that just these alerts fire, if the fleet stays as it is for five minutes. */
  private void assertFiring(Status status, String... alerts) throws Exception {
    List<Map<String, String>> series =
        metrics(status)
            .lines()
            .filter(line -> !line.startsWith("#"))
            .map(line -> line.split(" "))
            .map(parts -> Map.of("series", parts[0], "values", (parts[1] + " ").repeat(20).strip()))
            .toList();
    var check =
        Map.of(
            "expr", "count by (alertname, cache, kind, server) (ALERTS{alertstate='firing'})",
            "eval_time", "280s",
            "exp_samples",
                Stream.of(alerts)
                    .map(labels -> Map.of("labels", "{" + labels + "}", "value", 1))
                    .toList());
    var test =
        Map.of("interval", "15s", "input_series", series, "promql_expr_test", List.of(check));
    String json =
        Json.write(Map.of("rule_files", List.of(RULES.toString()), "tests", List.of(test)));

    Programs.run(
        "promtool",
        "test",
        "rules",
        Files.writeString(folder.resolve("test.yaml"), json).toString());
  }
}
