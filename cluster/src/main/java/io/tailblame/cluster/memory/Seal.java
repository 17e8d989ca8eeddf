package io.tailblame.cluster.memory;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;

/**
 * Follows a {@link Trailer}, and shows that the file is as a clean stop left it. A copy that is put
 * back may be from before a later run, and so hold values which that run dropped.
 *
 * <p>It has the time of the file's last change (8 bytes), which only the kernel can set, and then
 * the trailer's magic number again.
 */
final class Seal {
  static final int BYTES = Long.BYTES + Integer.BYTES;

  /** Writing the seal is itself a change. No server can start and stop in this time. */
  static final long SLACK_MILLIS = 50;

  private Seal() {}

  static void append(SharedFile file) throws IOException {
    long length = file.length();
    do {
      file.setLength(length);
      file.append(
          ByteBuffer.allocate(BYTES).putLong(changedMillis(file)).putInt(Trailer.MAGIC).array());
    } while (!isUnbroken(file)); // Only if this thread was held up.
  }

  static boolean isUnbroken(SharedFile file) throws IOException {
    long sealedMillis = ByteBuffer.wrap(file.read(file.length() - BYTES, Long.BYTES)).getLong();
    return Math.abs(changedMillis(file) - sealedMillis) <= SLACK_MILLIS;
  }

  private static long changedMillis(SharedFile file) throws IOException {
    return ((FileTime) Files.getAttribute(file.path, "unix:ctime")).toMillis();
  }
}
