package io.tailblame.server.config;

import com.sun.jna.Native;
import com.sun.jna.Platform;

/**
 * Linux's file events, of which Java's own service leaves out the close of a written file. Each
 * call returns -1 if it fails. Loading this class throws a {@link LinkageError} where they cannot
 * be reached.
 */
final class Inotify {
  static final int NONBLOCK_AND_CLOEXEC = 0x800 | 0x80000;
  static final int MODIFY = 0x2;
  static final int CLOSE_WRITE = 0x8;
  static final int MOVED_TO = 0x80;
  static final int OVERFLOW = 0x4000;

  /** Leaves out the events of a file that has been deleted, or renamed over. */
  static final int EXCLUDE_UNLINKED = 0x4000000;

  static {
    if (!Platform.isLinux() || !Platform.is64Bit() || !(Platform.isIntel() || Platform.isARM())) {
      throw new UnsatisfiedLinkError("it needs Linux on x86-64 or ARM64");
    }
    Native.register(Platform.C_LIBRARY_NAME);
  }

  private Inotify() {}

  static native int inotify_init1(int flags);

  static native int inotify_add_watch(int events, String path, int mask);

  static native int inotify_rm_watch(int events, int watch);

  static native long read(int events, byte[] buffer, long bytes);

  static native int close(int events);
}
