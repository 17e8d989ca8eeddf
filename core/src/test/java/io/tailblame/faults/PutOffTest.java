package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.engine.Page;
import io.tailblame.engine.Round;
import io.tailblame.faults.Server.Read;
import io.tailblame.source.Batch;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A backend asks for time, as with {@code Retry-After}, for each key that starts with "busy". */
class PutOffTest {
  private final Cell cell = new Cell(1);
  private final Origin origin = cell.addOrigin("stock");
  private final Server server =
      cell.start("a", settings -> settings.withSource(this::fetch).withMaxFetches(1));
  private final List<String> asked = new ArrayList<>();
  private long pauseNanos = 3 * SECOND;

  @Test
  void aKeyThatIsPutOffFailsAtOnceUntilItsTime() {
    server.read(origin, "busy");
    cell.time.pass(2900 * MS);

    assertFailsAtOnce("busy");
    assertThat(server.read(origin, "other").content).isEqualTo("v0");
    cell.time.pass(400 * MS);
    server.read(origin, "busy");
    assertThat(asked).containsExactly("busy", "other", "busy");
  }

  @Test
  void fiveRefusalsInARowHoldBackQueuedFetchesAndFailNewOnesUntilTheirTime() {
    sendBusyKeys(20);

    assertFailsAtOnce("other");
    cell.time.pass(3 * SECOND);
    assertThat(server.read(origin, "other").content).isEqualTo("v0");
    assertThat(asked).hasSize(6);
  }

  @Test
  void aKeyThatIsPutOffDoesNotKeepItsWholeRequestAlive() {
    pauseNanos = 30 * SECOND;
    WeakReference<byte[]> request = lookUpPartOfARequest();
    cell.time.pass(5 * SECOND);
    server.read(origin, "other");

    System.gc();

    assertThat(request.get()).isNull();
    assertFailsAtOnce("busy");
  }

  private WeakReference<byte[]> lookUpPartOfARequest() {
    byte[] request = "busy, and the rest of a page".getBytes(UTF_8);
    Page page = server.engine.openPage();
    Round round = page.round();
    round.lookup(server.backend(origin), Key.wrap(request, 0, 4), new HeapSink());
    round.send(page::close);
    return new WeakReference<>(request);
  }

  @Test
  void oneMoreRefusalRenewsAPause() {
    sendBusyKeys(5);
    cell.time.pass(4 * SECOND);
    server.read(origin, "busy again");

    assertFailsAtOnce("other");
  }

  @Test
  void oneKeyThatIsPutOffAgainAndAgainPausesNoOther() {
    for (int i = 0; i < 10; i++) {
      cell.time.pass(4 * SECOND);
      server.read(origin, "busy");
    }

    assertThat(server.read(origin, "other").content).isEqualTo("v0");
  }

  @Test
  void noPauseLastsOverHalfAMinute() {
    pauseNanos = Long.MAX_VALUE;
    sendBusyKeys(5);
    cell.time.pass(29 * SECOND);
    assertFailsAtOnce("other");

    cell.time.pass(SECOND);
    assertThat(server.read(origin, "other").content).isEqualTo("v0");
  }

  private void sendBusyKeys(int count) {
    IntStream.range(0, count).forEach(i -> server.send(origin, "busy" + i));
    cell.time.pass(100 * MS);
  }

  private void assertFailsAtOnce(String key) {
    Read read = server.read(origin, key);
    assertThat(read.content).isEqualTo(Read.FAILED);
    assertThat(read.tookNanos).isLessThan(MS);
  }

  private void fetch(Batch batch) {
    String key = batch.keys().get(0).toString();
    asked.add(key);
    cell.time.after(
        5 * MS,
        key.startsWith("busy")
            ? () -> batch.putOff(0, "it answered 429", pauseNanos)
            : () -> batch.answer(0, origin.value(key)));
  }
}
