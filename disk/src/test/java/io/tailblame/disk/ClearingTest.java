package io.tailblame.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.disk.Entry.Clearing;
import io.tailblame.disk.Entry.Stored;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class ClearingTest {
  private static final int VALUES = 2_000_000;
  private static final int CLEARINGS = 100_000;

  /** It takes seconds. With a walk of the index for each clearing, it would take an hour. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void clearingAShelfCostsNothingForEachValueOfTheOthers() {
    Rig rig = new Rig(4 << 20, 1);
    rig.maxIndexBytes = 512 << 20;
    Contents contents = new Contents(Log.on(rig.drive.attach(rig), rig, rig.settings()));
    Bin large = contents.bin("large");
    Bin small = contents.bin("small");
    for (int i = 0; i < VALUES; i++) {
      store(contents, large, i);
    }

    for (int i = 0; i < CLEARINGS; i++) {
      long hash = store(contents, small, i);
      assertThat(contents.slot(hash)).isNotEqualTo(Slot.NONE);
      if (i % 20 == 0) {
        contents.clear(small);
      } else {
        contents.replay(new Clearing(small.id), 0);
      }
      assertThat(contents.slot(hash)).isEqualTo(Slot.NONE);
    }

    assertThat(contents.totals().values()).isEqualTo(VALUES);
    assertThat(contents.totals().heldBytes()).isEqualTo(contents.bytesOf(large)).isPositive();
  }

  private static long store(Contents contents, Bin bin, int number) {
    Key key = Key.of("key" + number);
    contents.replay(new Stored(bin.id, Geometry.UNIT, key, Rig.NO_STAMP), Device.BLOCK);
    return bin.hashOf(key.hash());
  }
}
