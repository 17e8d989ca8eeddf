package io.tailblame.lab.versus;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.cluster.memory.CacheMemory;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One server under test, as a process held to a few cores. Each is set up as its manual advises for
 * speed, and each gets huge pages, as the sidecar does.
 */
final class Contender implements AutoCloseable {
  private static final Pattern VERSION = Pattern.compile("\\d+\\.\\d+\\.\\d+");
  private static final Pattern LOOKUPS = Pattern.compile("lookups=(\\d+),hits=(\\d+)");
  private static final long START_NANOS = 60_000_000_000L;

  enum Kind {
    TAILBLAME,
    REDIS,
    MEMCACHED
  }

  final String name;
  final Kind kind;
  final Data data;

  /** From launch until it took a connection. */
  final long startNanos;

  private final int port;
  private final Process process;
  private final Path log;
  private final Thread killer;

  private Contender(
      String name,
      Kind kind,
      Data data,
      Cores cores,
      Map<String, String> environment,
      IntFunction<String> arguments,
      List<String> program)
      throws IOException, InterruptedException {
    this.name = name;
    this.kind = kind;
    this.data = data;
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      this.port = free.getLocalPort();
    }
    List<String> command = new ArrayList<>(List.of("taskset", "-c", cores.list()));
    command.addAll(program);
    command.addAll(List.of(arguments.apply(port).split(" ")));
    this.log = Files.createTempFile("versus-", ".log");
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().putAll(environment);
    builder.environment().put(CacheMemory.VARIABLE, CacheMemory.OFF); // It is killed at the end.
    long launchedNanos = System.nanoTime();
    this.process = builder.redirectOutput(log.toFile()).start();
    this.killer = new Thread(process::destroyForcibly);
    Runtime.getRuntime().addShutdownHook(killer);
    awaitPort(launchedNanos);
    this.startNanos = System.nanoTime() - launchedNanos;
  }

  static Contender tailblame(String javaOptions, Data data, Cores cores, long cacheBytes)
      throws IOException, InterruptedException {
    StringBuilder yaml = new StringBuilder("cache: " + cacheBytes + "B\nbackends:\n");
    for (int i = 0; i < Data.BACKENDS; i++) {
      yaml.append(
          "- {name: %s, type: %s, source: {value_bytes: %d}}\n"
              .formatted(Data.backend(i), GeneratedType.NAME, data.valueBytes));
    }
    Path file = Files.writeString(Files.createTempFile("versus-", ".yaml"), yaml);
    file.toFile().deleteOnExit();
    Path launcher = Path.of(System.getProperty("tailblame.home", "."), "tailblame");
    return new Contender(
        ("tailblame " + javaOptions).strip(),
        Kind.TAILBLAME,
        data,
        cores,
        javaOptions.isEmpty() ? Map.of() : Map.of("TAILBLAME_JAVA_OPTS", javaOptions),
        port -> "--id versus --listen " + port,
        List.of(launcher.toString(), "server", file.toString()));
  }

  static Contender redis(String program, int ioThreads, Data data, Cores cores)
      throws IOException, InterruptedException {
    String kind = Path.of(program).getFileName().toString().replace("-server", "");
    return new Contender(
        "%s %s, io-threads %d".formatted(kind, version(program), ioThreads),
        Kind.REDIS,
        data,
        cores,
        Map.of("JE_MALLOC_CONF", "thp:always", "MALLOC_CONF", "thp:always"),
        port ->
            "--port %d --bind 127.0.0.1 --disable-thp no --io-threads %d --io-threads-do-reads yes"
                .formatted(port, ioThreads),
        List.of(program, "--save", ""));
  }

  static Contender memcached(String program, Data data, Cores cores, long cacheBytes)
      throws IOException, InterruptedException {
    return new Contender(
        "memcached " + version(program),
        Kind.MEMCACHED,
        data,
        cores,
        Map.of(),
        port ->
            "-l 127.0.0.1 -p %d -t %d -m %d -L".formatted(port, cores.count(), cacheBytes >> 20),
        List.of(program, "-u", System.getProperty("user.name")));
  }

  Client connect() throws IOException {
    return new Client(port, data, kind == Kind.MEMCACHED);
  }

  /**
   * Returns the sidecar's misses so far. To the others a miss is a wrong reply, which ends a run.
   */
  long misses() throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write("INFO\r\nQUIT\r\n".getBytes(UTF_8));
      return LOOKUPS
          .matcher(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .results()
          .mapToLong(match -> Long.parseLong(match.group(1)) - Long.parseLong(match.group(2)))
          .sum();
    }
  }

  /** Stops or continues a Redis, whose idle I/O threads can spin on the cores that all share. */
  void setPaused(boolean paused) throws IOException, InterruptedException {
    if (kind == Kind.REDIS) {
      String command = "kill -" + (paused ? "STOP " : "CONT ") + process.pid();
      new ProcessBuilder("sh", "-c", command).start().waitFor();
    }
  }

  Duration cpuTime() {
    return process.info().totalCpuDuration().orElseThrow();
  }

  @Override
  public void close() throws IOException {
    process.destroyForcibly().onExit().join();
    Runtime.getRuntime().removeShutdownHook(killer);
    Files.delete(log);
  }

  private void awaitPort(long launchedNanos) throws IOException, InterruptedException {
    while (true) {
      try {
        connect().close();
        return;
      } catch (ConnectException e) {
        if (!process.isAlive() || System.nanoTime() - launchedNanos > START_NANOS) {
          throw new IOException(name + " did not start:\n" + Files.readString(log), e);
        }
        Thread.sleep(5);
      }
    }
  }

  private static String version(String program) throws IOException {
    Process process = new ProcessBuilder(program, "--version").start();
    Matcher version = VERSION.matcher(new String(process.getInputStream().readAllBytes(), UTF_8));
    return version.find() ? version.group() : "";
  }
}
