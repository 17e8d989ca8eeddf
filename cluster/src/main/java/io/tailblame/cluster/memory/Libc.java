package io.tailblame.cluster.memory;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import java.io.IOException;

/**
 * The system calls that Java 17 lacks, for 64-bit Linux. Each returns -1 if it fails. Loading this
 * class throws a {@link LinkageError} where they cannot be reached.
 */
final class Libc {
  static final int O_RDWR = 2;
  static final int O_CREAT = 0x40;
  static final int O_CLOEXEC = 0x80000;
  static final int LOCK_SH = 1;
  static final int LOCK_EX = 2;
  static final int LOCK_NB = 4;
  static final int LOCK_UN = 8;
  static final int FALLOC_FL_KEEP_SIZE = 1;
  static final int PROT_READ_WRITE = 3;
  static final int MAP_SHARED = 1;
  static final int MAP_PRIVATE = 2;
  static final int MAP_FIXED = 0x10;
  static final int MAP_ANONYMOUS = 0x20;
  static final int MAP_NORESERVE = 0x4000;
  static final int MADV_DONTDUMP = 16;
  static final int MADV_COLLAPSE = 25;
  static final int EINTR = 4;
  static final long TMPFS_MAGIC = 0x01021994;

  static {
    // The numbers above differ on some other processors.
    if (!Platform.isLinux() || !Platform.is64Bit() || !(Platform.isIntel() || Platform.isARM())) {
      throw new UnsatisfiedLinkError("it needs Linux on x86-64 or ARM64");
    }
    Native.register(Platform.C_LIBRARY_NAME);
  }

  private Libc() {}

  static native int open(String path, int flags, int mode);

  static native int close(int fd);

  static native int flock(int fd, int operation);

  static native int fstatfs(int fd, long[] statfs);

  static native int fallocate(int fd, int mode, long offset, long length);

  static native long mmap(
      long address, long length, int protection, int flags, int fd, long offset);

  static native int madvise(long address, long length, int advice);

  private static native String strerror(int errno);

  /** Returns a call's result, or throws the reason for its failure. */
  static long check(String call, long result) throws IOException {
    if (result == -1) {
      throw new IOException(call + " failed: " + strerror(Native.getLastError()));
    }
    return result;
  }
}
