package io.tailblame.sources.redis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.fuzz.Fuzzer;
import io.tailblame.sources.support.Refusal;
import java.util.List;
import org.junit.jupiter.api.Test;

class SlotMapFuzzTest {
  @Test
  void aDamagedListOfNodesIsRefusedOrGivesSlotsOnlyToNodesThatClaimThem() {
    Fuzzer.ofText(
            """
            a1 127.0.0.1:7000@17000,one.internal myself,master - 0 0 1 connected 0-99 101 [7->-b2]
            b2 127.0.0.1:7001@17001 master - 0 1700000000000 2 connected 90-100 16383
            c3 :0@0 slave,fail,noaddr a1 5 6 1 disconnected
            """)
        .splicing(" ", "-", "0", "99999", ":", "\n", ",handshake", "myself", " [1->-c3]", "::1")
        .refusingWith(Refusal.class)
        .allowingBytes(1 << 20)
        .run(
            input -> {
              List<SlotMap.Claim> claims = SlotMap.parse(new String(input, UTF_8), "127.0.0.1");
              SlotMap map = new SlotMap(0, claims);
              for (int slot : List.of(0, 95, 100, SlotMap.SLOTS - 1)) {
                SlotMap.ClusterNode owner = map.ownerOf(slot);
                if (owner != null) {
                  assertThat(claims)
                      .anyMatch(it -> it.node().equals(owner) && it.slots().get(slot));
                }
              }
              assertThat(map.hasMajority() || !map.hasEveryShard()).isTrue();
            });
  }
}
