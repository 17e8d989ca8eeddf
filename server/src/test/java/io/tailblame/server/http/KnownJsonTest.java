package io.tailblame.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.server.http.JsonCheck.Verdict;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KnownJsonTest {
  /** With one slot, only the fingerprint tells two values apart. */
  private final KnownJson known = new KnownJson(1);

  private Verdict verdict(String value) {
    return verdict(value.getBytes(UTF_8));
  }

  private Verdict verdict(byte[] value) {
    return known.verdict(ByteBuffer.allocate(value.length + 5).put(3, value), 3, 3 + value.length);
  }

  @ParameterizedTest
  @ValueSource(ints = {47, 48, 63, 65, 1023, 1024, 1025, 1040, 2049, 3000})
  void aChangeOfAnyOneByteHasAValueCheckedAgain(int length) {
    byte[] value = ('"' + "x".repeat(length - 2) + '"').getBytes(UTF_8);
    assertThat(verdict(value)).isEqualTo(Verdict.ONE_LINE);
    for (int at = 0; at < length; at++) {
      value[at] ^= (byte) 0x80;
      assertThat(verdict(value)).as("byte %d", at).isEqualTo(Verdict.NOT_JSON);
      value[at] ^= (byte) 0x80;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {8, 16, 1024})
  void theSamePiecesInAnotherOrderAreCheckedAgain(int pieceBytes) {
    String opening = "[" + " ".repeat(pieceBytes - 1);
    String closing = "]" + " ".repeat(pieceBytes - 1);
    String rest = " ".repeat(1024);
    assertThat(verdict(opening + closing + rest)).isEqualTo(Verdict.ONE_LINE);
    assertThat(verdict(closing + opening + rest)).isEqualTo(Verdict.NOT_JSON);
  }

  @Test
  void aLongerValueWithTheSameStartAndEndIsCheckedAgain() {
    assertThat(verdict("1".repeat(1000))).isEqualTo(Verdict.ONE_LINE);
    assertThat(verdict("1".repeat(1001))).isEqualTo(Verdict.NOT_JSON);
  }

  @Test
  void aRememberedValueKeepsItsVerdict() {
    String spaces = " ".repeat(100);
    for (String lineBreak : new String[] {"", "", "\n", "\n", ""}) {
      assertThat(verdict("[" + spaces + lineBreak + "]"))
          .isEqualTo(lineBreak.isEmpty() ? Verdict.ONE_LINE : Verdict.SEVERAL_LINES);
    }
  }
}
