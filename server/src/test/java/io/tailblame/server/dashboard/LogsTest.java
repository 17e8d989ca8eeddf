package io.tailblame.server.dashboard;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tailblame.internal.stats.Condition;
import io.tailblame.server.status.FleetStatus;
import io.tailblame.server.status.Json;
import io.tailblame.server.status.VirtualFleet;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a live dashboard keeps of the past is true. */
class LogsTest {
  private final VirtualFleet fleet = new VirtualFleet("reviews");
  private final Dashboard dashboard = Dashboard.live("c1");

  @Test
  void aControllerThatHasJustStartedChartsNoDropInPages() throws IOException {
    fleet.run(20);
    fleet.restartController();
    dashboard.add(20, fleet.run(0));
    for (int second = 21; second < 30; second++) {
      dashboard.add(second, fleet.run(1));
    }

    assertThat(data().get("frames").findValues("pages_per_second"))
        .hasSizeGreaterThan(5)
        .allMatch(pages -> pages.asInt() > 250);
    assertThat(data().get("timeline").findValuesAsText("text"))
        .containsExactlyInAnyOrder("controller c1 started", "controller c1 took the lead");
  }

  @Test
  void serversThatStartWithTheirControllerAreOnTheTimeline() throws IOException {
    record(10);

    assertThat(timeline()).contains("servers s1, s2, s3 started");
  }

  @Test
  void aServerThatStartsWhileNoOtherRunsIsOnTheTimeline() throws IOException {
    record(10);
    List.of("s1", "s2", "s3").forEach(fleet::stop);
    record(10);
    fleet.start("s2");
    record(10);

    assertThat(timeline()).contains("servers s1, s2, s3 stopped", "server s2 started");
  }

  @Test
  void aControllerThatHasJustStartedTellsANewServerFromTheOldOnes() throws IOException {
    fleet.run(20);
    fleet.restartController();
    fleet.start("s4");
    record(10);

    assertThat(timeline())
        .filteredOn(it -> it.startsWith("server"))
        .containsOnly("server s4 started");
  }

  @Test
  void eachRestartOfAServerThatKeepsCrashingIsOnTheTimeline() throws IOException {
    record(10);
    for (int crash = 0; crash < 3; crash++) {
      fleet.start("s2");
      record(4);
    }

    assertThat(timeline()).filteredOn("server s2 restarted"::equals).hasSize(3);
  }

  @Test
  void aDisksFaultNamesItsServerAndIsNotReplacedByOtherTrouble() throws IOException {
    record(10);
    fleet.note("s2", Condition.DISK_FAILING, "it cannot be written");
    record(6);
    fleet.note("s1", Condition.DISK_FAILING, "it is slow");
    fleet.note("s3", Condition.DISK_FAILING, "it is slow");
    record(2);

    assertThat(fleet.run(0).describe())
        .contains(
            "WARNING: server s2 loses hits to a failing disk: it cannot be written",
            "WARNING: each of servers s1, s3 loses hits to a failing disk: it is slow");
    fleet.note("s2", Condition.DISK_FAILING, "it is slow");
    record(2);
    assertThat(timeline())
        .filteredOn(it -> it.contains("disk"))
        .containsExactlyInAnyOrder(
            "server s2 loses hits to a failing disk: it cannot be written",
            "server s1 loses hits to a failing disk: it is slow",
            "server s2 loses hits to a failing disk: it is slow",
            "server s3 loses hits to a failing disk: it is slow");
  }

  @Test
  void aTroubleOfManyServersIsOneEntry() throws IOException {
    for (int i = 10; i < 22; i++) {
      fleet.start("t" + i);
      fleet.note("t" + i, Condition.NO_DISK, "give it one");
    }
    record(10);

    assertThat(timeline())
        .filteredOn(it -> it.contains("disk"))
        .singleElement()
        .asString()
        .startsWith("the cache has no disk on 12 of 15 servers, such as t10, t11");
  }

  @Test
  void aLeadThatWasTakenUnseenIsNotDated() throws IOException {
    dashboard.add(10, with(fleet.run(10), "{\"role\": \"STANDBY\", \"leader\": \"c2\"}"));
    dashboard.add(11, with(fleet.run(1), "{\"role\": \"STANDBY\", \"leader\": \"c3\"}"));
    dashboard.add(26, with(fleet.run(1), "{\"role\": \"STANDBY\", \"leader\": \"c4\"}"));

    assertThat(data().get("timeline").findValuesAsText("text"))
        .contains("controller c2 leads", "controller c3 took the lead", "controller c4 leads");
  }

  @Test
  void aMoveEndsWhenItsReasonChanges() throws IOException {
    FleetStatus calm = fleet.run(10);
    dashboard.add(1, moved(calm, 0.2, 0.3, "has not been slow, and is at 9% of its ceiling"));
    dashboard.add(2, moved(calm, 0.3, 0.35, "is 4.5 times slower than usual, and is at 40%"));
    dashboard.add(3, moved(calm, 0.35, 0.37, "is 5.1 times slower than usual, and is at 45%"));

    assertThat(data().get("moves"))
        .map(move -> move.get("from") + " " + move.get("to") + " " + move.get("reason").asText())
        .containsExactly(
            "0.3 0.37 is 4.5 times slower than usual, and is at 40%",
            "0.2 0.3 has not been slow, and is at 9% of its ceiling");
  }

  @Test
  void aLargeMoveIsKeptForAsLongAsItIsCharted() throws IOException {
    FleetStatus calm = fleet.run(10);
    List<FleetStatus> jitter =
        List.of(moved(calm, 0.5, 0.499, "jitter"), moved(calm, 0.499, 0.5, "jitter"));
    dashboard.add(0, moved(calm, 0.1, 0.5, "is queueing"));
    for (int second = 1; second < 1000; second++) {
      dashboard.add(second, jitter.get(second % 2));
      if (second == 890) {
        assertThat(data().get("moves").findValuesAsText("reason")).contains("is queueing");
      }
    }

    assertThat(data().get("moves").findValuesAsText("reason")).containsOnly("jitter");
  }

  private void record(int seconds) {
    for (int second = 0; second < seconds; second++) {
      FleetStatus status = fleet.run(1);
      dashboard.add(fleet.nanos() / 1e9, status);
    }
  }

  private List<String> timeline() throws IOException {
    return data().get("timeline").findValuesAsText("text");
  }

  private static FleetStatus moved(FleetStatus status, double from, double to, String reason)
      throws IOException {
    var move = new FleetStatus.Move("reviews", from, to, reason);
    return with(status, "{\"moves\": [" + Json.write(move) + "]}");
  }

  private static FleetStatus with(FleetStatus status, String fields) throws IOException {
    ObjectMapper mapper = new ObjectMapper();
    ObjectNode json = (ObjectNode) mapper.readTree(Json.write(status));
    return (FleetStatus) Json.read(json.setAll((ObjectNode) mapper.readTree(fields)).toString());
  }

  private JsonNode data() throws IOException {
    String html = dashboard.html();
    return new ObjectMapper().readTree(html.substring(html.indexOf("{\"title\"")));
  }
}
