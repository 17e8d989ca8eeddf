package io.tailblame.audit.trial;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.audit.Backend;
import io.tailblame.audit.Child;
import io.tailblame.audit.Client;
import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.Hearing;
import io.tailblame.audit.History;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Read;
import io.tailblame.audit.History.Use;
import io.tailblame.audit.Key;
import io.tailblame.audit.Link;
import io.tailblame.audit.Origin;
import io.tailblame.audit.Promise;
import io.tailblame.audit.Release;
import io.tailblame.audit.SqlServer;
import io.tailblame.audit.Striker;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Threads.Task;
import io.tailblame.audit.Verdict;
import io.tailblame.audit.Writer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * What a trial's pieces share, and the faults that they have in common. One thread makes the
 * faults.
 */
final class Stage {
  /** Readers watch these keys, and only faults write them. */
  private static final int RESERVED_KEYS = 20;

  private static final int RACING_KEYS = 1000;

  final Path root;
  final History history;
  final Verdict verdict;
  final Backend backend;
  final TrialFleet fleet;
  final Striker striker;

  /**
   * Only one server gets fresh reads meanwhile, since they make a server look for a new primary.
   */
  volatile boolean failingOver;

  private final List<Task> stops = new ArrayList<>();
  private @Nullable Writer writer;
  private volatile String pausedAt = "";
  private int firstUnread = Backend.WARM_KEYS + 1;

  Stage(Hearing hearing, TrialFleet fleet, Backend backend, SplittableRandom random) {
    root = hearing.root;
    history = hearing.history;
    verdict = hearing.verdict;
    this.backend = backend;
    this.fleet = fleet;
    striker = new Striker(history, random);
  }

  void sendWritesTo(Origin origin) {
    writer = new Writer(backend, origin, history);
  }

  Writer writer() {
    return Objects.requireNonNull(writer, "no piece takes writes");
  }

  /** A program from the audit's own jars, which is ready once it listens on that port. */
  Child javaProgram(String name, int port, String classPath, String mainAndArguments)
      throws IOException {
    Path directory = root.resolve(name);
    List<String> command =
        new ArrayList<>(List.of(Release.JAVA, fleet.hostsOption(directory), "-cp", classPath));
    command.addAll(
        Child.words("-Xmx384m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 " + mainAndArguments));
    var child = new Child(directory, command, Map.of(), () -> listens(port), verdict);
    atEnd(() -> child.end("KILL"));
    return child;
  }

  static boolean listens(int port) {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return socket.isConnected();
    } catch (IOException e) {
      return false;
    }
  }

  void atEnd(Task stop) {
    stops.add(0, stop);
  }

  void stopAll() throws Exception {
    for (Task stop : stops) {
      stop.run();
    }
  }

  /** Longer than the bound, since a shorter fault could make no value stale. */
  double outageMs() {
    return backend.boundMs() + striker.random.nextDouble(1000, 3000);
  }

  void waitOutAnOutage() {
    Threads.sleep(outageMs());
  }

  Task kill(Child child) {
    return () -> striker.end(child, "KILL", Effect.NONE, outageMs());
  }

  Task crash(SqlServer server) {
    return () ->
        striker.hold(
            server.child.name,
            "crashed",
            Effect.NONE,
            outageMs(),
            server::crash,
            server.child::restart);
  }

  Task pause(Child child) {
    return () -> striker.pause(child, Effect.NONE, outageMs());
  }

  Task cut(List<String> callers, String from, List<Circuit> circuits) {
    List<Link> links =
        circuits.stream().flatMap(circuit -> circuit.from(callers).stream()).toList();
    return () -> striker.cut(callers.toString(), from, links, Effect.NONE, outageMs());
  }

  /** Marks a fault as one of the source, which excuses failed lookups. */
  Task ofSource(Task fault) {
    return () -> striker.during(backend.host(), "down", Effect.BACKEND_DOWN, fault);
  }

  Task misbehave(String how, Task begin, Task undo) {
    return () -> striker.hold(backend.host(), how, Effect.BACKEND_DOWN, outageMs(), begin, undo);
  }

  /** A service drops its connections and stops listening, or is cut off. */
  List<Task> serviceFaults(Circuit circuit, Task close, Task listen) {
    return List.of(
        misbehave("closed", close, listen),
        ofSource(cut(TrialFleet.names(fleet.servers), "the service", List.of(circuit))));
  }

  /** Returns keys that no server has been asked for. */
  List<Key> unreadKeys(int count) {
    firstUnread += count;
    return Key.range(backend, firstUnread - count, count);
  }

  List<Key> reservedKeys() {
    return Key.range(backend, TrialLoad.WRITTEN_KEYS + 1, RESERVED_KEYS);
  }

  /** Runs a fault that may take the data back, while keys that every server holds are written. */
  void rewind(Task fault, Writer.Contents contents) throws Exception {
    List<Key> racing = unreadKeys(RACING_KEYS);
    read(Read.PLAIN, racing, fleet.servers);
    writer().rewind(fault, racing, contents);
    Thread reader =
        Threads.start(
            () -> {
              read(Read.PLAIN, racing, fleet.servers);
              Threads.sleep(backend.boundMs());
              read(Read.PLAIN, racing, fleet.servers);
            });
    atEnd(reader::join);
  }

  /** Stops some writers at that {@link #step}, while the others overtake them. */
  Task pauseWriters(String step) {
    return () -> {
      pausedAt = step;
      Thread writes = Threads.start(Threads.forEach(reservedKeys(), writer()::write));
      striker.hold(
          "writers", "paused " + step, Effect.NONE, outageMs(), () -> {}, () -> pausedAt = "");
      writes.join();
    };
  }

  /** A writer's thread calls this as it comes to that step of a write. */
  void step(String step, Key key) {
    while (pausedAt.equals(step) && reservedKeys().contains(key)) {
      Threads.sleep(5);
    }
  }

  /**
   * Runs a task, and reads those keys from each of those servers. Returns their fetches over both
   * steps.
   */
  long fetchesToRead(List<Key> keys, List<Server> servers, Task first) throws Exception {
    long before = total(servers, Use::fetches);
    first.run();
    read(Read.PLAIN, keys, servers);
    return total(servers, Use::fetches) - before;
  }

  void read(Read how, List<Key> keys, List<Server> servers) {
    for (Server server : servers) {
      try (Client client = fleet.client(server)) {
        for (int from = 0; from < keys.size(); from += TrialLoad.SWEEP_KEYS) {
          List<Key> page = keys.subList(from, Math.min(keys.size(), from + TrialLoad.SWEEP_KEYS));
          history.pages.addAll(client.read(how, List.of(page)));
        }
      }
    }
  }

  void drop(String key, Server server) {
    try (Client client = fleet.client(server)) {
      boolean taken = client.call("TB.DROP", key.getBytes(UTF_8)).isPresent();
      verdict.check(Promise.DROP, taken, () -> "the drop of " + key + " was refused");
    }
  }

  long total(List<Server> servers, ToLongFunction<Use> count) {
    long total = 0;
    for (Server server : servers) {
      try (Client client = fleet.client(server)) {
        total +=
            count.applyAsLong(
                client.info().map(info -> info.uses().get(backend.label)).orElseThrow());
      }
    }
    return total;
  }
}
