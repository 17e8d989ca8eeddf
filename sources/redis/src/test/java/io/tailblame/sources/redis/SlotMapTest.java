package io.tailblame.sources.redis;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.support.Refusal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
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
    assertThat(map.ownerOf(100).ip()).isEqualTo("10.0.0.2");
    assertThat(map.importerOf(5).id()).isEqualTo("c");
    assertThat(map.importerOf(6)).isNull();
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

  @Test
  void aNodeThatHasMovedIsDialledWhereTheOthersHaveFoundIt() throws Refusal {
    List<SlotMap.Claim> lines =
        SlotMap.parse(
            """
        a 10.0.0.1:7000@17000 myself,master - 0 0 1 connected 0-16383
        a 10.0.0.9:7000@17000 master - 0 1 1 connected 0-99
        a 10.0.0.1:7000@17000 master - 0 1 1 disconnected 0-99
        """,
            "seed");
    for (int turn = 0; turn < lines.size(); turn++) {
      Collections.rotate(lines, 1);
      assertThat(new SlotMap(0, lines).ownerOf(100).address().host()).isEqualTo("10.0.0.9");
    }
  }

  /** Returns one member's answer. The first three members have the slots. */
  private static List<SlotMap.Claim> answerOf(int own, List<Integer> members) throws Refusal {
    List<String> slots = List.of(" 0-99", " 100-199", " 200-16383");
    StringBuilder lines = new StringBuilder();
    for (int i = 0; i < members.size(); i++) {
      int node = members.get(i);
      lines.append(
          "n%1$d 10.0.0.%1$d:7000@17000 %2$smaster - 0 0 %1$d connected%3$s\n"
              .formatted(node, node == own ? "myself," : "", i < 3 ? slots.get(i) : ""));
    }
    return SlotMap.parse(lines.toString(), "seed");
  }

  @Test
  void noMapMixesTwoClustersAndOnlyTheSeedLeadsToAnother() throws Refusal {
    Random random = new Random(1);
    for (int round = 0; round < 300; round++) {
      // Primary 2 may have been replaced by 3, and have become a primary of theirs.
      boolean poached = random.nextBoolean();
      List<Integer> ours = new ArrayList<>(List.of(0, 1, poached ? 3 : 2));
      List<Integer> theirs = new ArrayList<>(List.of(10, 11, poached ? 2 : 3));
      for (int spare = 4; spare < 8; spare++) {
        (random.nextBoolean() ? ours : theirs).add(spare);
      }
      List<Integer> asked = new ArrayList<>(List.of(0, 1, 2, 3, 4, 5, 6, 7));
      Collections.shuffle(asked, random);
      int seed = random.nextInt(9);
      Hearing hearing =
          new Hearing(
              0, Set.copyOf(asked.stream().map(it -> "n" + it).toList()), Set.of("n0", "n1", "n2"));

      for (int node : asked) {
        hearing.add(answerOf(node, ours.contains(node) ? ours : theirs), node == seed);
      }

      List<Integer> right = theirs.contains(seed) ? theirs : ours;
      assertThat(hearing.map().nodes())
          .extracting(it -> Integer.valueOf(it.id().substring(1)))
          .hasSameElementsAs(right);
    }
  }
}
