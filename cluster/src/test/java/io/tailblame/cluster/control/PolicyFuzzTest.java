package io.tailblame.cluster.control;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.tailblame.cluster.Fuzz;
import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.fuzz.Fuzzer;
import io.tailblame.internal.store.ArenaStore;
import io.tailblame.internal.store.Partition;
import io.tailblame.internal.store.Store;
import io.tailblame.internal.store.Tier;
import io.tailblame.internal.store.Usage;
import io.tailblame.policy.Allocation;
import io.tailblame.policy.Allocation.Mode;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import io.tailblame.policy.Share;
import io.tailblame.policy.Terms;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A file's checksum stops nearly all damage, so here policies are parsed without one. */
class PolicyFuzzTest {
  private static final long CAPACITY_BYTES = 256 << 10;
  private static final List<Policy> POLICIES =
      List.of(
          policy(
              Mode.LENDING,
              new Share(700_000, 70_000, true, true, new Terms(600_000, 900_000, 0.5f)),
              new Share(300_000, 0, false)),
          policy(
              Mode.LENDING,
              new Share(999_999, 999_999, true, false, new Terms(0, 1, Terms.LEAST_COST)),
              new Share(1, 0, true, false, new Terms(1, Share.WHOLE, 1))),
          policy(Mode.HARD, new Share(500_000, 20_000, true), new Share(20_000, 0, false)));

  private final Store store = new ArenaStore(CAPACITY_BYTES);
  private final List<Partition> partitions = List.of(store.open("a"), store.open("b"));
  private int writes;

  private static Policy policy(Mode mode, Share a, Share b) {
    return new Policy(
        new PolicyVersion(12, "c", -5),
        new Allocation(mode, Map.of("a", a, "b", b), Map.of("a", 0.25f)));
  }

  @Test
  void anyPolicyThatParsesIsSafeToApply() {
    Fuzzer.of(POLICIES.stream().map(PolicyFuzzTest::bytes).toList())
        .refusingWith(IllegalArgumentException.class)
        .refusingWith(IndexOutOfBoundsException.class)
        .run(
            input -> {
              Policy policy = read(input);
              try {
                assertThat(read(bytes(policy))).isEqualTo(policy);
                store.allocate(policy.allocation());
                writeAndCheck();
              } catch (RuntimeException e) {
                throw new AssertionError("a policy was accepted and then failed", e);
              }
            });
  }

  private void writeAndCheck() {
    HeapSink sink = new HeapSink();
    for (int i = 0; i < 16; i++) {
      Partition partition = partitions.get(++writes % 2);
      Key key = Key.of("k" + writes % 1009);
      byte[] value = new byte[100 + writes % 13 * 100];
      value[0] = (byte) writes;
      partition.write(key, Value.wrap(value), 1, writes % 3 == 0 ? Tier.COPY : Tier.HOME);
      if (partition.read(key, sink) != Partition.ABSENT) {
        assertThat(sink.value().bytes()).isEqualTo(value);
      }
    }
    Collection<Usage> usage = store.usage().values();
    assertThat(usage.stream().mapToLong(Usage::targetBytes).sum()).isBetween(0L, CAPACITY_BYTES);
    assertThat(usage.stream().mapToLong(Usage::heldBytes).sum()).isBetween(0L, CAPACITY_BYTES);
  }

  private static byte[] bytes(Policy policy) {
    return Fuzz.bytes(out -> ControlCodec.writePolicy(out, policy));
  }

  private static Policy read(byte[] bytes) {
    return ControlCodec.readPolicy(Unpooled.wrappedBuffer(bytes));
  }
}
