package io.tailblame.server;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The cores that Linux lets a thread run on. Loading this class throws a {@link LinkageError} where
 * they cannot be reached.
 */
final class Affinity {
  private static final int WORDS = 64;

  static {
    if (!Platform.isLinux() || !Platform.is64Bit()) {
      throw new UnsatisfiedLinkError("it needs 64-bit Linux");
    }
    Native.register(Platform.C_LIBRARY_NAME);
  }

  private Affinity() {}

  /** Returns no core if the thread has ended. */
  static BitSet of(int thread) {
    long[] words = new long[WORDS];
    sched_getaffinity(thread, WORDS * Long.BYTES, words);
    return BitSet.valueOf(words);
  }

  /** Returns false if the kernel refuses. */
  static boolean set(int thread, BitSet cores) {
    long[] words = Arrays.copyOf(cores.toLongArray(), WORDS);
    return sched_setaffinity(thread, WORDS * Long.BYTES, words) == 0;
  }

  private static native int sched_getaffinity(int thread, long bytes, long[] words);

  private static native int sched_setaffinity(int thread, long bytes, long[] words);
}
