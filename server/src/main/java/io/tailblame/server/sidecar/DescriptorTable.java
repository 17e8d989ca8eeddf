package io.tailblame.server.sidecar;

import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The kernel's table of this process's open files. Linux doubles it whenever it is full, which
 * stops the calling thread for tens of milliseconds. In a surge of new connections that thread is
 * an event loop, several times over. The table never shrinks, so it is grown beforehand.
 */
final class DescriptorTable {
  private static final Logger LOG = LoggerFactory.getLogger(DescriptorTable.class);

  /** Keeps a start quick. Beyond it, a surge seldom meets a doubling. */
  private static final int MAX_FILES = 16_000;

  private DescriptorTable() {}

  /** Opens about that many files and closes them. It leaves half of the limit to other threads. */
  static void growFor(int connections) {
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system) {
      long free = system.getMaxFileDescriptorCount() - system.getOpenFileDescriptorCount();
      try {
        openAtOnce(Math.min(Math.min(connections, MAX_FILES), free / 2));
      } catch (IOException e) {
        LOG.warn("The first surge of connections may be slow: {}", e.toString());
      }
    }
  }

  private static void openAtOnce(long count) throws IOException {
    List<FileChannel> files = new ArrayList<>();
    try {
      while (files.size() < count) {
        files.add(FileChannel.open(Path.of("/dev/null")));
      }
    } finally {
      for (FileChannel file : files) {
        file.close();
      }
    }
  }
}
