package io.tailblame.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/**
 * Feeds a parser damaged copies of good input, under caps on memory and time. For one thread.
 *
 * <p>The system properties {@code fuzz.cases} and {@code fuzz.seed} give a longer or another run.
 */
public final class Fuzzer {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final long SEED = Long.getLong("fuzz.seed", 1);
  private static final int CASES = Integer.getInteger("fuzz.cases", 10_000);
  private static final byte[] AWKWARD = {0, 1, 0x7f, (byte) 0x80, (byte) 0xff};

  /** Reads one input, and may assert that what it read is right. */
  @FunctionalInterface
  public interface Parser {
    void parse(byte[] input) throws Exception;
  }

  private final List<byte[]> good;
  private final List<Class<? extends Exception>> refusals = new ArrayList<>();
  private List<byte[]> words = List.of();
  private int cases = CASES;
  private long allowedBytes = 256 << 10;
  private volatile byte[] current = {};

  private Fuzzer(List<byte[]> good) {
    this.good = good;
  }

  /** Starts from inputs that the parser must accept. */
  public static Fuzzer of(List<byte[]> good) {
    return new Fuzzer(good);
  }

  /** The same for text, at one byte to a character. */
  public static Fuzzer ofText(String... good) {
    return of(bytes(good));
  }

  /** Gives this run's seeds, one for each case, to a test that makes up its own input. */
  public static long[] seeds() {
    return new SplittableRandom(SEED).longs(CASES).toArray();
  }

  /** Names an exception by which the parser says no. Any other is a failure. */
  public Fuzzer refusingWith(Class<? extends Exception> refusal) {
    refusals.add(refusal);
    return this;
  }

  /** Also splices in these words, which random bytes would seldom spell. */
  public Fuzzer splicing(String... words) {
    this.words = bytes(words);
    return this;
  }

  /** Sets what one case may allocate beyond 100 times its input. The default is 256 KB. */
  public Fuzzer allowingBytes(long bytes) {
    allowedBytes = bytes;
    return this;
  }

  /** Runs one case in {@code divisor}, for a parser whose result is slow to check. */
  public Fuzzer thinnedBy(int divisor) {
    cases = Math.max(1, cases / divisor);
    return this;
  }

  /** Throws an {@link AssertionError} that gives the input, if the parser fails or hangs on one. */
  public void run(Parser parser) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    Thread thread = new Thread(() -> runCases(parser, done), "fuzzer");
    thread.setDaemon(true);
    thread.start();
    try {
      done.orTimeout(60 + cases / 1000, SECONDS).join();
    } catch (CompletionException e) {
      throw new AssertionError("failed on " + HexFormat.of().formatHex(current), e.getCause());
    }
  }

  private void runCases(Parser parser, CompletableFuture<Boolean> done) {
    try {
      for (byte[] input : good) {
        current = input;
        parser.parse(input);
      }
      SplittableRandom random = new SplittableRandom(SEED);
      for (int i = 0; i < cases && !done.isDone(); i++) {
        current = damage(good.get(random.nextInt(good.size())), random);
        long limit = allowedBytes + 100L * current.length;
        long bytes = allocatedBy(parser);
        // The first run on a path pays for loading its classes.
        if (bytes >= limit && allocatedBy(parser) >= limit) {
          throw new AssertionError("allocated " + bytes + " bytes, and the limit is " + limit);
        }
      }
      done.complete(true);
    } catch (Exception | Error e) {
      done.completeExceptionally(e);
    }
  }

  private long allocatedBy(Parser parser) throws Exception {
    long before = THREADS.getCurrentThreadAllocatedBytes();
    try {
      parser.parse(current);
    } catch (Exception e) {
      if (refusals.stream().noneMatch(refusal -> refusal.isInstance(e))) {
        throw e;
      }
    }
    return THREADS.getCurrentThreadAllocatedBytes() - before;
  }

  private byte[] damage(byte[] input, SplittableRandom random) {
    byte[] bytes = input.clone();
    for (int edits = 1 + random.nextInt(4); edits > 0 && bytes.length > 0; edits--) {
      int at = random.nextInt(bytes.length);
      int run = Math.min(bytes.length - at, 1 + random.nextInt(8));
      switch (random.nextInt(words.isEmpty() ? 6 : 12)) {
        case 0 -> bytes[at] ^= (byte) (1 << random.nextInt(8));
        case 1 -> bytes[at] = (byte) random.nextInt();
        case 2 -> Arrays.fill(bytes, at, at + run, AWKWARD[random.nextInt(AWKWARD.length)]);
        case 3 -> System.arraycopy(bytes, at + run, bytes, at, bytes.length - at - run);
        case 4 -> System.arraycopy(bytes, at, bytes, at + run, bytes.length - at - run);
        case 5 -> bytes = Arrays.copyOf(bytes, random.nextInt(bytes.length + 16));
        default -> bytes = splice(bytes, at, run / 4, words.get(random.nextInt(words.size())));
      }
    }
    return bytes;
  }

  private static byte[] splice(byte[] bytes, int at, int replaced, byte[] word) {
    byte[] result = Arrays.copyOf(bytes, bytes.length - replaced + word.length);
    System.arraycopy(word, 0, result, at, word.length);
    System.arraycopy(bytes, at + replaced, result, at + word.length, bytes.length - at - replaced);
    return result;
  }

  private static List<byte[]> bytes(String... texts) {
    return Stream.of(texts).map(text -> text.getBytes(ISO_8859_1)).toList();
  }
}
