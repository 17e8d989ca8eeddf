package io.tailblame.lab.load;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Divides the files that this process may open, so that an overload leaves it some to measure. */
final class SocketBudget {
  private static final long OPEN_FILES =
      ((UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean())
          .getMaxFileDescriptorCount();

  /** The connections that may be carrying a page. */
  static final int BUSY = (int) Math.min(20_000, OPEN_FILES * 5 / 8);

  private static final int MAX_IDLE_A_ROUTE = 256;

  private SocketBudget() {}

  /** Returns the idle connections that each of so many pairs of a loop and a server may keep. */
  static int idleForEach(long routes) {
    return (int) Math.max(1, Math.min(MAX_IDLE_A_ROUTE, OPEN_FILES / 4 / routes));
  }
}
