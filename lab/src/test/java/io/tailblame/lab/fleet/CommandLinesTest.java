package io.tailblame.lab.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.lab.scenario.Scenarios;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CommandLinesTest {
  @Test
  void serverWithAMachineToItselfKeepsTheUsualCompilers() throws IOException {
    assertThat(firstServerOn("a", "b", "c", "d"))
        .noneMatch(word -> word.contains("CICompilerCount"));
  }

  @Test
  void serversThatShareAMachineHaveOneOptimiserEach() throws IOException {
    assertThat(firstServerOn("a", "b")).contains("-XX:CICompilerCount=2");
  }

  private static List<String> firstServerOn(String... hosts) throws IOException {
    Layout layout =
        new Layout(
            Scenarios.withEvents(),
            Map.of(Role.SERVER, 4),
            Map.of(Role.SERVER, List.of(hosts)),
            64,
            7000,
            7100);
    Launch launch = new Launch(List.of(), null, List.of(), null);
    Setup setup = new Setup(layout, hosts[0], "tail-blame", true, launch, Set.of());
    return new CommandLines(setup, new FleetFiles(setup, Router.DIRECT))
        .of(Node.server(0), "server-0", Path.of("fleet.yaml"), Path.of("data"));
  }
}
