package io.tailblame.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class KernelReadsTest {
  private static final long EINVAL = 22;
  private static final ByteBuffer FROM_FALLBACK = ByteBuffer.allocate(1);

  /** What the kernel answers when a read is started, and when results are asked for. */
  private final CompletableFuture<Long> started = new CompletableFuture<>();

  private final CompletableFuture<Long> results = new CompletableFuture<>();
  private final CompletableFuture<Void> entered = new CompletableFuture<>();

  private final List<Long> offered = new CopyOnWriteArrayList<>();

  @TempDir Path directory;

  @Test
  void theCallerGoesOnWhileTheKernelHangsInStartingItsRead() throws Exception {
    KernelReads reads = open();
    CompletableFuture<ByteBuffer> read = read(reads);
    entered.get();
    assertThat(read).isNotDone();

    started.complete(-EINVAL);
    assertThat(read.get()).isSameAs(FROM_FALLBACK);
    reads.close();
    results.complete(-EINVAL);
  }

  @Test
  void readsGoToTheFallbackOnceResultsCanNoLongerBeTaken() throws Exception {
    started.complete(1L);
    KernelReads reads = open();
    CompletableFuture<ByteBuffer> underWay = read(reads);
    entered.get();

    results.complete(-EINVAL);
    assertThat(underWay.get()).isSameAs(FROM_FALLBACK);
    assertThat(read(reads).get()).isSameAs(FROM_FALLBACK);
    reads.close();
  }

  @Test
  void readsThatComeDuringARoundAreStartedWithOneCall() throws Exception {
    KernelReads reads = open();
    var unused = read(reads);
    entered.get();
    List<CompletableFuture<ByteBuffer>> later =
        Stream.generate(() -> read(reads)).limit(5).toList();

    started.complete(-EINVAL);
    later.forEach(read -> assertThat(read.join()).isSameAs(FROM_FALLBACK));

    // The kernel refuses the first of each call, and is offered the rest again.
    assertThat(offered).containsExactly(1L, 5L, 4L, 3L, 2L, 1L);
    reads.close();
  }

  private KernelReads open() throws Exception {
    KernelReads reads =
        KernelReads.open(
            (number, a, b, c, d, e) -> {
              if (number == Linux.IO_SUBMIT) {
                offered.add(b);
                entered.complete(null);
                return started.join();
              }
              return number == Linux.IO_GETEVENTS ? results.join() : 0;
            },
            Files.createFile(directory.resolve("file")).toString(),
            (position, length, done) -> done.accept(FROM_FALLBACK));
    assumeThat(reads).as("the file system allows direct I/O").isNotNull();
    return reads;
  }

  private static CompletableFuture<ByteBuffer> read(KernelReads reads) {
    CompletableFuture<ByteBuffer> read = new CompletableFuture<>();
    reads.read(0, 1, read::complete);
    return read;
  }
}
