package io.tailblame.server.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.control.Role;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.policy.PolicyVersion;
import io.tailblame.server.net.HttpPort;
import io.tailblame.server.status.FleetStatus;
import io.tailblame.server.status.FleetStatus.BackendStatus;
import io.tailblame.server.status.FleetStatus.Move;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class DashboardTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path folder;

  private static FleetStatus status(double p99Seconds, Move... moves) {
    var reviews =
        new BackendStatus(0.625, 0.7, false, 3L << 30, 0.9, 1e4, 0.8, 0, 2e3, 0.04, 0.2, 0);
    var ads = new BackendStatus(0.375, 0.3, false, 1L << 20, 0.1, 1e4, 0.1, 0, 9e3, 0.01, -1, 0);
    return new FleetStatus(
        "c1",
        Role.LEADING,
        "c1",
        "tail-blame",
        new PolicyVersion(7, "c1", 1),
        40,
        39,
        0,
        0,
        0,
        List.of("s3"),
        0.975,
        0.15,
        p99Seconds,
        5000,
        0,
        Map.of("reviews", reviews, "ads", ads),
        List.of(moves));
  }

  @Test
  void aReportDrawsItsChartsAndShowsUsersTextAsText() throws Exception {
    Dashboard report = Dashboard.report("</script><b id=planted>");
    report.add(1, status(0.1, new Move("reviews", 0.5, 0.6, "<i id=planted> is slow")));
    report.add(2, status(0.2, new Move("reviews", 0.6, 0.625, "a smaller step")));
    Path file = Files.writeString(folder.resolve("report.html"), report.html());

    assertThat(render(file.toUri().toString()))
        .contains("p99 200 ms, over the goal of 150 ms", "39 of 40 servers heard", "3.0 GB")
        .contains("<td>no feed</td>")
        .containsPattern("<polygon [^>]*data-backend=\"reviews\"")
        .contains("<td>50.0%</td><td>62.5%</td><td>&lt;i id=planted&gt; is slow</td>")
        .doesNotContain("id=\"planted\"");
  }

  @Test
  void chartsWithNoRoomDoNotHangThePage() throws IOException {
    Dashboard report = Dashboard.report("hidden");
    report.add(0, status(0.1));
    String html = report.html() + "<style>svg { display: none !important }</style>";
    Path file = Files.writeString(folder.resolve("hidden.html"), html);

    assertThat(render(file.toUri().toString())).contains("<td>no feed</td>");
  }

  @Test
  void aLivePageFollowsTheController() throws Exception {
    Dashboard live = Dashboard.live("c1");
    live.add(1, status(0.1));
    String loaded = live.html();
    live.add(2, status(0.123));
    try (Network network = new Network(Security.NONE, 1);
        HttpPort http = new HttpPort(network, Address.loopback(0), () -> true)) {
      http.route("/", "text/html; charset=utf-8", () -> loaded);
      http.route("/latest", "application/json", live::latestJson);

      assertThat(render("http://" + http.address() + "/")).contains("p99 123 ms, within the goal");
    }
  }

  @Test
  void aLongReportStaysSmallAndKeepsItsWorstSecond() {
    Dashboard report = Dashboard.report("long");
    for (int second = 0; second < 50_000; second++) {
      double from = second % 2;
      report.add(
          second, status(second == 777 ? 0.4321 : 0.1, new Move("ads", from, 1 - from, "jitter")));
    }

    assertThat(report.html()).contains("\"p99_ms\":432.").hasSizeLessThan(200_000);
  }

  /** Returns what the page holds, scripts aside, after three seconds in headless Chromium. */
  private String render(String url) throws IOException {
    List<String> command = new ArrayList<>();
    command.addAll(
        List.of(
            "chromium",
            "--headless",
            "--disable-gpu",
            "--disable-quic",
            "--no-first-run",
            "--disable-background-networking",
            "--disable-component-update",
            "--disable-sync",
            "--user-data-dir=" + folder.resolve("profile"),
            "--virtual-time-budget=3000",
            "--dump-dom",
            url));
    if (System.getProperty("user.name").equals("root")) {
      command.add(1, "--no-sandbox");
    }
    Process chromium =
        new ProcessBuilder(command).redirectError(folder.resolve("chromium.err").toFile()).start();
    try {
      String dom = new String(chromium.getInputStream().readAllBytes(), UTF_8);
      return dom.replaceAll("(?s)<script .*?</script>", "");
    } finally {
      chromium.destroy();
    }
  }
}
