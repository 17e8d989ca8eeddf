package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one server sends to a fleet in three zones, whose other servers only answer. */
class PingsTest {
  private static final long RUN = 7;
  private static final long QUICK = MILLISECONDS.toNanos(1);
  private static final long SLOW = MILLISECONDS.toNanos(300);
  private static final long NEVER = SECONDS.toNanos(10_000);

  private record Pong(long dueNanos, String from, long token) {}

  private final PriorityQueue<Pong> pongs =
      new PriorityQueue<>(Comparator.comparingLong(Pong::dueNanos).thenComparing(Pong::from));
  private final Members members = new Members("self", RUN, 1, this::carry, new Frame(), () -> 0);
  private ToLongFunction<String> tripNanos = name -> QUICK;
  private long tickNanos = StallHistory.TICK_NANOS;
  private long nowNanos = SECONDS.toNanos(100);
  private int frames;

  private void join(int servers) {
    List<String> cell = new ArrayList<>();
    Map<String, String> others = new HashMap<>();
    for (int i = 1; i < servers; i++) {
      if (i % 3 == 0 && cell.size() < 40) {
        cell.add("z0-" + i);
      } else {
        others.put("z" + i % 3 + "-" + i, "z" + i % 3);
      }
    }
    members.enter(Phase.SERVING, nowNanos);
    members.set(cell, "z0", others, nowNanos);
    pass(20);
  }

  private void carry(String to, Frame frame) {
    frames++;
    if (frame.kind() == MessageKind.PING) {
      long token = ByteBuffer.wrap(frame.array()).getLong(1);
      pongs.add(new Pong(nowNanos + tripNanos.applyAsLong(to), to, token));
    }
  }

  /** Lets some seconds pass, and returns the frames that the server sent in each. */
  private double pass(int seconds) {
    int before = frames;
    for (long end = nowNanos + SECONDS.toNanos(seconds); nowNanos < end; ) {
      long dueNanos = nowNanos + tickNanos;
      while (!pongs.isEmpty() && pongs.peek().dueNanos() <= dueNanos) {
        deliver(pongs.remove());
      }
      nowNanos = dueNanos;
      members.tick(nowNanos);
    }
    return (frames - before) / (double) seconds;
  }

  private void deliver(Pong pong) {
    Peer sender = new Peer(pong.from());
    sender.run = 1;
    sender.phase = Phase.SERVING;
    sender.capacityBytes = 1;
    Frame frame = new Frame();
    frame.begin(MessageKind.PONG).putLong(pong.token());
    PeerStatus.of(sender, RUN, true).writeTo(frame);
    nowNanos = pong.dueNanos();
    ByteBuffer in = ByteBuffer.wrap(frame.array(), 1, frame.length() - 1);
    members.onStatus(pong.from(), MessageKind.PONG, in, nowNanos);
  }

  private long holders(String zone) {
    return members.homes().holders.servers().stream()
        .filter(it -> it.name.startsWith(zone))
        .count();
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 500, 1000})
  void aServerAtRestSendsTwoPingsASecondInAFleetOfAnySize(int servers) {
    join(servers);

    assertThat(pass(60)).isEqualTo(2);
    assertThat(holders("z")).isEqualTo(servers - 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 500, 1000})
  void aSlowNetworkIsPingedNoMoreThanAtRestAndSweptAtOnceWhenItHeals(int servers) {
    tripNanos = name -> SLOW;
    join(servers);

    assertThat(pass(30)).isLessThanOrEqualTo(4);
    assertThat(members.peers()).noneMatch(peer -> members.isGone(peer, nowNanos));

    tripNanos = name -> QUICK;
    pass(3);
    assertThat(holders("z")).isEqualTo(servers - 1);
    assertThat(pass(10)).isLessThanOrEqualTo(4);
  }

  @Test
  void aLostZoneIsPingedWithinTheBudgetAndTakenBackAtOnce() {
    join(1000);

    tripNanos = name -> name.startsWith("z1") ? NEVER : QUICK;
    pongs.removeIf(pong -> pong.from().startsWith("z1"));
    Set<Homes> made = new HashSet<>();
    for (Peer peer : members.peers()) {
      if (peer.zone.equals("z1")) {
        members.fellSilent(peer, nowNanos);
        made.add(members.homes());
      }
    }
    assertThat(made).hasSizeLessThan(12);
    assertThat(pass(25)).isLessThanOrEqualTo(34);
    assertThat(holders("z1")).isZero();
    assertThat(holders("z")).isEqualTo(666);

    tripNanos = name -> QUICK;
    pass(2);
    assertThat(holders("z")).isEqualTo(999);
    assertThat(pass(10)).isLessThanOrEqualTo(4);
  }

  @Test
  void aDeadPeerThatIsAskedNothingIsFoundByAProbe() {
    join(40);

    tripNanos = name -> name.equals("z1-1") ? NEVER : QUICK;
    pass(25);

    assertThat(members.get("z1-1").health.isGone(nowNanos)).isTrue();
    assertThat(holders("z")).isEqualTo(38);
  }

  @Test
  void answersToAsksStandInForProbes() {
    join(100);

    for (int turn = 0; turn < 6; turn++) {
      members.peers().forEach(peer -> peer.health.heard(nowNanos));
      assertThat(pass(10)).isZero();
    }
  }

  @Test
  void aServerThatKeepsStallingAsksOnlyAFewPeersHowTheyAre() {
    join(1000);

    tickNanos = 2 * StallHistory.TICK_NANOS;
    assertThat(pass(20)).isLessThanOrEqualTo(6);
    assertThat(members.stallsAlone(nowNanos)).isTrue();
  }

  @Test
  void aServerThatKeepsStallingPingsFewOfThePeersThatSeemSlow() {
    tickNanos = 2 * StallHistory.TICK_NANOS;
    tripNanos = name -> SLOW;
    join(1000);

    assertThat(pass(20)).isLessThanOrEqualTo(8);
  }

  @Test
  void theHomesAreNotMadeAgainWhileNothingChanges() {
    tripNanos = name -> name.equals("z1-1") ? NEVER : QUICK;
    join(1000);
    members.fellSilent(members.get("z2-2"), nowNanos);
    tripNanos = name -> name.equals("z1-1") || name.equals("z2-2") ? NEVER : QUICK;
    pass(5);
    Homes before = members.homes();

    pass(60);

    assertThat(members.homes()).isSameAs(before);
  }
}
