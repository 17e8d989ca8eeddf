package io.tailblame.sources.support;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.time.Tasks;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.WeakReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a few small files hold, kept up to date in the background for as long as anyone holds this.
 * Any thread may call it, and none is blocked.
 *
 * <p>It compares contents, since file events miss a swapped link, as in a Kubernetes Secret. A
 * change counts once two readings agree on it, so that half of a file does not. While the files are
 * missing or unusable, the last good value stays. Unusable contents are tried again, since a
 * certificate may only be early.
 *
 * @param <T> what the files hold
 */
public final class Reread<T> implements Supplier<T> {
  private static final Logger LOG = LoggerFactory.getLogger(Reread.class);
  private static final long POLL_MILLIS = 250;
  private static final int MAX_BYTES = 1 << 20;

  /** A poll that hangs, as on a network's disk, keeps its thread, and the others get another. */
  private static final Executor LATER =
      CompletableFuture.delayedExecutor(POLL_MILLIS, MILLISECONDS, Lookout.THREADS);

  private final List<Path> files;
  private final Function<List<byte[]>, T> parser;
  private volatile T value;
  private volatile String problem = "";

  // After the constructor, only one poll at a time touches these.
  private final Retries retries = new Retries();
  private byte[][] seen;
  private byte[][] parsed;

  private Reread(List<Path> files, Function<List<byte[]>, T> parser) {
    this.files = files;
    this.parser = parser;
    seen = readAll();
    parsed = seen;
    value = parser.apply(List.of(seen));
  }

  /**
   * Reads the files now, and again from then on.
   *
   * @throws IllegalArgumentException if a file cannot be read, or the parser throws that
   */
  public static <T> Supplier<T> of(List<Path> files, Function<List<byte[]>, T> parser) {
    Reread<T> reread = new Reread<>(files, parser);
    pollLater(new WeakReference<>(reread));
    return reread;
  }

  private static void pollLater(WeakReference<Reread<?>> held) {
    LATER.execute(
        () -> {
          Reread<?> reread = held.get();
          if (reread != null) {
            Tasks.runLogged(reread::poll);
            pollLater(held);
          }
        });
  }

  @Override
  public T get() {
    return value;
  }

  /** Returns why the files as they now stand are not in use, or nothing if they are. */
  public String problem() {
    return problem;
  }

  private void poll() {
    try {
      byte[][] before = seen;
      seen = readAll();
      if (!Arrays.deepEquals(seen, before) || Arrays.deepEquals(seen, parsed)) {
        retries.reset();
      } else if (retries.isDue()) {
        value = parser.apply(List.of(seen));
        parsed = seen;
        LOG.info("Read a change of {}", files);
      }
      if (Arrays.deepEquals(seen, parsed)) {
        problem = "";
      }
    } catch (IllegalArgumentException e) {
      if (!problem.equals(e.getMessage())) {
        problem = String.valueOf(e.getMessage());
        LOG.warn("Kept what was read before: {}", problem);
      }
    }
  }

  private byte[][] readAll() {
    return files.stream().map(Reread::read).toArray(byte[][]::new);
  }

  private static byte[] read(Path file) {
    if (!Files.isRegularFile(file)) { // Opening a pipe could hang.
      throw new IllegalArgumentException(file + " is missing, or is not a regular file");
    }
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MAX_BYTES + 1);
      if (bytes.length > MAX_BYTES) {
        throw new IllegalArgumentException(file + " is over the limit of 1 MB");
      }
      return bytes;
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read " + file + " (" + e + ")", e);
    }
  }
}
