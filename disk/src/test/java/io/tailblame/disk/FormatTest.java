package io.tailblame.disk;

import static io.tailblame.disk.Rig.bytes;
import static io.tailblame.disk.Rig.text;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.disk.DiskUsage.Origin;
import io.tailblame.fuzz.Fuzzer;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/** The bytes on the device, which must outlast releases and may be anything. */
final class FormatTest {
  private static final int SIZE = 1 << 20;
  private static final String IMAGE = "log-01.gz";

  /** If this fails, change the number in {@link Anchor}, and record an image of the new format. */
  @Test
  void aRecordedImageOfThisFormatIsRecovered() throws IOException {
    Rig rig = new Rig(SIZE, 1);
    rig.drive.load(0, image());
    rig.start();

    assertThat(rig.disk.usage().origin()).isEqualTo(Origin.RECOVERED);
    assertThat(rig.get("carried")).isEqualTo("through a lap");
    assertThat(rig.get("replaced")).isEqualTo("new");
    assertThat(rig.get("removed")).isNull();
    assertThat(rig.disk.shelf("cleared", rig.keeper).bytes()).isZero();
    Shelf.Found packed = rig.read(rig.shelf, Key.of("packed"));
    assertThat(packed.value()).usingRecursiveComparison().isEqualTo(packed());
    assertThat(packed.stamp()).containsExactly(7, 8);
    assertThat(rig.read(rig.shelf, Key.of("absent")).value().found()).isFalse();
    assertThat(text(rig.shelf.note(200))).isEqualTo("start, more");
  }

  @Test
  @EnabledIfSystemProperty(named = "disk.record", matches = "true")
  void recordAnImage() throws IOException {
    Rig rig = new Rig(SIZE, 1).start();
    rig.put("carried", "through a lap");
    rig.shelf.replaceNote(200, bytes("start"));
    for (int i = 0; i < 100; i++) {
      rig.shelf.put(Key.of("filler" + i), Value.standIn(new byte[1], 15_000), Rig.NO_STAMP);
      rig.get("carried");
      rig.sync();
    }
    Shelf cleared = rig.disk.shelf("cleared", rig.keeper);
    cleared.put(Key.of("a"), Value.NOT_FOUND, Rig.NO_STAMP);
    rig.put("replaced", "old");
    rig.put("removed", "old");
    rig.sync();
    cleared.clear();
    rig.put("replaced", "new");
    rig.shelf.remove(Key.of("removed").hash());
    rig.shelf.put(Key.of("packed"), packed(), new byte[] {7, 8});
    rig.shelf.put(Key.of("absent"), Value.NOT_FOUND, Rig.NO_STAMP);
    rig.shelf.appendToNote(200, bytes(", more"));
    rig.sync();
    try (OutputStream out =
        new GZIPOutputStream(Files.newOutputStream(Path.of("src/test/resources", IMAGE)))) {
      out.write(rig.drive.bytesAt(0, SIZE));
    }
  }

  @Test
  void theRegionsOfEachSizeOfDiskStayWhereTheyAre() {
    assertThat(Geometry.of(128 << 20)).isEqualTo(new Geometry(128 << 20, (4 << 20) - 4096, 32));
    assertThat(Geometry.of(128L << 30)).isEqualTo(new Geometry(128L << 30, 32 << 20, 4095));
  }

  @Test
  void aDiskOfAnotherFormatOrSizeIsForeign() throws IOException {
    byte[] later = image();
    later["tailblame-log-0".length()] = '2';
    CRC32C checksum = new CRC32C();
    checksum.update(later, 0, 92);
    ByteBuffer.wrap(later).putInt(92, (int) checksum.getValue());
    Rig otherFormat = new Rig(SIZE, 1);
    otherFormat.drive.load(0, later);
    Rig otherSize = new Rig(2 * SIZE, 1);
    otherSize.drive.load(0, image());

    for (Rig rig : List.of(otherFormat.start(), otherSize.start())) {
      assertThat(rig.disk.usage().origin()).isEqualTo(Origin.FOREIGN);
      assertThat(rig.disk.usage().values()).isZero();
    }
  }

  @Test
  void damageToTheAnchorOrASummaryLeavesAllOrNothing() {
    Rig written = new Rig(SIZE, 1).start();
    written.put("kept", "1");
    written.put("removed", "2");
    written.sync();
    written.shelf.remove(Key.of("removed").hash());
    written.sync();
    byte[] anchor = written.drive.bytesAt(0, 128);
    byte[] summary = written.drive.bytesAt(Device.BLOCK, 256);

    Fuzzer.of(List.of(ByteBuffer.allocate(384).put(anchor).put(summary).array()))
        .allowingBytes(4 << 20)
        .thinnedBy(5)
        .run(
            input -> {
              Rig rig = new Rig(SIZE, 2);
              rig.drive = written.drive.copy();
              byte[] padded = Arrays.copyOf(input, 640);
              rig.drive.load(0, Arrays.copyOf(Arrays.copyOf(padded, 128), 512));
              rig.drive.load(Device.BLOCK, Arrays.copyOfRange(padded, 128, 640));
              boolean recovered = rig.start().disk.usage().origin() == Origin.RECOVERED;
              assertThat(rig.get("kept")).isEqualTo(recovered ? "1" : null);
              assertThat(rig.get("removed")).isNull();
            });
  }

  @Test
  void damagedEntriesAreReadOrRefused() {
    ByteBuffer good = ByteBuffer.allocate(200);
    List.of(
            new Entry.Stored(1, 128, Key.of("key"), new byte[8]),
            new Entry.Removal(2),
            new Entry.Clearing(3),
            new Entry.Noting(new Notes.Id("reviews", 4), true, new byte[20]),
            new Entry.Noting(new Notes.Id("", 255), false, new byte[1]))
        .forEach(entry -> entry.write(good));

    Fuzzer.of(List.of(Arrays.copyOf(good.array(), good.position())))
        .refusingWith(BufferUnderflowException.class)
        .refusingWith(IllegalArgumentException.class)
        .run(
            input -> {
              for (ByteBuffer in = ByteBuffer.wrap(input); in.hasRemaining(); ) {
                Entry entry = Entry.read(in);
                ByteBuffer again = ByteBuffer.allocate(entry.length());
                entry.write(again);
                assertThat(again.remaining()).isZero();
              }
            });
  }

  @Test
  void aRecordOpensOnlyForItsOwnPlaceShelfAndKey() {
    Seal seal = Seal.of(new byte[1], "test", new byte[0]);
    byte[] name = "reviews".getBytes(UTF_8);
    byte[] context = Records.context(64, name, Key.of("a"));
    ByteBuffer record = ByteBuffer.allocate(Records.sizeOf(packed(), Rig.NO_STAMP));
    Shelf.Found found = new Shelf.Found(packed(), Rig.NO_STAMP);
    Records.write(found, seal, context, new Rig(SIZE, 1).settings().random(), record);

    assertThat(Records.read(record.clear(), seal, context)).isNotNull();
    for (byte[] other :
        List.of(
            Records.context(128, name, Key.of("a")),
            Records.context(64, name, Key.of("b")),
            Records.context(64, "review".getBytes(UTF_8), Key.of("sa")))) {
      assertThat(Records.read(record.clear(), seal, other)).isNull();
    }
    Fuzzer.of(List.of(record.array()))
        .thinnedBy(5)
        .run(
            input -> {
              ByteBuffer damaged = ByteBuffer.wrap(Arrays.copyOf(input, record.capacity()));
              Shelf.Found read = Records.read(damaged, seal, context);
              assertThat(read == null || Arrays.equals(read.value().bytes(), packed().bytes()))
                  .isTrue();
            });
  }

  private static Value packed() {
    return Value.wrap(new byte[] {1, 2, 3}).withEncoding(9).withVersion(42);
  }

  private static byte[] image() throws IOException {
    try (InputStream in = new GZIPInputStream(FormatTest.class.getResourceAsStream("/" + IMAGE))) {
      return in.readAllBytes();
    }
  }
}
