package io.tailblame.audit.trial;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.audit.Audit;
import io.tailblame.audit.Child;
import io.tailblame.audit.FreePorts;
import io.tailblame.audit.History;
import io.tailblame.audit.Release;
import io.tailblame.audit.Restart;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Threads.Step;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Runs trials side by side, each in a JVM of its own, so that one which cannot run ends no other.
 */
public final class Lanes {
  /** The flag that tells such a JVM which trial is its own. */
  public static final String OWN_TRIAL = "--own-trial";

  private static final List<String> OUTCOMES = List.of("kept", "BROKEN");

  private Lanes() {}

  /**
   * Prints each trial's report as it ends, and then a line for each. Returns the worst exit code.
   */
  public static int run(List<TrialKind> kinds, int lanes, List<String> arguments) throws Exception {
    Queue<TrialKind> waiting = new ConcurrentLinkedQueue<>(kinds);
    Queue<String> summary = new ConcurrentLinkedQueue<>();
    var worst = new AtomicInteger();
    Step<Integer> lane =
        number -> {
          for (TrialKind kind = waiting.poll(); kind != null; kind = waiting.poll()) {
            double from = History.now();
            int code = runOne(kind, FreePorts.FIRST + number * FreePorts.BLOCK, arguments);
            worst.accumulateAndGet(code, Math::max);
            String outcome = code < OUTCOMES.size() ? OUTCOMES.get(code) : "could not run";
            summary.add(
                "%-18s %3.0f s  %s".formatted(kind, (History.now() - from) / 1000, outcome));
          }
        };
    Threads.forEach(IntStream.range(0, lanes).boxed().toList(), lane).run();
    summary.forEach(System.out::println);
    return worst.get();
  }

  private static int runOne(TrialKind kind, int firstPort, List<String> arguments)
      throws Exception {
    List<String> command = new ArrayList<>(List.of(Release.JAVA));
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        Child.words("-Xms1536m -Xmx1536m -XX:SoftMaxHeapSize=1g -XX:TieredStopAtLevel=1 -cp"));
    command.addAll(
        List.of(Release.AUDIT_CLASS_PATH, Audit.class.getName(), OWN_TRIAL, kind.name()));
    command.addAll(arguments);
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("AUDIT_FIRST_PORT", Integer.toString(firstPort));
    // Their servers have the same ids, so one trial would damage another's cache files.
    builder
        .environment()
        .put(
            Restart.SHARED_MEMORY,
            Files.createDirectories(Restart.sharedMemory().resolve(kind.name())).toString());
    Process trial = builder.start();
    System.out.println(new String(trial.getInputStream().readAllBytes(), UTF_8));
    return Math.min(3, trial.waitFor());
  }
}
