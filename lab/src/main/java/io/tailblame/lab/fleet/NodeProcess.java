package io.tailblame.lab.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.cluster.memory.CacheMemory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The process of one node, through its kills, pauses and restarts. Any thread may call it. */
final class NodeProcess {
  /**
   * A frozen process cannot notice that its parent has died. So a shell does the freezing, and
   * thaws it when its own input ends, whether by {@link #resume} or by the parent's death.
   */
  private static final String FREEZER =
      "trap '' HUP INT TERM PIPE; kill -STOP \"$0\"; echo; read -r line; kill -CONT \"$0\"";

  private static final int LOG_LINES = 15;

  private final ProcessBuilder builder;
  private final Path log;
  private final Path pidFile;
  private @Nullable Process process;
  private @Nullable Process freezer;
  private @Nullable ScratchMemory memory;
  private boolean retired;
  private boolean stopping;
  private long stoppingCpuNanos;
  private long earlierCpuNanos;
  private long earlierCompilingNanos;

  NodeProcess(List<String> command, Path directory, boolean passSecret) {
    this.log = directory.resolve("log");
    this.pidFile = directory.resolve("pid");
    this.builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(log.toFile()));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    if (!passSecret) {
      builder.environment().remove(Setup.SECRET_VARIABLE);
    }
  }

  synchronized void start(Map<String, String> environment) {
    if (isRunning() || retired) {
      return;
    }
    builder.environment().putAll(environment);
    if (memory == null && ScratchMemory.isPossible()) {
      memory = new ScratchMemory();
      builder.environment().put(CacheMemory.VARIABLE, memory.directory.toString());
    }
    try {
      process = builder.start();
      Files.writeString(pidFile, process.pid() + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  synchronized void kill() {
    if (process != null) {
      earlierCpuNanos = cpuNanos();
      earlierCompilingNanos = compilingNanos();
      List<ProcessHandle> helpers = process.descendants().toList();
      process.destroyForcibly().onExit().join();
      helpers.forEach(ProcessHandle::destroyForcibly);
      process = null;
      stopping = false;
      stoppingCpuNanos = 0;
      resume();
    }
  }

  /** Sends SIGTERM, and returns the process to wait for. Call {@link #kill} afterwards. */
  synchronized @Nullable Process terminate() {
    if (process != null) {
      stopping = true;
      stoppingCpuNanos = cpuNanos(process.toHandle());
      // The process's own destroy() would also close its input, which halts it.
      process.toHandle().destroy();
    }
    return process;
  }

  /** Sets the command of its next start. */
  synchronized void setCommand(List<String> command) {
    builder.command(command);
  }

  /** Kills the process, and refuses to start another. */
  synchronized void retire() {
    retired = true;
    kill();
    loseSharedMemory();
  }

  /** Removes the cache file of a node that is not running, as moving to a new machine would. */
  synchronized void loseSharedMemory() {
    if (memory != null) {
      memory.close();
      memory = null;
    }
  }

  synchronized Optional<Path> cacheFile() {
    if (memory == null) {
      return Optional.empty();
    }
    try (Stream<Path> files = Files.walk(memory.directory)) {
      return files.filter(file -> file.toString().endsWith(".cache")).findAny();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  synchronized void pause() {
    if (process == null || freezer != null) {
      return;
    }
    try {
      freezer = new ProcessBuilder("sh", "-c", FREEZER, Long.toString(process.pid())).start();
      if (freezer.getInputStream().read() < 0) {
        throw new IOException("sh could not pause process " + process.pid());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  synchronized void resume() {
    if (freezer == null) {
      return;
    }
    try {
      freezer.getOutputStream().close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    freezer.onExit().join();
    freezer = null;
  }

  private boolean isRunning() {
    return process != null && process.isAlive();
  }

  /** Returns whether the process has ended without being killed from here. */
  synchronized boolean hasDied() {
    return process != null && !process.isAlive() && !stopping;
  }

  /** Returns 0 if there is no process. */
  synchronized long pid() {
    return process == null ? 0 : process.pid();
  }

  /** Returns the processor time so far of all the node's processes, and of those they started. */
  synchronized long cpuNanos() {
    return earlierCpuNanos
        + (process == null ? 0 : Math.max(stoppingCpuNanos, cpuNanos(process.toHandle())));
  }

  private static long cpuNanos(ProcessHandle process) {
    return Stream.concat(Stream.of(process), process.descendants())
        .mapToLong(each -> each.info().totalCpuDuration().orElse(Duration.ZERO).toNanos())
        .sum();
  }

  /** Returns the part of that time which went to the JIT compilers. */
  synchronized long compilingNanos() {
    return earlierCompilingNanos + (process == null ? 0 : Compilers.cpuNanos(process.pid()));
  }

  String endOfLog() {
    try {
      List<String> lines = new String(Files.readAllBytes(log), UTF_8).lines().toList();
      return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_LINES), lines.size()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
