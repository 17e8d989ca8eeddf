package io.tailblame.lab.rival;

import io.tailblame.lab.fleet.AppPlan;
import io.tailblame.lab.load.AppCache;
import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.scenario.Event;
import io.tailblame.lab.scenario.PageKind;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.server.config.ConfigException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The rivals and their settings. Most are JVM options, so that {@code --java-option} can replace
 * them. journal/rivals.md has the trials.
 */
public enum Rival {
  CAFFEINE_MEMCACHED(
      "caffeine+memcached",
      0.6,
      "-Drival.protocol=ascii",
      "-Drival.tickMicros=0",
      // Fewer misses where memory is scarce and values compress, for more processor time.
      "-Drival.zstd=false",
      "-Drival.copyInEachZone=true",
      "-Drival.askAnotherZone=true",
      "-XX:-UseG1GC",
      "-XX:+UseParallelGC",
      "-XX:MaxGCPauseMillis=200"),

  HAZELCAST(
      "hazelcast",
      0.25,
      "-Drival.eviction=LFU",
      "-Drival.offload=true",
      "-Drival.partitionsEach=50",
      "-Dhazelcast.io.thread.count=1",
      "-Dhazelcast.operation.response.thread.count=0",
      "-Dhazelcast.event.thread.count=1",
      // With less, Hazelcast would start a thread for every callback.
      "-Djava.util.concurrent.ForkJoinPool.common.parallelism=2",
      // Its manual asks for these, for speed.
      "--add-modules=java.se",
      "--add-exports=java.base/jdk.internal.ref=ALL-UNNAMED",
      "--add-opens=java.base/java.lang=ALL-UNNAMED",
      "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
      "--add-opens=java.management/sun.management=ALL-UNNAMED",
      "--add-opens=jdk.management/com.sun.management.internal=ALL-UNNAMED");

  private static final String NEAR_SHARE = "rival.nearShare";

  /** Undoes the options that suit only a cache which is off the heap. */
  private static final List<String> COLLECTOR =
      List.of("-XX:MaxGCPauseMillis=30", "-XX:G1HeapRegionSize=0");

  private final String label;
  private final double usualNearShare;
  private final String options;

  Rival(String label, double usualNearShare, String... options) {
    this.label = label;
    this.usualNearShare = usualNearShare;
    this.options = String.join(" ", options);
  }

  public static Rival named(String label) {
    for (Rival rival : values()) {
      if (rival.label.equals(label)) {
        return rival;
      }
    }
    throw new ConfigException(
        "--rival: cannot use '" + label + "'; write caffeine+memcached or hazelcast");
  }

  /** Refuses a run that it cannot make fairly. */
  public void check(Scenario scenario) {
    if (Rival.class.getResource("/com/hazelcast/core/Hazelcast.class") == null) {
      throw new ConfigException("--rival: the archive has no rivals; run it from a checkout");
    }
    if (!scenario.backends().stream().allMatch(BackendSpec::feed)) {
      throw new ConfigException("--rival: every backend needs a feed");
    }
    if (scenario.pages().kinds().stream().anyMatch(PageKind::fresh)) {
      throw new ConfigException(
          "--rival: a rival has no fresh reads; remove 'fresh' from the pages");
    }
    if (scenario.pages().kinds().stream()
        .anyMatch(kind -> kind.deadlineNanos() != scenario.deadlineNanos())) {
      throw new ConfigException(
          "--rival: a rival has one deadline; remove 'deadline' from the pages");
    }
    if (scenario.relays() > 0) {
      throw new ConfigException("--rival: a rival has no relays; remove the relays_down events");
    }
    if (this == HAZELCAST
        && scenario.events().stream()
            .anyMatch(event -> event.effect().playedAs() == Event.Effect.RESTART_SERVERS)) {
      throw new ConfigException(
          "--rival: hazelcast runs with no backups, so no server may be lost");
    }
  }

  /** Returns the part of the cache's memory that is best given to each app's own copies. */
  public double usualNearShare() {
    return usualNearShare;
  }

  /** Returns the part of the cache's memory that lies on the app's heap. */
  public double heapShare(double nearShare) {
    return this == HAZELCAST ? 1 : nearShare;
  }

  public List<String> javaOptions(double nearShare) {
    List<String> all = new ArrayList<>(COLLECTOR);
    all.addAll(List.of(options.split(" ", -1)));
    all.add("-D" + NEAR_SHARE + "=" + nearShare);
    return all;
  }

  /** Opens it, in an app that was given {@link #javaOptions}. */
  public AppCache open(AppPlan plan) throws IOException {
    long bytes = plan.layout().scenario().cacheBytes();
    long nearBytes = (long) (bytes * Double.parseDouble(System.getProperty(NEAR_SHARE)));
    return switch (this) {
      case CAFFEINE_MEMCACHED -> new CaffeineMemcached(plan, nearBytes, bytes - nearBytes);
      case HAZELCAST -> new HazelcastMember(plan, nearBytes, bytes - nearBytes);
    };
  }
}
