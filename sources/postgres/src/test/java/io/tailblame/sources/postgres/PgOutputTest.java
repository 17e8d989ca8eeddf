package io.tailblame.sources.postgres;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tailblame.data.Key;
import io.tailblame.fuzz.Fuzzer;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.MemoryBudget;
import io.tailblame.internal.memory.Tally;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Messages written by hand, as no healthy server would send them. Table 7 is (id, body). */
class PgOutputTest {
  private static final String TABLE = "\0\0\0\7";
  private static final String LSN = "\0".repeat(8);
  private static final String BEGIN = "B" + LSN + LSN + "\0\0\0\1";
  private static final String COMMIT = "C\0" + LSN + LSN + LSN;
  private static final String RELATION =
      "R" + TABLE + "public\0items\0d\0\2" + "\1id\0" + LSN + "\0body\0" + LSN;
  private static final String KEY_SECOND =
      "R" + TABLE + "public\0items\0d\0\2" + "\0body\0" + LSN + "\1id\0" + LSN;

  /** Table 7, its schema and name, three bytes, and a first column's flags and name. */
  private static final String ID_FIRST = "(?s)R" + TABLE + "([^\0]*\0){2}....id\0.*";

  private static final String INSERT = "I" + TABLE + "N\0\2t\0\0\0\1at\0\0\0\2hi";
  private static final String KEY_CHANGE = "U" + TABLE + "K\0\2t\0\0\0\1anN\0\2t\0\0\0\1bu";
  private static final String DELETE = "D" + TABLE + "K\0\2t\0\0\0\1cn";
  private static final String DELETE_ROW = "D" + TABLE + "O\0\2t\0\0\0\1ct\0\0\0\1d";
  private static final String TRUNCATE = "T\0\0\0\1\0" + TABLE;

  private static Commit transaction(String... messages) {
    PgOutput decoder = decoder(1 << 30);
    read(decoder, BEGIN);
    read(decoder, RELATION);
    List.of(messages).forEach(message -> read(decoder, message));
    return read(decoder, COMMIT);
  }

  private static Commit read(PgOutput decoder, String message) {
    try {
      return decoder.read(
          new DataInputStream(new ByteArrayInputStream(message.getBytes(ISO_8859_1))));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static PgOutput decoder(long budgetBytes) {
    return decoder(new MemoryBudget(budgetBytes, 0));
  }

  private static PgOutput decoder(MemoryBudget budget) {
    return new PgOutput(Map.of(7L, "id"), new Tally(new Allowance(budget)));
  }

  /** Sends part of a transaction, which inserts this many keys and stays open. */
  private static void insertInPart(PgOutput decoder, String xid, int keys) {
    read(decoder, "S" + xid + "\1");
    read(decoder, "R" + xid + RELATION.substring(1));
    for (int i = 0; i < keys; i++) {
      read(decoder, "I" + xid + TABLE + "N\0\2t\0\0\0\7" + (1_000_000 + i) + "n");
    }
    read(decoder, "E");
  }

  @Test
  void feedsThatReadOneBulkWriteShareOneBudget() {
    String xid = "\0\0\0\1";
    MemoryBudget budget = new MemoryBudget(4 << 20, 0);
    List<PgOutput> feeds = Stream.generate(() -> decoder(budget)).limit(8).toList();
    feeds.forEach(feed -> insertInPart(feed, xid, 10_000)); // A megabyte each.

    List<Commit> commits =
        feeds.stream().map(feed -> read(feed, "c" + xid + COMMIT.substring(1))).toList();
    assertThat(commits.stream().mapToLong(Commit::keyBytes).sum()).isBetween(1L << 20, 4L << 20);
    assertThat(commits)
        .allMatch(commit -> commit.reset() != null || commit.keys().size() == 10_000);
  }

  @Test
  void theLargestOpenTransactionMakesRoomForASmallOne() {
    String large = "\0\0\0\1";
    String small = "\0\0\0\2";
    PgOutput decoder = decoder(2 << 20);
    insertInPart(decoder, large, 10_000);
    insertInPart(decoder, small, 2_000);

    assertThat(read(decoder, "c" + small + COMMIT.substring(1)).keys()).hasSize(2_000);
    assertThat(read(decoder, "c" + large + COMMIT.substring(1)).reset()).contains("memory");
  }

  @Test
  void namesEachKeyThatChanged() {
    Commit commit = transaction(INSERT, KEY_CHANGE, DELETE);

    assertThat(commit.keys()).containsExactly(Key.of("a"), Key.of("b"), Key.of("c"));
    assertThat(transaction(TRUNCATE).reset()).isEqualTo("items was truncated");
  }

  @Test
  void aTransactionWithTooManyKeysChangesEverything() {
    String[] inserts =
        IntStream.rangeClosed(0, Commit.MAX_KEYS)
            .mapToObj(i -> "I" + TABLE + "N\0\2t\0\0\0\7" + (1_000_000 + i) + "n")
            .toArray(String[]::new);
    Commit commit = transaction(inserts);

    assertThat(commit.reset()).startsWith("one transaction changed over");
    assertThat(commit.keys()).isEmpty();
  }

  @Test
  void keepsTheKeysOfTransactionsThatComeInPartsApart() {
    PgOutput decoder = decoder(1 << 30);
    String one = "\0\0\0\1";
    String two = "\0\0\0\2";
    for (String message :
        List.of(
            "S" + one + "\1",
            "R" + one + RELATION.substring(1),
            "I" + one + INSERT.substring(1),
            "E",
            "S" + two + "\1",
            "R" + two + KEY_SECOND.substring(1),
            "I" + two + INSERT.substring(1),
            "E",
            "A" + one + "\0\0\0\3", // Only a subtransaction.
            "A" + two + two,
            "S" + one + "\0",
            "D" + one + DELETE.substring(1),
            "E")) {
      assertThat(read(decoder, message)).isNull();
    }
    assertThat(read(decoder, "c" + one + COMMIT.substring(1)).keys())
        .containsExactly(Key.of("a"), Key.of("c"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(decoder, "c" + two + COMMIT.substring(1)));
  }

  @Test
  void takesTheKeyFromWhicheverColumnHoldsIt() {
    assertThat(transaction(INSERT, DELETE_ROW).keys()).containsExactly(Key.of("a"), Key.of("c"));
    assertThat(transaction(KEY_SECOND, INSERT, DELETE_ROW).keys())
        .containsExactlyInAnyOrder(Key.of("hi"), Key.of("d"));
  }

  @Test
  @Timeout(value = 10, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void refusesALengthThatLeadsBackToTheStartOfItsRow() {
    String minus13 = "\377\377\377\363";

    assertThatIllegalArgumentException()
        .isThrownBy(() -> transaction("I" + TABLE + "N\0\2t\0\0\0\0t" + minus13));
  }

  @Test
  void refusesAKeyInAFormThatItCannotRead() {
    assertThatIllegalArgumentException().isThrownBy(() -> transaction("I" + TABLE + "N\0\2?n"));
  }

  @Test
  void refusesATableWithItsKeyInTwoPlaces() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> transaction(RELATION.replace("\0body", "\1id")));
  }

  @Test
  void aDamagedMessageIsReadOrRefused() {
    Fuzzer.ofText(BEGIN, COMMIT, RELATION, KEY_SECOND, INSERT, KEY_CHANGE, DELETE, TRUNCATE)
        .splicing("t", "n", "u", "\0", "\377\377\377\363", "\177\377\377\377")
        .refusingWith(IllegalArgumentException.class)
        .refusingWith(UncheckedIOException.class)
        .run(
            input -> {
              String message = new String(input, ISO_8859_1);
              Commit commit = transaction(message, DELETE_ROW);
              boolean keyMoved = message.startsWith("R" + TABLE) && !message.matches(ID_FIRST);
              if (commit.reset() == null) {
                assertThat(commit.keys()).contains(Key.of(keyMoved ? "d" : "c"));
              }
            });
  }
}
