package io.tailblame.audit;

import io.tailblame.audit.Fleet.Choices;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that every part takes. */
public final class AuditOptions {
  private static final int MAX_SECONDS = 300;
  private static final int MAX_READERS = 10;

  public enum Pool {
    ON,
    OFF
  }

  @Option(names = "--seed", description = "Picks the keys and the faults.")
  public long seed = 1;

  @Option(
      names = "--seconds",
      description =
          "How long the faults of `faults` and `stand-ins` go on, up to " + MAX_SECONDS + ".")
  public int seconds = 120;

  @Option(
      names = "--pool",
      paramLabel = "on|off",
      description = "Whether servers read from each other.")
  public Pool pool = Pool.ON;

  @Option(
      names = "--readers",
      description = "Connections to each of the mixed fleet's servers, up to " + MAX_READERS + ".")
  public int readers = MAX_READERS;

  @Option(names = "--tls", description = "Turns on TLS for every port of the fleet.")
  public boolean tls;

  @Option(names = "--unnamed", description = "Gives the fleet no name.")
  boolean unnamed;

  @Option(names = "--naming", description = "In an upgrade, names each process as it is replaced.")
  public boolean naming;

  @Option(names = "--pause-redis", description = "In place of its other faults, about every 10 s.")
  public boolean pauseRedis;

  @Option(
      names = "--upgrade-from",
      paramLabel = "DIR",
      description = "In place of the faults, starts on the release in DIR and upgrades in turn.")
  public @Nullable Path upgradeFrom;

  @Option(
      names = "--plant",
      description = "Gives each trial's fleet a bound of a minute, so that the trial must fail.")
  public boolean plant;

  /** Says what is wrong with them, if anything is. */
  public Optional<String> mistake() {
    if (seconds < 1 || seconds > MAX_SECONDS || readers < 1 || readers > MAX_READERS) {
      return Optional.of(
          "--seconds must be 1 to " + MAX_SECONDS + ", and --readers 1 to " + MAX_READERS);
    }
    String launcher = firstRelease().launcher();
    return Files.isExecutable(Path.of(launcher))
        ? Optional.empty()
        : Optional.of("There is no launcher at " + launcher);
  }

  public Release firstRelease() {
    return upgradeFrom == null ? Release.current() : Release.in(upgradeFrom);
  }

  public Choices choices() {
    return new Choices(pool == Pool.ON, tls, !unnamed && !naming, upgradeFrom != null);
  }
}
