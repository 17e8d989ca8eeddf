package io.tailblame.audit.mixed;

import static io.tailblame.audit.Backend.STOCK;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.audit.Key;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which fetches are held against a deploy. */
class ReadBackTest {
  private static final int SERVERS = 4;
  private static final List<Key> CHANGED = Key.range(STOCK, 101, 30);

  @Test
  void fetchesOfKeysThatChangedDoNotCount() {
    assertThat(ReadBack.ofUnchangedKeys(6, Key.range(STOCK, 115, 6), CHANGED, SERVERS)).isZero();
  }

  @Test
  void fetchesOfChangedKeysDoNotHideThoseOfHotKeys() {
    List<Key> seen = Stream.concat(Key.range(STOCK, 45, 6).stream(), CHANGED.stream()).toList();

    assertThat(ReadBack.ofUnchangedKeys(36, seen, CHANGED, SERVERS)).isEqualTo(6);
    assertThat(ReadBack.ofUnchangedKeys(6, seen, CHANGED, SERVERS)).isEqualTo(6);
  }

  @Test
  void fetchesOfAnyOtherKeyCount() {
    assertThat(ReadBack.ofUnchangedKeys(6, Key.range(STOCK, 131, 6), CHANGED, SERVERS))
        .isEqualTo(6);
  }

  @Test
  void fetchesOfUnchangedKeysCountHoweverManyOthersTheBackendSaw() {
    List<Key> seen = Stream.concat(Key.range(STOCK, 131, 6).stream(), CHANGED.stream()).toList();

    assertThat(ReadBack.ofUnchangedKeys(6, seen, CHANGED, SERVERS)).isEqualTo(6);
  }

  @Test
  void repeatedFetchesOfAChangedKeyCount() {
    List<Key> seen = Collections.nCopies(1000, CHANGED.get(0));

    assertThat(ReadBack.ofUnchangedKeys(1000, seen, CHANGED, SERVERS)).isEqualTo(1000 - SERVERS);
  }

  @Test
  void fetchesThatTheBackendDidNotRecordCount() {
    assertThat(ReadBack.ofUnchangedKeys(7, Key.range(STOCK, 101, 1), CHANGED, SERVERS))
        .isEqualTo(6);
  }

  @Test
  void redisRecordsAFetchAsAnMget() {
    String log =
        "[[9, 17, 2, [MGET, stock:7, stock:113], 127.0.0.1:5, ], [8, 17, 1, [PTTL, stock:7], ],"
            + " [7, 17, 1, [MGET, prices:8], ], [6, 17, 1, [DEL, stock:103], ]]";

    assertThat(FetchedKeys.inSlowLog(log, STOCK)).containsExactly(7, 113);
  }

  @Test
  void postgresRecordsAFetchAsAnArrayAfterASize() {
    String log =
        """
        [19186] DETAIL:  parameters: $1 = '131072', $2 = '{7,126}', $3 = '3'
        [19187] DETAIL:  parameters: $1 = '{16384}', $2 = '{65}', $3 = '{96}'
        [19188] DETAIL:  parameters: $1 = '113'
        """;

    assertThat(FetchedKeys.inPostgresLog(log)).containsExactly(7, 126);
  }
}
