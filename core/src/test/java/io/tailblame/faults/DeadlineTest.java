package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.LookupException.Kind;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Page;
import io.tailblame.engine.Round;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every miss of a running server ends by its own backend's deadline, with no slack at all, whatever
 * its backends, feeds and peers do. Pass {@code -Dseed.count=N} to try more seeds.
 */
class DeadlineTest {
  private static final List<String> PEERS = List.of("b", "c", "d");
  private static final List<String> NAMES = List.of("a", "b", "c", "d");
  private static final Map<String, Long> DEADLINES =
      Map.of("quick", 20 * MS, "usual", 500 * MS, "patient", 1500 * MS);

  private final List<Miss> misses = new ArrayList<>();
  private Cell cell;
  private Random random;
  private Server server;
  private long policies;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seed.count", 10));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void noMissOutlivesItsDeadline(long seed) {
    cell = new Cell(seed);
    random = cell.random;
    DEADLINES.keySet().stream().sorted().forEach(cell::addOrigin);
    server = cell.start("a", this::settings);
    PEERS.forEach(name -> cell.start(name, this::settings));
    cell.join();

    for (int step = 0; step < 6000; step++) {
      if (step % 40 == 0) {
        any(faults()).run();
      }
      anyOrigin().write(anyKey());
      sendPage();
      cell.time.pass(random.nextLong(10 * MS));
    }
    cell.time.pass(2 * SECOND);

    assertThat(misses)
        .anyMatch(miss -> miss.value() != null)
        .anyMatch(miss -> miss.failure() != null && miss.failure().kind() == Kind.DEADLINE);
  }

  private BackendSettings settings(BackendSettings defaults) {
    return defaults
        .withDeadlineNanos(DEADLINES.get(defaults.name()))
        .withMaxFetches(any(List.of(2, 256)));
  }

  private List<Runnable> faults() {
    Server anyServer = cell.servers.get(any(NAMES));
    Server peer = cell.servers.get(any(PEERS));
    Backend backend = server.backend(anyOrigin());
    return List.of(
        () -> spoil(anyServer.fetchRequests),
        () -> spoil(anyServer.fetchReplies),
        () -> cell.servers.values().forEach(each -> spoil(each.fetchReplies)),
        () -> spoil(anyServer.feedReplies),
        () -> spoil(cell.peerWire("a", peer.name)),
        () -> spoil(cell.peerWire(peer.name, "a")),
        () -> forAWhile(() -> anyServer.broken = 0.5, () -> anyServer.broken = 0),
        () -> forAWhile(peer.host::pause, () -> peer.host.resume(random)),
        () -> forAWhile(peer.host::kill, () -> restart(peer.name)),
        () ->
            forAWhile(() -> server.pool.setMembers(List.of()), () -> server.pool.setMembers(NAMES)),
        () -> server.engine.replaceBackend(backend.settings(), () -> {}),
        () -> server.engine.changeBackend(settings(backend.settings())),
        () -> backend.drop(Key.of(anyKey())),
        () -> anyOrigin().restart(),
        () -> limitFetches(backend.name()));
  }

  private void restart(String name) {
    cell.start(name, this::settings).pool.setMembers(NAMES);
  }

  private void limitFetches(String backend) {
    var allocation = new Allocation(Allocation.Mode.SHARED, Map.of(), Map.of(backend, 0.1f));
    server.engine.apply(new Policy(new PolicyVersion(++policies, "c", 0), allocation));
  }

  private void spoil(Wire wire) {
    long delayNanos = random.nextLong(2 * SECOND);
    List<Runnable> ways =
        List.of(wire::hold, () -> wire.lose(0.5), () -> wire.delay(0, delayNanos));
    forAWhile(any(ways), wire::heal);
  }

  private void forAWhile(Runnable begin, Runnable end) {
    begin.run();
    cell.time.after(random.nextLong(3 * SECOND), end);
  }

  private void sendPage() {
    Page page = server.engine.openPage();
    Round round = page.round();
    for (int left = random.nextInt(1, 6); left > 0; left--) {
      Backend backend = server.backend(anyOrigin());
      Key key = Key.of(anyKey());
      Miss miss =
          random.nextInt(10) == 0
              ? round.lookupFresh(backend, key)
              : round.lookup(backend, key, new HeapSink());
      if (miss != null) {
        misses.add(miss);
        cell.time.after(
            DEADLINES.get(backend.name()),
            () ->
                cell.require(
                    miss.value() != null || miss.failure() != null,
                    "ended by its deadline",
                    backend.name() + ":" + key));
      }
    }
    round.send(page::close);
  }

  private Origin anyOrigin() {
    return any(List.copyOf(cell.origins.values()));
  }

  private String anyKey() {
    return "k" + random.nextInt(1 + random.nextInt(2000));
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
