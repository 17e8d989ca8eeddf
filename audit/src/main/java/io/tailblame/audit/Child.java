package io.tailblame.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.io.OutputStream;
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
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A process that can be signalled and started again. One thread at a time may drive it. */
public final class Child {
  private static final int PATIENCE_S = 60;

  public final String name;
  public final Path directory;
  private final ProcessBuilder builder;
  private final BooleanSupplier answers;
  private final Verdict verdict;
  private final AtomicInteger starts = new AtomicInteger();
  private @Nullable Process process;
  private long peakBytes;
  private int startSeconds = PATIENCE_S;

  public Child(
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

  /** Call it once, from {@code main}. */
  static void killAllAtExit() {
    Runnable killAll =
        () -> ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
    Runtime.getRuntime().addShutdownHook(new Thread(killAll));
  }

  public boolean hasLogged(String words) throws IOException {
    return timesLogged(words) > 0;
  }

  public long timesLogged(String words) throws IOException {
    return Files.readString(directory.resolve("log"))
        .lines()
        .filter(line -> line.contains(words))
        .count();
  }

  public static List<String> words(String command) {
    return List.of(command.split(" "));
  }

  /** Runs another program to its end, with the same directory and log. */
  public void runBeside(List<String> command, String input)
      throws IOException, InterruptedException {
    Process other =
        new ProcessBuilder(command)
            .directory(builder.directory())
            .redirectErrorStream(true)
            .redirectOutput(builder.redirectOutput())
            .start();
    try (OutputStream stdin = other.getOutputStream()) {
      stdin.write(input.getBytes(UTF_8));
    }
    if (other.waitFor() != 0) {
      throw new IOException(command + " failed; see " + directory);
    }
  }

  /** Copies one of its directories over another, while it is stopped. */
  public void copy(String from, String to) throws IOException, InterruptedException {
    runBeside(List.of("rm", "-rf", to), "");
    runBeside(List.of("cp", "-a", from, to), "");
  }

  public String id() {
    return builder.command().get(builder.command().indexOf("--id") + 1);
  }

  /** Makes its next process a stranger to the fleet, at the same addresses. */
  void takeNewId() {
    builder.command().set(builder.command().indexOf("--id") + 1, name + "-" + starts());
  }

  /** Takes effect at the next start. */
  public void use(Release release) {
    builder.command().set(0, release.launcher());
    builder.environment().put("TAILBLAME_LIB", release.jars());
  }

  public void start() throws IOException {
    builder.environment().put("AUDIT_PROCESS", name + "." + starts.incrementAndGet());
    process = builder.start();
  }

  /** Any thread may ask. */
  public int starts() {
    return starts.get();
  }

  public void restart() throws IOException {
    start();
    awaitStart();
  }

  void allowStartsOf(int seconds) {
    startSeconds = seconds;
  }

  void awaitStart() throws IOException {
    await(answers, startSeconds);
  }

  public void awaitAnswer() throws IOException {
    await(answers);
  }

  public void await(BooleanSupplier condition) throws IOException {
    await(condition, PATIENCE_S);
  }

  void await(BooleanSupplier condition, int seconds) throws IOException {
    double giveUp = History.now() + seconds * 1000;
    while (!condition.getAsBoolean()) {
      if (!process().isAlive() || History.now() > giveUp) {
        throw new IOException(name + " does not answer; see " + directory);
      }
      Threads.sleep(10);
    }
  }

  /** Its own children get the signal too. */
  public void signal(String signal) throws IOException, InterruptedException {
    verdict.check(Promise.CLEAN_EXIT, process().isAlive(), () -> name + " died by itself");
    String pids =
        Stream.concat(Stream.of(process().toHandle()), process().descendants())
            .map(handle -> Long.toString(handle.pid()))
            .collect(joining(" "));
    new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pids).start().waitFor();
  }

  /** The most memory that any of its ended processes had. */
  long peakBytes() {
    return peakBytes;
  }

  /** Keeps all of its threads to those cores, which are listed as for {@code taskset}. */
  public void confine(String cores) throws IOException, InterruptedException {
    var taskset = new ProcessBuilder("taskset", "-apc", cores, Long.toString(process().pid()));
    taskset.redirectOutput(Redirect.DISCARD).redirectError(Redirect.INHERIT).start().waitFor();
  }

  public void end(String signal) throws IOException, InterruptedException {
    peakBytes = Math.max(peakBytes, 1024 * Long.parseLong(status(process().toHandle(), "VmHWM")));
    signal(signal);
    boolean ended = process().waitFor(PATIENCE_S, TimeUnit.SECONDS);
    verdict.check(Promise.CLEAN_EXIT, ended, () -> name + " outlived SIG" + signal);
    process().destroyForcibly().waitFor();
  }

  /** The first word of a field that Linux keeps for a process, or 0 if it has none. */
  public static String status(ProcessHandle process, String field) {
    try {
      String status = Files.readString(Path.of("/proc/" + process.pid() + "/status"));
      Matcher word = Pattern.compile(field + ":\\s*(\\S+)").matcher(status);
      return word.find() ? word.group(1) : "0";
    } catch (IOException gone) {
      return "0";
    }
  }

  private Process process() {
    return Objects.requireNonNull(process, "not started");
  }
}
