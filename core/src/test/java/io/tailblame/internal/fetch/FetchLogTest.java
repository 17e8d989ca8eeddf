package io.tailblame.internal.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.fuzz.Fuzzer;
import io.tailblame.internal.store.Note;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FetchLogTest {
  private static final long LIFETIME_NANOS = MILLISECONDS.toNanos(2000);

  private static final class SmallNote implements Note {
    final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    int room = Integer.MAX_VALUE;

    @Override
    public int length() {
      return bytes.size();
    }

    @Override
    public ByteBuffer read() {
      return ByteBuffer.wrap(bytes.toByteArray());
    }

    @Override
    public boolean append(ByteBuffer more) {
      if (length() + more.remaining() > room) {
        return false;
      }
      byte[] added = new byte[more.remaining()];
      more.get(added);
      bytes.writeBytes(added);
      return true;
    }

    @Override
    public boolean replace(ByteBuffer all) {
      clear();
      return append(all);
    }

    @Override
    public void clear() {
      bytes.reset();
    }
  }

  private final SmallNote note = new SmallNote();
  private final Map<Key, Bar> outstanding = new HashMap<>();
  private long nowNanos = 100 * LIFETIME_NANOS;
  private final FetchLog log = new FetchLog(note, () -> nowNanos, () -> outstanding);

  private void send(String key) {
    Bar bar = new Bar(nowNanos + LIFETIME_NANOS, Bar.UNSEEN, true);
    log.rewriteIfLong();
    outstanding.put(Key.of(key), bar);
    log.barred(List.of(Key.of(key)), bar);
  }

  private void end(String key) {
    outstanding.remove(Key.of(key));
    log.ended(Key.of(key));
  }

  @Test
  void aBusyBackendsNoteStaysShortAndExact() {
    send("slow");
    for (int i = 0; i < 10_000; i++) {
      send("quick" + i);
      end("quick" + i);
    }

    assertThat(note.length()).isLessThan(10_000);
    assertThat(log.read()).containsOnlyKeys(Key.of("slow"));
  }

  @Test
  void aNoteWithNoRoomForAnEndBarsNothingInVainAndIsWrittenAgainLater() {
    send("ended");
    send("slow");
    note.room = note.length();

    end("ended");
    assertThat(log.read()).isEmpty();

    log.tick();
    assertThat(log.read()).containsOnlyKeys(Key.of("slow"));
  }

  @Test
  void aWallClockThatIsSetBackLengthensNoBar() {
    send("slow");
    nowNanos = 0;

    assertThat(log.read().values())
        .singleElement()
        .matches(bar -> bar.endsNanos() <= LIFETIME_NANOS + MILLISECONDS.toNanos(1));
  }

  @Test
  void aDamagedNoteGivesOnlyBarsThatHaveYetToEnd() {
    send("a");
    send("longer");
    end("a");

    Fuzzer.of(List.of(note.bytes.toByteArray()))
        .run(
            input -> {
              note.replace(ByteBuffer.wrap(input));
              assertThat(log.read().values()).allMatch(bar -> bar.endsNanos() > nowNanos);
            });
  }
}
