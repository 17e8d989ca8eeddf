package io.tailblame.internal.memory;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** What an array takes of the heap. G1 gives whole regions to any array of over half a region. */
public final class HeapRegions {
  private static final int HEADER_BYTES = 16;

  /** Is 0 under any other collector. */
  static final long REGION_BYTES = regionBytes();

  private HeapRegions() {}

  /** Returns what to charge for an array of this many bytes. */
  public static long bytesFor(long arrayBytes) {
    return bytesFor(arrayBytes, REGION_BYTES);
  }

  static long bytesFor(long arrayBytes, long regionBytes) {
    long bytes = arrayBytes + HEADER_BYTES;
    return regionBytes == 0 || bytes <= regionBytes / 2
        ? arrayBytes
        : (bytes + regionBytes - 1) / regionBytes * regionBytes;
  }

  private static long regionBytes() {
    try {
      var hotSpot = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
      return Long.parseLong(hotSpot.getVMOption("G1HeapRegionSize").getValue());
    } catch (IllegalArgumentException noSuchOption) {
      return 0;
    }
  }
}
