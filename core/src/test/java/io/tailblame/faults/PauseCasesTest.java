package io.tailblame.faults;

import static io.tailblame.faults.Time.MS;
import static io.tailblame.faults.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.faults.Server.Read;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a server does with the backlog that it finds on waking from a pause. */
class PauseCasesTest {
  private static final String[] KEYS =
      IntStream.range(0, 200).mapToObj(i -> "k" + i).toArray(String[]::new);

  private final Cell cell = new Cell(1);
  private final Time time = cell.time;
  private final Origin origin = cell.addOrigin("stock");
  private final Server server = cell.start("a", settings -> settings);

  @Test
  void aServerThatWakesFetchesOnlyWhatChangedMeanwhile() {
    List<Read> reads = pauseWithABacklog(() -> {});

    assertThat(server.fetches).isEqualTo(KEYS.length + 1);
    assertThat(reads.get(0).content).isEqualTo("v1");
    assertThat(reads.subList(1, KEYS.length)).allMatch(read -> read.content.equals("v0"));
  }

  @Test
  void aServerThatWakesAnswersInTimeIfTheFeedDiedMeanwhile() {
    List<Read> reads = pauseWithABacklog(() -> server.feedReplies.hold());

    assertThat(reads.get(0).content).isEqualTo("v1");
    assertThat(reads.subList(1, KEYS.length)).allMatch(read -> read.content.equals("v0"));
  }

  @Test
  void closingFailsTheBacklogWithNoHelpFromATimer() {
    List<Read> reads = wakeToABacklog(() -> server.feedReplies.hold());

    server.engine.close();

    assertThat(reads).allMatch(read -> read.content.equals(Read.FAILED));
  }

  private List<Read> pauseWithABacklog(Runnable meanwhile) {
    List<Read> reads = wakeToABacklog(meanwhile);
    time.pass(500 * MS);
    return reads;
  }

  private List<Read> wakeToABacklog(Runnable meanwhile) {
    time.pass(SECOND);
    server.send(origin, KEYS);
    time.pass(SECOND);
    server.host.pause();
    origin.write(KEYS[0]);
    meanwhile.run();
    time.pass(5 * SECOND);
    List<Read> reads = server.send(origin, KEYS);
    server.host.resume(new Random(1));
    return reads;
  }
}
