package io.tailblame.sources.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.Refusal;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SlotMapTest {
  private static final String ANSWER =
      """
      a :7000@17000 myself,master - 0 0 1 connected 0-99 101 [5->-c]
      b 10.0.0.2:7000@17000,b.example,shard-id=1 master - 0 1 2 connected 100 102-16383
      c ::1:7001@17001 master - 0 1 0 connected
      d 10.0.0.4:7000@17000 handshake - 0 0 0 disconnected
      """;

  @Test
  void aNodeIsDialledByItsNameOrElseByItsAddress() throws Refusal {
    SlotMap map = new SlotMap(0, SlotMap.parse(ANSWER, "seed"));

    assertThat(map.shards())
        .extracting(it -> it.address().host())
        .containsOnly("seed", "b.example", "::1");
    assertThat(map.ownerOf(100)).isEqualTo(map.shardAt("10.0.0.2:7000")).isNotNull();
    assertThat(map.hasMajority()).isFalse();
  }

  @Test
  void aDamagedAnswerIsReadOrRefused() {
    Random random = new Random(1);
    for (int round = 0; round < 3000; round++) {
      StringBuilder damaged = new StringBuilder(ANSWER);
      damaged.insert(random.nextInt(ANSWER.length()), "09 -:@,\n[".charAt(random.nextInt(9)));
      try {
        assertThat(new SlotMap(0, SlotMap.parse(damaged.toString(), "seed")).nodes()).isNotEmpty();
      } catch (Refusal e) {
        assertThat(e).hasMessageContaining("CLUSTER NODES");
      }
    }
  }
}
