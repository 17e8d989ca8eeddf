package io.tailblame.internal.memory;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The latest bytes that some logs have added between them, which are all that they may keep. Any
 * thread may call it.
 *
 * <p>A log stamps what it adds, and drops what the window has passed. Others move the window too,
 * so a log must look even while it has nothing to add, and while its backend is down.
 */
public final class LogWindow {
  private final long bytes;
  private final AtomicLong addedBytes = new AtomicLong();

  public LogWindow(long bytes) {
    this.bytes = bytes;
  }

  /** Returns how much the logs may keep in all. */
  public long bytes() {
    return bytes;
  }

  /** Moves the window on for something that is about to be kept, and returns its stamp. */
  public long add(long moreBytes) {
    return addedBytes.getAndAdd(moreBytes);
  }

  /** Returns the size of what has this stamp, and of all that was added after it. */
  public long bytesSince(long stamp) {
    return addedBytes.get() - stamp;
  }

  /** Returns whether what has this stamp must now be dropped. */
  public boolean hasPassed(long stamp) {
    return bytesSince(stamp) > bytes;
  }
}
