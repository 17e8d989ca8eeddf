package io.tailblame.lab.bench;

import io.tailblame.allocator.Allocators;
import io.tailblame.lab.app.App;
import io.tailblame.lab.chaos.Chaos;
import io.tailblame.lab.chaos.Disturbance;
import io.tailblame.lab.flags.RunFlags;
import io.tailblame.lab.fleet.Layout;
import io.tailblame.lab.fleet.Setup;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.ScenarioReader;
import io.tailblame.server.config.ConfigException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code bench} command. */
@Command(name = "bench", description = "Runs a scenario on real processes, checking every reply.")
public final class BenchCommand implements Callable<Integer> {
  /** More than a server's usual limit, since here they all start at once and share the cores. */
  private static final int REHEARSAL_SECONDS = 60;

  @Parameters(paramLabel = "SCENARIO", description = "The scenario file.")
  private Path file = Path.of("");

  @Mixin private RunFlags flags = new RunFlags();
  @Mixin private FleetFlags fleet = new FleetFlags();

  @Option(
      names = "--chaos",
      description = "Kills, pauses and cuts off processes throughout, as the seed decides.")
  private boolean chaos;

  @Option(
      names = "--embedded",
      description = "Runs each server inside the process that makes its pages, as an app would.")
  private boolean embedded;

  @Option(
      names = "--rival",
      paramLabel = "NAME",
      description = "As --embedded, but with caffeine+memcached or hazelcast as the cache.")
  private @Nullable String rival;

  @Option(
      names = "--near-share",
      paramLabel = "SHARE",
      description = "With --rival: the part of the memory for each app's own copies.")
  private @Nullable Double nearShare;

  @Option(
      names = "--faketime",
      paramLabel = "FILE",
      description = "libfaketimeMT.so.1, with which --chaos also makes wall clocks jump.")
  private @Nullable Path faketime;

  @Option(
      names = "--slack",
      paramLabel = "T",
      description = "How long past its deadline a reply may arrive. Default: 100ms.")
  private @Nullable String slack;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Scenario scenario = flags.applyTo(ScenarioReader.read(file));
    String policy = flags.policy(Allocators.NAMES);
    long slackNanos = slack == null ? Bench.USUAL_SLACK_NANOS : RunFlags.nanos("--slack", slack);
    if (chaos && (embedded || rival != null)) {
      throw new ConfigException("--embedded and --rival cannot be used with --chaos");
    }
    if (rival != null) {
      fleet.embedRival(scenario, rival, nearShare);
    } else if (nearShare != null) {
      throw new ConfigException("--near-share: give it with --rival");
    } else if (embedded) {
      fleet.embed(scenario, App.TAILBLAME, 0);
    }
    if (chaos) {
      fleet.suitChaos(scenario);
    }
    Setup setup = fleet.setup(scenario, Layout.LOOPBACK, policy, flags.pooled());
    return new Bench(setup, disturbance(setup.layout()), slackNanos, REHEARSAL_SECONDS).run(flags);
  }

  private Disturbance disturbance(Layout layout) throws IOException {
    if (faketime != null && !(chaos && Files.isRegularFile(faketime))) {
      throw new ConfigException("--faketime: give it with --chaos, and name the library's file");
    }
    if (chaos && layout.isSpread()) {
      throw new ConfigException("--chaos: it needs the whole fleet on this machine");
    }
    return chaos ? new Chaos(layout.scenario(), faketime) : Chaos.splitsOf(layout.scenario());
  }
}
