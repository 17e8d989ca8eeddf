package io.tailblame.audit;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A process that can be signalled and started again. One thread at a time may drive it. */
final class Child {
  private static final int PATIENCE_S = 60;

  final String name;
  final Path directory;
  private final ProcessBuilder builder;
  private final BooleanSupplier answers;
  private final Verdict verdict;
  private final AtomicInteger starts = new AtomicInteger();
  private @Nullable Process process;

  Child(
      Path directory,
      List<String> command,
      Map<String, String> environment,
      BooleanSupplier answers,
      Verdict verdict)
      throws IOException {
    this.name = directory.getFileName().toString();
    this.directory = Files.createDirectories(directory);
    this.answers = answers;
    this.verdict = verdict;
    builder =
        new ProcessBuilder(new ArrayList<>(command))
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(directory.resolve("log").toFile()));
    builder.environment().putAll(environment);
  }

  /** Takes effect at the next start. */
  void use(Release release) {
    builder.command().set(0, release.launcher());
    builder.environment().put("TAILBLAME_LIB", release.jars());
  }

  void start() throws IOException {
    builder.environment().put("AUDIT_PROCESS", name + "." + starts.incrementAndGet());
    process = builder.start();
  }

  /** Any thread may ask. */
  int starts() {
    return starts.get();
  }

  void restart() throws IOException {
    start();
    awaitAnswer();
  }

  void awaitAnswer() throws IOException {
    double giveUp = History.now() + PATIENCE_S * 1000;
    while (!answers.getAsBoolean()) {
      if (!process().isAlive() || History.now() > giveUp) {
        throw new IOException(name + " does not answer; see " + directory);
      }
      Threads.sleep(10);
    }
  }

  void signal(String signal) throws IOException, InterruptedException {
    verdict.check(Promise.CLEAN_EXIT, process().isAlive(), () -> name + " died by itself");
    new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process().pid()).start().waitFor();
  }

  /** Keeps all of its threads to those cores, which are listed as for {@code taskset}. */
  void confine(String cores) throws IOException, InterruptedException {
    var taskset = new ProcessBuilder("taskset", "-apc", cores, Long.toString(process().pid()));
    taskset.redirectOutput(Redirect.DISCARD).redirectError(Redirect.INHERIT).start().waitFor();
  }

  void end(String signal) throws IOException, InterruptedException {
    signal(signal);
    boolean ended = process().waitFor(PATIENCE_S, TimeUnit.SECONDS);
    verdict.check(Promise.CLEAN_EXIT, ended, () -> name + " outlived SIG" + signal);
    process().destroyForcibly().waitFor();
  }

  private Process process() {
    return Objects.requireNonNull(process, "not started");
  }
}
