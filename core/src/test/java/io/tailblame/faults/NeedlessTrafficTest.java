package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** What two servers send each other, when little needs saying. */
class NeedlessTrafficTest {
  private static final List<String> NAMES = List.of("a", "b");
  private static final String KEY = PeerCasesTest.keyWithHome("b", "a", "b");

  @Test
  void pagesThatWaitTogetherForOneValueShareOneCopyOfIt() {
    assertThat(bytesFromHomeFor(16)).isLessThan(2 * bytesFromHomeFor(1));
  }

  private static long bytesFromHomeFor(int pages) {
    Cell cell = new Cell(1);
    Origin origin = cell.addOrigin("stock");
    origin.paddingBytes = key -> 100_000;
    AtomicLong sent = joinAndCountWhatBSends(cell);
    cell.servers.get("b").fetchReplies.delay(50 * MS, 0);
    for (int page = 0; page < pages; page++) {
      cell.servers.get("a").send(origin, KEY);
      cell.time.pass(MS);
    }
    cell.time.pass(100 * MS);
    return sent.get();
  }

  @Test
  void idleServersSendLittleMoreWhenTheirNetworkQueues() {
    assertThat(idleBytesWithDelay(50 * MS)).isLessThanOrEqualTo(2 * idleBytesWithDelay(0) + 1000);
  }

  private static long idleBytesWithDelay(long nanos) {
    Cell cell = new Cell(1);
    Origin origin = cell.addOrigin("stock");
    AtomicLong sent = joinAndCountWhatBSends(cell);
    cell.peerWire("a", "b").delay(nanos, 0);
    cell.peerWire("b", "a").delay(nanos, 0);
    cell.servers.get("a").read(origin, KEY);
    cell.time.pass(10 * SECOND);
    sent.set(0);
    cell.time.pass(20 * SECOND);
    return sent.get();
  }

  private static AtomicLong joinAndCountWhatBSends(Cell cell) {
    NAMES.forEach(name -> cell.start(name, settings -> settings));
    cell.join();
    AtomicLong sent = new AtomicLong();
    cell.servers.get("b").tap = frame -> sent.addAndGet(frame.length);
    return sent;
  }
}
