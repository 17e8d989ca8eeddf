package io.tailblame.audit;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History.Answer;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Fetch;
import io.tailblame.audit.History.Footprint;
import io.tailblame.audit.History.Info;
import io.tailblame.audit.History.Page;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** One run: start a fleet, load it, hit it, let it settle, and judge the record. */
@Command(
    name = "scripts/audit",
    description =
        "Exits 0 if every promise was kept, 1 if not, 2 for bad input, 3 if it could not run.",
    showDefaultValues = true)
public final class Audit implements Callable<Integer> {
  private static final int MAX_SECONDS = 300;
  private static final int MAX_READERS = 10;
  private static final int CALM_MS = 6000;

  enum Pool {
    ON,
    OFF
  }

  /** The parts of a run, in their order. */
  enum Part {
    FAULTS,
    DEPLOYS,
    HUBS,
    EPISODES,
    RESTORES,
    OMISSIONS
  }

  @Option(names = "--parts", split = ",", description = "Some of ${COMPLETION-CANDIDATES}.")
  List<Part> parts = List.of(Part.values());

  @Option(names = "--seed", description = "Picks the keys and the faults.")
  long seed = 1;

  @Option(names = "--seconds", description = "How long faults go on, up to " + MAX_SECONDS + ".")
  int seconds = 120;

  @Option(
      names = "--pool",
      paramLabel = "on|off",
      description = "Whether servers read from each other.")
  Pool pool = Pool.ON;

  @Option(
      names = "--readers",
      description = "Connections to each server, up to " + MAX_READERS + ".")
  int readers = MAX_READERS;

  @Option(names = "--tls", description = "Turns on TLS for every port of the fleet.")
  boolean tls;

  @Option(names = "--unnamed", description = "Gives the fleet no name.")
  boolean unnamed;

  @Option(names = "--naming", description = "In an upgrade, names each process as it is replaced.")
  boolean naming;

  @Option(names = "--pause-redis", description = "In place of its other faults, about every 10 s.")
  boolean pauseRedis;

  @Option(
      names = "--upgrade-from",
      paramLabel = "DIR",
      description = "In place of the faults, starts on the release in DIR and upgrades in turn.")
  @Nullable Path upgradeFrom;

  @Option(names = "--help", usageHelp = true, description = "Shows this.")
  boolean help;

  public static void main(String[] args) {
    Runnable killChildren =
        () -> ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
    Runtime.getRuntime().addShutdownHook(new Thread(killChildren));
    System.exit(
        new CommandLine(new Audit())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setExitCodeExceptionMapper(e -> e instanceof CommandLine.ParameterException ? 2 : 3)
            .execute(args));
  }

  @SuppressWarnings("SystemExitOutsideMain")
  static void abort(Exception cause) {
    cause.printStackTrace(System.err);
    System.exit(3);
  }

  @Override
  public Integer call() throws Exception {
    if (seconds < 1 || seconds > MAX_SECONDS || readers < 1 || readers > MAX_READERS) {
      System.err.println(
          "--seconds must be 1 to " + MAX_SECONDS + ", and --readers 1 to " + MAX_READERS);
      return 2;
    }
    Release release = upgradeFrom == null ? Release.current() : Release.in(upgradeFrom);
    if (!Files.isExecutable(Path.of(release.launcher()))) {
      System.err.println("There is no launcher at " + release.launcher());
      return 2;
    }
    Path root = Files.createTempDirectory("tailblame-audit-");
    Instant zero = Instant.now().minusMillis((long) History.now());
    System.out.printf(
        "seed %d, pool %s; logs in %s; times are ms after %s%n", seed, pool, root, zero);
    var history = new History();
    var verdict = new Verdict();
    var seeds = new SplittableRandom(seed);

    if (tls) {
      Certificates.make(root);
    }
    var fleet =
        new Fleet(
            root, pool == Pool.ON, tls, !unnamed && !naming, upgradeFrom != null, history, verdict);
    fleet.start(release);
    var load = new Load(fleet, history);
    if (parts.contains(Part.FAULTS) || upgradeFrom != null) {
      load.start(seeds.split(), readers);
      if (upgradeFrom == null) {
        Faults.run(fleet, history, seeds.split(), seconds, pauseRedis);
      } else {
        Upgrade.run(fleet, release, history, seeds.split(), seconds, naming);
      }
      settle(fleet, load, history, "the faults");
    }
    if (parts.contains(Part.DEPLOYS)) {
      Deploys.run(fleet, load, history, seeds.split());
    }
    if (parts.contains(Part.HUBS) && fleet.pool) {
      load.start(seeds.split(), readers);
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
    for (Server server : fleet.servers) {
      Omissions.checkNoneFound(server.child(), verdict);
    }
    if (parts.contains(Part.OMISSIONS)) {
      load.startReading(seeds.split(), readers);
      load.ease();
      Omissions.run(fleet, load, history, verdict, seeds.split());
      load.stop();
    }
    for (Child child : fleet.product()) {
      fleet.retire(child);
    }
    fleet.redis.end("KILL");
    fleet.postgres.child.end("QUIT");
    for (Server server : fleet.servers) {
      Child child = server.child();
      history.footprints.add(new Footprint(child.name, server.capacityBytes(), child.peakBytes()));
    }

    PageJudge.judge(history, verdict);
    ServerJudge.judge(history, verdict);
    HerdJudge.judge(history, verdict);
    summarise(history);
    System.out.printf(
        "this process stalled for %.0f ms at most, from %.0f; the machine's load is %.1f%n",
        load.longestStallMs,
        load.longestStallFrom,
        ManagementFactory.getOperatingSystemMXBean().getSystemLoadAverage());
    verdict.print(System.out);
    if (upgradeFrom != null) {
      var old = new Verdict();
      PageJudge.judgeOldRelease(history, old);
      for (Promise promise : verdict.broken()) {
        System.out.printf(
            "%s: %,d of those were in pages sent to the old release%n",
            promise, old.violations(promise));
      }
    }
    if (!verdict.broken().isEmpty()) {
      keep(history, root);
      return 1;
    }
    for (Path path : tree(root)) {
      Files.delete(path);
    }
    return 0;
  }

  private void episodes(
      Fleet fleet, Load load, History history, Verdict verdict, SplittableRandom seeds)
      throws Exception {
    load.start(seeds.split(), readers);
    SecretChange.run(fleet, history, seeds.split());
    fleet.leaks.forgetPooled();
    Faults.blackout(fleet, history, seeds.split());
    Jam.run(fleet, history, verdict, seeds.split());
    load.ease();
    Overload.run(fleet, history, seeds.split());
    settle(fleet, load, history, "the overloads");
    Interruptions.run(fleet, history, seeds.split());
    Herds.run(fleet, history, seeds.split());
    load.startReading(seeds.split(), readers);
    Jam.halfMended(fleet, history, seeds.split());
    load.ease();
    Fences.run(fleet, history);
    load.stop();
    Slowdowns.run(fleet, history, seeds.split());
    Strangers.run(fleet, history);
  }

  /** Stops the load, and sees what the faults so far have left behind. */
  private static void settle(Fleet fleet, Load load, History history, String after)
      throws Exception {
    Threads.sleep(CALM_MS);
    load.stop();
    new ReadBack(fleet, history).run(after);
    fleet.checkPooled(fleet.servers);
  }

  private static void summarise(History history) {
    long failed =
        history.pages.stream()
            .flatMap(page -> page.answers().stream())
            .filter(Answer::failed)
            .count();
    System.out.printf(
        "%,d faults, %,d writes, %,d pages, %,d failed lookups, %,d policies, %,d pages shed by one server%n",
        history.faults.stream().filter(fault -> fault.effect() != Effect.OLD_RELEASE).count(),
        history.writes.size(),
        history.pages.size(),
        failed,
        history.infos.stream().map(Info::policy).distinct().count(),
        history.infos.stream().mapToLong(Info::shedPages).max().orElse(0));
    System.out.printf(
        "keys fetched ahead that nobody read: %s; a server took %,d MB at most%n",
        history.fetches.stream()
            .map(Fetch::key)
            .filter(Key::isUnread)
            .collect(groupingBy(Key::backend, counting())),
        history.footprints.stream().mapToLong(Footprint::peakBytes).max().orElse(0) >> 20);
  }

  private static void keep(History history, Path root) throws IOException {
    Files.write(root.resolve("faults"), history.faults.stream().map(Object::toString).toList());
    Files.write(root.resolve("budgets"), history.budgets.stream().map(Object::toString).toList());
    Files.write(
        root.resolve("failed-pages"),
        history.pages.stream().filter(page -> !page.error().isEmpty()).map(Page::brief).toList());
  }

  /** Lists a directory's contents before the directory. */
  private static List<Path> tree(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.sorted(Comparator.reverseOrder()).toList();
    }
  }
}
