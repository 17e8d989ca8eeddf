package io.tailblame.internal.jvm;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Refuses a cache that cannot fit beside its JVM. Taking the memory would succeed page by page,
 * until the kernel killed the process.
 */
public final class MemoryCheck {
  /** Compiled code, classes, stacks, the collector's tables and socket buffers. */
  private static final long JVM_OVERHEAD_BYTES = 256L << 20;

  private MemoryCheck() {}

  /**
   * Checks a capacity against the memory of this machine or container.
   *
   * @throws IllegalStateException if it does not fit, with the largest capacity that would
   */
  public static void requireRoomFor(long capacityBytes) {
    long totalBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    long heapBytes = Runtime.getRuntime().maxMemory();
    long roomBytes = totalBytes - heapBytes - JVM_OVERHEAD_BYTES;
    if (capacityBytes > roomBytes) {
      throw new IllegalStateException(
          ("a cache of %d MB does not fit in the %d MB of memory here, beside a heap of up to %d MB"
                  + " and %d MB for the JVM itself; %s")
              .formatted(
                  capacityBytes >> 20,
                  totalBytes >> 20,
                  heapBytes >> 20,
                  JVM_OVERHEAD_BYTES >> 20,
                  roomBytes >> 20 > 0
                      ? "lower the capacity to " + (roomBytes >> 20) + "MB, or lower -Xmx"
                      : "lower -Xmx"));
    }
  }
}
