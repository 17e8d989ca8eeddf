package io.tailblame.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.lab.check.WriteHistory.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class WriteHistoryTest {
  @Test
  void agreesWithASearchOfEveryWrite() {
    Random random = new Random(1);
    WriteHistory history = new WriteHistory();
    for (int key = 0; key < 150_000; key += 500) {
      int disorder = 1 + random.nextInt(30);
      List<Write> all = new ArrayList<>();
      for (int i = 0; i < 30; i++) {
        Write write = new Write(i + random.nextInt(disorder), i + random.nextInt(disorder));
        all.add(write);
        history.add(key, write.version(), write.acknowledgedNanos());

        long read = random.nextInt(-1, i + disorder);
        Write found = history.replacing(key, read);
        assertThat(Optional.ofNullable(found).map(Write::acknowledgedNanos))
            .isEqualTo(
                all.stream()
                    .filter(each -> each.version() > read)
                    .map(Write::acknowledgedNanos)
                    .min(Comparator.naturalOrder()));
        assertThat(found == null || all.contains(found)).isTrue();
      }
    }
  }
}
