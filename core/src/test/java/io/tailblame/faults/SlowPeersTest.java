package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.faults.Server.Read;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server that is alone in its zone has peers that are all slow, which is not a full link. */
class SlowPeersTest {
  private static final List<String> NAMES = List.of("a1", "b1", "c1");
  private static final List<String> PEERS = NAMES.subList(1, 3);
  private static final int VALUE_BYTES = 8000;

  private final Cell fleet = new Cell(1);
  private final Origin origin = fleet.addOrigin("media");
  private Server lone;
  private int keys;

  @BeforeEach
  void start() {
    origin.paddingBytes = key -> VALUE_BYTES;
    NAMES.forEach(name -> fleet.start(name, settings -> settings).placeAmong(NAMES));
    fleet.time.pass(3 * SECOND);
    lone = fleet.servers.get("a1");
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 150})
  void noPageIsRefusedWhenPeersAnswerInFitsAndStarts(int pagesASecond) {
    offer(pagesASecond, 1);
    long[] changesNanos = {0};
    LongConsumer fits =
        nanos -> {
          if (nanos >= changesNanos[0]) {
            changesNanos[0] = nanos + 100 * MS;
            delay(fleet.random.nextLong(30, 130) * MS);
          }
        };
    assertThat(failed(offer(pagesASecond, 6, fits))).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 55})
  void noPageIsRefusedWhenZonesAreFarApartAndTheLoadLeaps(int ms) {
    delay(ms * MS);
    offer(40, 3);
    assertThat(failed(offer(400, 1))).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {35, 55})
  void aLimitEndsWithTheOverloadThoughZonesAreFarApart(int ms) {
    offer(40, 1);
    delay(ms * MS);
    offer(40, 2);
    lone.receiving.limit(4e6);
    List<Read> overload = offer(300, 2);
    lone.receiving.limit(1e9);
    offer(100, 1);
    assertThat(failed(offer(100, 3))).isZero();
    assertThat(failed(overload)).isPositive();
  }

  @Test
  void aLimitThatDoesNotShortenTheDelayIsLifted() {
    offer(300, 1);
    offer(300, 1, nanos -> delay(nanos / 5));
    assertThat(failed(offer(300, 1))).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 9, 15})
  void noPageIsRefusedWhenNoPeersLoopCanKeepUp(int msAFrame) {
    offer(200, 1);
    PEERS.forEach(peer -> fleet.servers.get(peer).frameNanos = msAFrame * MS);
    assertThat(failed(offer(200, 3))).isZero();
  }

  private void delay(long nanos) {
    PEERS.forEach(peer -> fleet.peerWire(peer, "a1").delay(nanos, 0));
  }

  private long failed(List<Read> reads) {
    fleet.time.pass(SECOND);
    return reads.stream().filter(read -> !read.content.equals("v0")).count();
  }

  private List<Read> offer(int pagesASecond, int seconds) {
    return offer(pagesASecond, seconds, nanos -> {});
  }

  /** Sends pages of new keys at random times, and first tells how long it has been doing so. */
  private List<Read> offer(int pagesASecond, int seconds, LongConsumer beforePage) {
    List<Read> reads = new ArrayList<>();
    for (long began = fleet.time.now(); fleet.time.now() < began + seconds * SECOND; ) {
      beforePage.accept(fleet.time.now() - began);
      String[] page = IntStream.range(0, 6).mapToObj(i -> "k" + keys++).toArray(String[]::new);
      reads.addAll(lone.send(origin, page));
      fleet.time.pass((long) (fleet.random.nextExponential() * SECOND / pagesASecond));
    }
    return reads;
  }
}
