package io.tailblame.allocator.model;

import static io.tailblame.allocator.observe.ToyFleet.SETTINGS;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.tailblame.allocator.Allocators;
import io.tailblame.allocator.observe.ToyFleet;
import io.tailblame.fuzz.Fuzzer;
import java.util.List;
import org.junit.jupiter.api.Test;

class LearnedFuzzTest {
  private static ToyFleet fleet() {
    return new ToyFleet(Allocators.TAIL_BLAME, SETTINGS, "ads", "reviews");
  }

  private final Fuzzer fuzzer =
      Fuzzer.of(List.of(fleet().run(30).allocator.learned()))
          .refusingWith(IllegalArgumentException.class);

  @Test
  void damagedStateIsReadOrRefused() {
    // A name may claim 64 KB, for which readUTF takes six times as much.
    fuzzer.allowingBytes(512 << 10).run(LearnedCodec::fromBytes);
  }

  @Test
  void anyStateThatIsAcceptedCanBeSteppedFromAndHandedOn() {
    fuzzer
        .thinnedBy(5)
        .allowingBytes(16 << 20)
        .run(
            input -> {
              ToyFleet heir = fleet();
              heir.allocator.restore(input);
              assertThatNoException()
                  .isThrownBy(() -> LearnedCodec.fromBytes(heir.run(3).allocator.learned()));
            });
  }
}
