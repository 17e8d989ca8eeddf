package io.tailblame.lab.micro;

import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.scenario.Timeline;
import io.tailblame.lab.traffic.Keyspace;
import io.tailblame.lab.traffic.PageGenerator;
import io.tailblame.lab.traffic.PageRequest;
import io.tailblame.server.config.ConfigException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.LongToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.tukaani.xz.XZInputStream;

/** One server's lookups in order, with their keys numbered from 0. */
final class Requests {
  private static final int BACKEND_SHIFT = 48;
  private static final int TRACE_TYPE_SHIFT = 27;
  private static final int MAX_TRACE_BYTES = 1 << 30;

  /** The key of each lookup. */
  final int[] keys;

  /** Lookups before this one only warm the cache. */
  final int firstScored;

  /** By key. */
  final int[] sizesBytes;

  private final long[] names;

  private Requests(long[] lookups, int firstScored, LongToIntFunction sizeOfName) {
    this.firstScored = firstScored;
    long[] sorted = lookups.clone();
    Arrays.parallelSort(sorted);
    names =
        IntStream.range(0, sorted.length)
            .filter(i -> i == 0 || sorted[i] != sorted[i - 1])
            .mapToLong(i -> sorted[i])
            .toArray();
    keys = Arrays.stream(lookups).parallel().mapToInt(n -> Arrays.binarySearch(names, n)).toArray();
    sizesBytes = Arrays.stream(names).mapToInt(sizeOfName).toArray();
  }

  /** Returns what one of a scenario's servers sees with no pooling. Writes are left out. */
  static Requests of(Scenario fleet) {
    Scenario scenario = fleet.scaledTo(1);
    Timeline timeline = new Timeline(scenario);
    PageGenerator pages = new PageGenerator(scenario, timeline, 0, 1);
    LongStream.Builder lookups = LongStream.builder();
    int firstScored = 0;
    for (PageRequest page = pages.next(); page != null; page = pages.next()) {
      for (int i = 0; i < page.lookups(); i++) {
        lookups.add((long) page.backends()[i] << BACKEND_SHIFT | page.ids()[i]);
      }
      firstScored += page.arrivalNanos() < scenario.warmupNanos() ? page.lookups() : 0;
    }
    Keyspace[] keyspaces = new Keyspace[scenario.backends().size()];
    Arrays.setAll(keyspaces, backend -> new Keyspace(scenario, timeline, backend));
    return new Requests(
        lookups.build().toArray(),
        firstScored,
        name -> keyspaces[(int) (name >>> BACKEND_SHIFT)].sizeBytes(idOf(name)));
  }

  /** Reads big-endian 32-bit keys, whose top five bits pick a backend, from an xz stream. */
  static Requests ofTrace(Path file, long medianBytes, double sigma) {
    byte[] bytes;
    try (InputStream in = new XZInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      bytes = in.readNBytes(MAX_TRACE_BYTES + 1);
    } catch (IOException e) {
      throw new ConfigException(file + ": cannot be read as an xz stream: " + e);
    }
    if (bytes.length == 0 || bytes.length % Integer.BYTES != 0) {
      throw new ConfigException(
          file + ": a trace must hold whole 32-bit keys, 4 B to 1 GB of them");
    }
    IntBuffer words = ByteBuffer.wrap(bytes).asIntBuffer();
    long[] lookups = new long[words.limit()];
    Arrays.setAll(
        lookups,
        i ->
            (long) (words.get(i) >>> TRACE_TYPE_SHIFT) << BACKEND_SHIFT
                | Integer.toUnsignedLong(words.get(i)));
    return new Requests(
        lookups,
        0,
        name -> {
          double size = medianBytes * Math.exp(sigma * new SplittableRandom(name).nextGaussian());
          return (int) Math.max(1, Math.min(size, BackendSpec.MAX_VALUE_BYTES));
        });
  }

  private static long idOf(long name) {
    return name & ((1L << BACKEND_SHIFT) - 1);
  }

  int backends() {
    return backend(names.length - 1) + 1;
  }

  int backend(int key) {
    return (int) (names[key] >>> BACKEND_SHIFT);
  }

  long id(int key) {
    return idOf(names[key]);
  }
}
