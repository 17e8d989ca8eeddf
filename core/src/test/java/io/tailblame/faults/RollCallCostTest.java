package io.tailblame.faults;

import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.internal.peer.MessageKind;
import io.tailblame.internal.store.ArenaStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * What the roll call sends in a fleet of three zones. {@code -Dservers=N} prints it for any size.
 */
class RollCallCostTest {
  private static final int SERVERS = Integer.getInteger("servers", 72);
  private static final int FORM_AT = 9;
  private static final int FORM = 4;
  private static final int LONGEST_PLAIN_BYTES = 36;

  private static final class Sent {
    long frames;
    long bytes;
    long proofs;
  }

  private final Cell cell = new Cell(1);
  private final Origin origin = cell.addOrigin("stock");
  private final List<String> fleet =
      IntStream.range(0, SERVERS).mapToObj(rank -> "abc".charAt(rank % 3) + "" + rank).toList();
  private final List<String> zone = fleet.stream().filter(name -> name.startsWith("a")).toList();
  private final Map<String, Sent> sent = new HashMap<>();

  @BeforeEach
  void startAndFill() {
    fleet.forEach(name -> start(name, new ArenaStore(1 << 20).successor()));
    measure("a start");
    assertThat(mean(it -> it.frames)).isLessThan(6L * SERVERS);

    for (Server server : cell.servers.values()) {
      server.drop(origin, "gone");
      server.sendFresh(origin, server.name);
    }
    cell.time.pass(3 * SECOND);
    assertThat(holders()).isEqualTo(SERVERS);
  }

  private void start(String name, ArenaStore store) {
    Server server = cell.start(name, 1, store, settings -> settings);
    server.tap = frame -> count(name, frame);
    server.placeAmong(fleet);
  }

  private void count(String sender, byte[] frame) {
    MessageKind kind = MessageKind.of(frame[0]);
    if ((kind == MessageKind.DROP || kind == MessageKind.DROPS_HEARD) && frame[FORM_AT] == FORM) {
      Sent its = sent.computeIfAbsent(sender, unused -> new Sent());
      its.frames++;
      its.bytes += frame.length;
      its.proofs += frame.length > LONGEST_PLAIN_BYTES ? 1 : 0;
    }
  }

  private void restart(List<String> names) {
    List<ArenaStore> kept = names.stream().map(name -> cell.servers.get(name).crash()).toList();
    cell.servers.values().forEach(server -> names.forEach(server.pool::unreachable));
    IntStream.range(0, names.size()).forEach(rank -> start(names.get(rank), kept.get(rank)));
  }

  private void measure(String event) {
    sent.clear();
    cell.time.pass(5 * SECOND + SERVERS * SECOND / 50);
    if (System.getProperty("servers") != null) {
      System.out.printf(
          "%s: each of %d servers sent %d frames and %d bytes, with %d proofs%n",
          event, SERVERS, mean(it -> it.frames), mean(it -> it.bytes), mean(it -> it.proofs));
    }
  }

  private long mean(ToLongFunction<Sent> count) {
    return sent.values().stream().mapToLong(count).sum() / SERVERS;
  }

  private long holders() {
    return cell.servers.values().stream().filter(it -> !it.peek(origin, it.name).isEmpty()).count();
  }

  @Test
  void aFleetAtRestSendsNothingAndAZoneThatReturnsAsksForFewProofs() {
    measure("rest");
    assertThat(sent).isEmpty();

    zone.forEach(name -> cell.servers.get(name).host.pause());
    cell.time.pass(3 * SECOND);
    zone.forEach(name -> cell.servers.get(name).host.resume(cell.random));
    measure("a zone's pause");
    assertThat(mean(it -> it.frames)).isLessThan(20);

    restart(zone);
    measure("a zone's restart");
    assertThat(mean(it -> it.proofs)).isLessThan(10);
    assertThat(holders()).isEqualTo(SERVERS);
  }

  @Test
  void aFleetThatHadLostAServerBeforeItAllStalledKeepsItsEntries() {
    Server lost = cell.servers.get(fleet.get(0));
    List<Server> rest = fleet.stream().skip(1).map(cell.servers::get).toList();
    lost.host.kill();
    rest.forEach(server -> server.pool.unreachable(lost.name));
    cell.time.pass(3 * SECOND);

    rest.forEach(server -> server.host.pause());
    cell.time.pass(3 * SECOND);
    rest.forEach(server -> server.host.resume(cell.random));
    cell.time.pass(4 * SECOND);

    assertThat(rest).noneMatch(server -> server.peek(origin, server.name).isEmpty());
  }

  @Test
  void afterEveryServerHasCrashedOnlyAFewHearAllTheOthers() {
    restart(fleet);
    measure("a crash of all");

    assertThat(mean(it -> it.proofs)).isLessThan(45 + SERVERS / 20);
    assertThat(holders()).isEqualTo(SERVERS);
  }
}
