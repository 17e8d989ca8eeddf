package io.tailblame.lab.baseline;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.ScenarioReader;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A generated workload with scarce memory, held at one load and with no events, whose fleet can be
 * resized. Its backends have three times their workers, so that no size of fleet overloads them.
 */
public record SteadyScenario(int servers, long cacheBytes, int zones, String workload) {
  private static final Pattern LEFT_OUT =
      Pattern.compile("(?m)^(servers|cache|warmup|duration): .*\\R|(?s:^events:.*)");
  private static final int LEAST_SERVERS_IN_ZONES = 6;

  /** Makes one up. Two seeds in three have three zones, if they have enough servers. */
  public static SteadyScenario of(long seed) {
    String text = ScenarioGenerator.generate(seed, Set.of(ScenarioGenerator.Trait.POOLED));
    Scenario whole = ScenarioReader.read("generated", text.getBytes(UTF_8));
    String workload =
        Pattern.compile("workers: (\\d+)")
            .matcher(LEFT_OUT.matcher(text).replaceAll(""))
            .replaceAll(found -> "workers: " + 3 * Long.parseLong(found.group(1)))
            .replaceFirst("(pages_per_second: \\[\\[0s, \\d+]).*", "$1]");
    boolean zoned = seed % 3 != 0 && whole.servers() >= LEAST_SERVERS_IN_ZONES;
    return new SteadyScenario(whole.servers(), whole.cacheBytes(), zoned ? 3 : 1, workload);
  }

  /** Returns it on another fleet, with any more lines of a scenario file. */
  public Scenario on(int otherServers, long otherCacheBytes, int seconds, String more) {
    String fleet =
        "servers: %d%ncache: %dB%nzones: %d%nduration: %ds%n"
            .formatted(otherServers, otherCacheBytes, zones, seconds);
    return ScenarioReader.read("generated", (fleet + workload + more).getBytes(UTF_8));
  }
}
