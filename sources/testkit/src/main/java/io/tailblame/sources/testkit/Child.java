package io.tailblame.sources.testkit;

import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A server process on a loopback port, which can be killed, paused and started again with its data.
 * Its directory is deleted when it is closed, or when this JVM exits. Any thread may call it.
 */
public class Child implements AutoCloseable {
  static final boolean ROOT = System.getProperty("user.name").equals("root");

  /** Where install-test-tools puts what Debian lacks. */
  public static final Path TOOLS =
      Path.of(ROOT ? "/opt" : System.getProperty("user.home") + "/.cache", "tailblame");

  private final Path directory;
  private final int port = freePort();

  @SuppressWarnings("this-escape") // The thread runs only as the JVM exits.
  private final Thread cleanUp = new Thread(this::discard);

  private List<String> command = List.of();
  private @Nullable Process process;

  public Child() {
    try {
      directory = Files.createTempDirectory("tailblame-");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Runtime.getRuntime().addShutdownHook(cleanUp);
  }

  public final Path directory() {
    return directory;
  }

  public final int port() {
    return port;
  }

  /** Runs a command that listens on {@link #port}, and waits until it is ready. */
  public final synchronized void start(List<String> newCommand) {
    command = newCommand;
    restart();
  }

  /** Kills the process if it is running, and runs the same command again. */
  public final synchronized void restart() {
    kill();
    Process started = launch(command);
    process = started;
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(20))
        .until(() -> !started.isAlive() || ready());
    if (!started.isAlive()) {
      throw new IllegalStateException(command + " ended:\n" + output());
    }
  }

  /** Ends the process and its children as a crash would. */
  public final synchronized void kill() {
    if (process != null) {
      pause(); // So that it can start no more children.
      List<ProcessHandle> family = family();
      family.forEach(ProcessHandle::destroyForcibly);
      process.onExit().join();
      await()
          .pollInterval(Duration.ofMillis(10))
          .until(() -> family.stream().allMatch(Child::gone));
      process = null;
    }
  }

  public final synchronized void pause() {
    signal("STOP");
  }

  public final synchronized void resume() {
    signal("CONT");
  }

  /** Returns everything that the process has printed. */
  public final String output() {
    try {
      return Files.readString(directory.resolve("output"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public final void close() {
    discard();
    Runtime.getRuntime().removeShutdownHook(cleanUp);
  }

  boolean ready() {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return socket.isConnected();
    } catch (IOException e) {
      return false;
    }
  }

  /** Stops the process for good. */
  void stop() {
    kill();
  }

  /** Runs a program to its end, with its output added to the server's. */
  final void run(List<String> program) {
    if (launch(program).onExit().join().exitValue() != 0) {
      throw new IllegalStateException(program + " failed:\n" + output());
    }
  }

  /** Returns the command that runs a class from this JVM's class path, in a small heap. */
  public static List<String> java(Class<?> main) {
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .collect(Collectors.joining(File.pathSeparator));
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    // As the launcher does. Java 24 and later would write a warning, even to a pipe that is full.
    String nativeAccess = "--enable-native-access=ALL-UNNAMED";
    return List.of(
        java, "-Xmx256m", "-XX:+UseSerialGC", nativeAccess, "-cp", classPath, main.getName());
  }

  /** Copies a directory that is beside {@code data}, or is it, over another. */
  public final void copy(String from, String to) {
    run(List.of("rm", "-rf", to));
    run(List.of("cp", "-a", from, to));
  }

  /** Looks for a program on the PATH, and then in the other directories. */
  static Path find(String program, Stream<Path> others) {
    return Stream.concat(
            Stream.of(System.getenv("PATH").split(File.pathSeparator)).map(Path::of), others)
        .map(place -> place.resolve(program))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException(program + " is not installed"));
  }

  private Process launch(List<String> program) {
    try {
      return new ProcessBuilder(program)
          .directory(directory.toFile())
          .redirectErrorStream(true)
          .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("output").toFile()))
          .start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void signal(String name) {
    // A child may end by itself meanwhile, so the exit status means nothing.
    List<String> kill = new ArrayList<>(List.of("sh", "-c", "kill -" + name + " \"$@\"", "sh"));
    family().forEach(member -> kill.add(Long.toString(member.pid())));
    launch(kill).onExit().join();
  }

  private List<ProcessHandle> family() {
    return process == null
        ? List.of()
        : Stream.concat(Stream.of(process.toHandle()), process.descendants()).toList();
  }

  /** An orphan that nothing reaps still counts as alive, but it has no command any more. */
  private static boolean gone(ProcessHandle member) {
    return !member.isAlive() || member.info().command().isEmpty();
  }

  private synchronized void discard() {
    stop();
    try (Stream<Path> files = Files.walk(directory)) {
      files.sorted(Comparator.reverseOrder()).forEach(file -> file.toFile().delete());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a port that no other test gets while this JVM runs. */
  public static int freePort() {
    return PortClaims.claim();
  }
}
