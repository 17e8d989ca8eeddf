package io.tailblame.disk;

import com.sun.jna.Native;
import com.sun.jna.Platform;
import com.sun.jna.Pointer;
import java.nio.ByteBuffer;

/**
 * The system calls for files that Java 17 lacks. Each returns -1 if it fails. Loading this class
 * throws a {@link LinkageError} where they cannot be reached.
 */
final class Linux {
  static {
    if (!Platform.isLinux() || !Platform.is64Bit() || !(Platform.isIntel() || Platform.isARM())) {
      throw new UnsatisfiedLinkError("it needs Linux on x86-64 or ARM64");
    }
    Native.register(Platform.C_LIBRARY_NAME);
  }

  static final int O_RDWR = 2;
  static final int O_DIRECT = Platform.isIntel() ? 0x4000 : 0x10000;
  static final int O_NOATIME = 0x40000;
  static final int O_CLOEXEC = 0x80000;
  static final int EINTR = 4;
  static final int EOPNOTSUPP = 95;
  static final long IO_SETUP = Platform.isIntel() ? 206 : 0;
  static final long IO_DESTROY = Platform.isIntel() ? 207 : 1;
  static final long IO_SUBMIT = Platform.isIntel() ? 209 : 2;
  static final long IO_GETEVENTS = Platform.isIntel() ? 208 : 4;

  private Linux() {}

  static native int open(String path, int flags, int mode);

  static native int close(int fd);

  static native int fallocate(int fd, int mode, long offset, long length);

  static native long syscall(long number, long a, long b, long c, long d, long e);

  static int errno() {
    return Native.getLastError();
  }

  static long addressOf(ByteBuffer direct) {
    return Pointer.nativeValue(Native.getDirectBufferPointer(direct));
  }
}
