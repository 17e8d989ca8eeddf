package io.tailblame.audit;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History.Answer;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Fetch;
import io.tailblame.audit.History.Footprint;
import io.tailblame.audit.History.Info;
import io.tailblame.audit.History.Lag;
import io.tailblame.audit.History.Page;
import io.tailblame.audit.Threads.Task;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** One fleet's directory and record, from its start to its verdict. */
public final class Hearing {
  public final Path root = Files.createTempDirectory("tailblame-audit-");
  public final History history = new History();
  public final Verdict verdict = new Verdict();

  private final AuditOptions options;

  public Hearing(String name, AuditOptions options) throws IOException {
    this.options = options;
    Instant zero = Instant.now().minusMillis((long) History.now());
    System.out.printf(
        "%s: seed %d, pool %s; logs in %s; times are ms after %s%n",
        name, options.seed, options.pool, root, zero);
  }

  /**
   * Stops the fleet, prints the verdict, and returns the exit code. It keeps the logs if that is 1.
   */
  public int close(Fleet fleet, Callers load, Task stopBackends) throws Exception {
    for (Child child : fleet.product()) {
      fleet.retire(child);
    }
    stopBackends.run();
    for (Server server : fleet.servers) {
      Child child = server.child();
      history.footprints.add(new Footprint(child.name, server.capacityBytes(), child.peakBytes()));
    }

    PageJudge.judge(history, verdict);
    KindJudge.judge(history, verdict);
    ServerJudge.judge(history, verdict);
    HerdJudge.judge(history, verdict);
    summarise();
    load.printStalls();
    printLags();
    verdict.print(System.out);
    if (options.upgradeFrom != null) {
      var old = new Verdict();
      PageJudge.judgeOldRelease(history, old);
      for (Promise promise : verdict.broken()) {
        System.out.printf(
            "%s: %,d of those were in pages sent to the old release%n",
            promise, old.violations(promise));
      }
    }
    if (!verdict.passed()) {
      keep();
      return 1;
    }
    for (Path path : tree(root)) {
      Files.delete(path);
    }
    return 0;
  }

  private void summarise() {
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

  private void printLags() {
    history.lags.stream()
        .max(Comparator.comparingDouble(Lag::millis))
        .ifPresent(
            worst ->
                System.out.printf(
                    "its services dated %,d requests over %.0f ms late; the worst by %.0f ms, at %.0f%n",
                    history.lags.size(), Lag.NOTED_MS, worst.millis(), worst.dated()));
  }

  private void keep() throws IOException {
    Files.write(root.resolve("lags"), history.lags.stream().map(Object::toString).toList());
    Files.write(root.resolve("violations"), verdict.evidence());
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
