package io.tailblame.internal.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A read with no lock must end without a throw, whatever it sees, so that it can be retried. */
class TornReadTest {
  private static final Key KEY = Key.of("k");

  @ParameterizedTest(name = "{0}")
  @CsvSource({"its tag, 13, 1", "its size, 8, 1", "all of it, 0, 64"})
  void anEntryCanBeReadWhileItIsOverwritten(String part, int from, int length) throws Exception {
    Slab slab = new Slab(Memory.fixed(1 << 20, 8), 0, SizeClass.of(64), false);
    slab.append(KEY, Value.wrap(new byte[40]).withEncoding(1), 1);
    AtomicBoolean done = new AtomicBoolean();
    Thread writer =
        new Thread(
            () -> {
              Random random = new Random(1);
              byte[] junk = new byte[length];
              while (!done.get()) {
                random.nextBytes(junk);
                slab.put(from, junk, 0, length);
              }
            });
    HeapSink sink = new HeapSink();
    int longest = 0;

    writer.start();
    try {
      for (int read = 0; read < 3_000_000; read++) {
        var unused = slab.hasKey(0, KEY);
        slab.read(0, KEY.length(), sink);
        longest = Math.max(longest, sink.value().bytes().length);
      }
    } finally {
      done.set(true);
      writer.join();
    }

    assertThat(longest).as(part).isLessThanOrEqualTo(slab.entryBytes);
  }
}
