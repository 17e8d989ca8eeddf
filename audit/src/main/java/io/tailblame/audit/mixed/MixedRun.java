package io.tailblame.audit.mixed;

import io.tailblame.audit.AuditOptions;
import io.tailblame.audit.Hearing;
import io.tailblame.audit.History;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Threads.Task;
import io.tailblame.audit.Upgrade;
import io.tailblame.audit.Verdict;
import java.util.List;
import java.util.SplittableRandom;

/** Starts the mixed fleet, loads it, hits it, lets it settle, and judges the record. */
public final class MixedRun {
  private static final int CALM_MS = 6000;

  /** The parts of a run, in their order. */
  public enum Part {
    FAULTS,
    DEPLOYS,
    HUBS,
    EPISODES,
    RESTORES,
    STAND_INS,
    CRASHES,
    KINDS,
    OMISSIONS
  }

  private final AuditOptions options;

  public MixedRun(AuditOptions options) {
    this.options = options;
  }

  /** Returns the exit code. */
  public int run(List<Part> parts) throws Exception {
    var hearing = new Hearing("the mixed fleet", options);
    History history = hearing.history;
    Verdict verdict = hearing.verdict;

    var seeds = new SplittableRandom(options.seed);
    var fleet = new MixedFleet(hearing.root, options.choices(), history, verdict);
    fleet.start(options.firstRelease());
    var load = new Load(fleet, history, options.seed);
    if (parts.contains(Part.FAULTS) || options.upgradeFrom != null) {
      load.start(seeds.split(), options.readers);
      if (options.upgradeFrom == null) {
        Faults.run(fleet, history, seeds.split(), options.seconds, options.pauseRedis);
      } else {
        Upgrade.run(fleet, options, history, seeds.split(), options.seconds, () -> {});
      }
      settle(fleet, load, history, "the faults");
    }
    if (parts.contains(Part.DEPLOYS)) {
      Deploys.run(fleet, load, history, seeds.split());
    }
    if (parts.contains(Part.HUBS) && fleet.pool) {
      load.start(seeds.split(), options.readers);
      load.ease();
      Hubs.run(fleet, history, seeds.split());
      settle(fleet, load, history, "the hubs");
    }
    if (parts.contains(Part.EPISODES)) {
      episodes(fleet, load, history, verdict, seeds);
    }
    if (parts.contains(Part.RESTORES)) {
      Restores.run(fleet, load, history, verdict);
    }
    // Seeds of their own, so that the part after them keeps the draws of each seed.
    var later = new SplittableRandom(options.seed);
    if (parts.contains(Part.STAND_INS)) {
      StandIns.run(fleet, history, verdict, later.split());
      load.start(later.split(), options.readers);
      Faults.runWithoutRelays(fleet, history, later.split(), options.seconds);
      settle(fleet, load, history, "the stand-ins");
    }
    if (parts.contains(Part.CRASHES)) {
      load.start(later.split(), options.readers);
      load.ease();
      Crashes.run(fleet, load, history, later.split());
      settle(fleet, load, history, "the crashes");
    }
    if (parts.contains(Part.KINDS) && fleet.hasKinds()) {
      Kinds.run(fleet, load, history, verdict, later.split());
    }
    fleet.checkNoFeedAccused();
    if (parts.contains(Part.OMISSIONS)) {
      load.startReading(seeds.split(), options.readers);
      load.ease();
      Omissions.run(fleet, load, history, verdict, seeds.split());
      load.stop();
    }
    Task stopBackends =
        () -> {
          fleet.redis.end("KILL");
          fleet.postgres.crash();
        };
    return hearing.close(fleet, load, stopBackends);
  }

  private void episodes(
      MixedFleet fleet, Load load, History history, Verdict verdict, SplittableRandom seeds)
      throws Exception {
    load.start(seeds.split(), options.readers);
    SecretChange.run(fleet, history, seeds.split());
    fleet.leaks.forgetPooled();
    Faults.blackout(fleet, history, seeds.split());
    Jam.run(fleet, history, verdict, seeds.split());
    load.ease();
    Overload.run(fleet, history, seeds.split());
    settle(fleet, load, history, "the overloads");
    Interruptions.run(fleet, history, seeds.split());
    Herds.run(fleet, history, seeds.split());
    load.startReading(seeds.split(), options.readers);
    Jam.halfMended(fleet, history, seeds.split());
    load.ease();
    Fences.run(fleet, history);
    load.stop();
    Slowdowns.run(fleet, history, seeds.split());
    Strangers.run(fleet, history);
  }

  /** Stops the load, and sees what the faults so far have left behind. */
  private static void settle(MixedFleet fleet, Load load, History history, String after)
      throws Exception {
    Threads.sleep(CALM_MS);
    load.stop();
    new ReadBack(fleet, history).run(after);
    fleet.checkPooled(fleet.servers);
  }
}
