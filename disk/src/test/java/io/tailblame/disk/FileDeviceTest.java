package io.tailblame.disk;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.time.SystemScheduler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
final class FileDeviceTest {
  private static final int SIZE = 64 << 20;
  private static final int KEYS = 200;

  @AutoClose private final SystemScheduler scheduler = new SystemScheduler("timers");
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void valuesOfEverySizeOutlastTheProcess(boolean kernelReads) throws Exception {
    Disk disk = open(kernelReads);
    Shelf shelf = disk.shelf("reviews", Keeper.OF_READ_VALUES);
    for (int key = 0; key < KEYS; key++) {
      assertThat(shelf.put(Key.of("key" + key), value(key), Rig.NO_STAMP)).isTrue();
      if (key % 4 == 0) {
        disk.sync().get();
      }
    }
    shelf.remove(Key.of("key0").hash());
    disk.close().get();
    assertThat(Files.size(directory.resolve(FileDevice.FILE))).isEqualTo(SIZE);

    Disk next = open(kernelReads);
    Shelf again = next.shelf("reviews", Keeper.OF_READ_VALUES);
    List<CompletableFuture<Shelf.Found>> reads =
        IntStream.range(0, KEYS).parallel().mapToObj(key -> read(again, key)).toList();
    assertThat(reads.get(0).get()).isNull();
    for (int key = 1; key < KEYS; key++) {
      assertThat(ByteBuffer.wrap(reads.get(key).get().value().bytes()))
          .isEqualTo(ByteBuffer.wrap(value(key).bytes()));
    }
    next.close().get();
  }

  @Test
  void anErasedFileReadsAsZerosAndCanBeWrittenAgain() throws Exception {
    Device device = FileDevice.open(directory, SIZE, false);
    CompletableFuture<Boolean> erased = new CompletableFuture<>();
    device.write(8192, ByteBuffer.allocate(4096).put(0, (byte) 1), ok -> {});
    device.erase(erased::complete);
    assertThat(erased.get()).isTrue();
    assertThat(byteAt(device, 8192)).isZero();
    CompletableFuture<Boolean> written = new CompletableFuture<>();
    device.write(8192, ByteBuffer.allocate(4096).put(7, (byte) 2), written::complete);
    assertThat(written.get()).isTrue();
    assertThat(byteAt(device, 8199)).isEqualTo((byte) 2);
    device.close();
  }

  @Test
  void aCallThatThrowsAnUncheckedExceptionIsReportedAsFailed() throws Exception {
    Device device = FileDevice.lockAndOpen(directory, SIZE, false);
    CompletableFuture<Boolean> written = new CompletableFuture<>();
    CompletableFuture<ByteBuffer> read = new CompletableFuture<>();
    device.write(-4096, ByteBuffer.allocate(4096), written::complete);
    device.read(-4096, 1, read::complete);
    assertThat(written.get(30, SECONDS)).isFalse();
    assertThat(read.get(30, SECONDS)).isNull();
    device.close();
  }

  @Test
  void aSizeThatTheFileSystemHasNoRoomForIsRefused() {
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> FileDevice.open(directory, 1L << 60, false))
          .isExactlyInstanceOf(IOException.class)
          .hasMessageContaining("room for only");
    }
  }

  @Test
  void anErasedFileWhoseRoomHasGoneIsAFailureWithNoLog() throws IOException {
    Files.createFile(directory.resolve(FileDevice.FILE));
    assertThatThrownBy(() -> FileDevice.open(directory, 1L << 60, false))
        .isInstanceOfSatisfying(
            FileDevice.FailedException.class, e -> assertThat(e.mayHoldLog()).isFalse());
  }

  @Test
  void aLogThatCannotEvenBeLookedAtIsAFailureOfTheDisk() throws IOException {
    Path log = directory.resolve(FileDevice.FILE);
    Files.createSymbolicLink(log, log);
    assertThatThrownBy(() -> FileDevice.open(directory, SIZE, false))
        .isInstanceOfSatisfying(
            FileDevice.FailedException.class, e -> assertThat(e.mayHoldLog()).isTrue());
  }

  private Disk open(boolean kernelReads) throws Exception {
    DiskSettings settings =
        new DiskSettings(new byte[] {1}, 1 << 30, 1 << 20, SECONDS.toNanos(60), new SecureRandom());
    return Disk.open(FileDevice.lockAndOpen(directory, SIZE, kernelReads), scheduler, settings)
        .get();
  }

  private static byte byteAt(Device device, long position) throws Exception {
    CompletableFuture<Byte> read = new CompletableFuture<>();
    device.read(position, 1, bytes -> read.complete(bytes.get()));
    return read.get();
  }

  private static CompletableFuture<Shelf.Found> read(Shelf shelf, int key) {
    CompletableFuture<Shelf.Found> found = new CompletableFuture<>();
    if (!shelf.read(Key.of("key" + key), found::complete)) {
      found.complete(null);
    }
    return found;
  }

  private static Value value(int key) {
    SplittableRandom random = new SplittableRandom(key);
    byte[] bytes = new byte[random.nextInt(1 << (key % 20))];
    random.nextBytes(bytes);
    return Value.wrap(bytes);
  }
}
