package io.tailblame.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackedValuesTest {
  private static List<CarriedValue> values(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(
            number ->
                new CarriedValue(
                    Key.of("k".repeat(number)),
                    Value.wrap("v".repeat(3 * number).getBytes(UTF_8)).withVersion(number)))
        .toList();
  }

  @Test
  void packedAndPlainListsJoinInOrder() {
    List<CarriedValue> joined =
        PackedValues.join(
            List.of(values(0, 2), List.of(), PackedValues.pack(values(2, 200)), values(200, 210)));

    assertThat(joined).usingRecursiveComparison().isEqualTo(values(0, 210));
    assertThat(PackedValues.select(joined, List.of(Key.of("kkk").hashCode(), 17)))
        .usingRecursiveComparison()
        .isEqualTo(values(3, 4));
  }

  @Test
  void valuesThatTwoLogsShareAreChargedOnce() {
    var first = (PackedValues) PackedValues.pack(values(100, 200));
    var second = (PackedValues) PackedValues.pack(first);

    assertThat(first.charge()).isGreaterThan(59_800);
    assertThat(second.charge()).isLessThan(200);
  }
}
