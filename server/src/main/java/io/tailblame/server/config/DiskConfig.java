package io.tailblame.server.config;

import io.tailblame.cluster.link.Security;
import io.tailblame.disk.DiskSettings;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fleet file's fields for the second tier.
 *
 * <p>A disk keeps the cache through a reboot, and answers misses when the values in use are several
 * times the fleet's memory: {@code large-catalogue} goes from 0.9% slow pages to 0.007% in
 * simulation. It is off by default, since it needs a local SSD and wears that out, a drop must wait
 * for it, and a read from it takes about 80 microseconds of processor time. Turn it on if evictions
 * cause most fetches, or the backends could not refill the fleet after a power cut. See
 * journal/disk-tier.md and journal/disk-log.md.
 *
 * @param key what a disk is encrypted under, or null if the file has neither that nor a secret
 */
public record DiskConfig(long sizeBytes, long writeBytesPerSecond, @Nullable String key) {
  /** Three times the disk's size in a day, which drives for mixed use are rated for. */
  private static final long USUAL_SECONDS_TO_FILL = 8 * 60 * 60;

  /** Returns null if the file asks for no disk. */
  static @Nullable DiskConfig read(Field top) {
    Field size = top.get("disk");
    Field writes = top.get("disk_writes");
    Field ownKey = top.get("disk_key");
    if (!size.present()) {
      for (Field field : List.of(writes, ownKey)) {
        if (field.present()) {
          throw field.error("there is no disk; add 'disk', such as 128GB, or remove this field");
        }
      }
      return null;
    }
    long sizeBytes = size.parse(DiskConfig::parseSize);
    Field key = ownKey.present() ? ownKey : top.get("secret");
    return new DiskConfig(
        sizeBytes,
        writes.present() ? writes.parse(DiskConfig::parseRate) : sizeBytes / USUAL_SECONDS_TO_FILL,
        key.ifPresent(field -> field.parseSecret(DiskConfig::checkedKey)));
  }

  private static long parseSize(String text) {
    long bytes = Units.sizeBytes(text);
    if (bytes < DiskSettings.MIN_BYTES || bytes > DiskSettings.MAX_BYTES) {
      throw new IllegalArgumentException(
          "write a size from %s to %s"
              .formatted(
                  Units.formatSize(DiskSettings.MIN_BYTES),
                  Units.formatSize(DiskSettings.MAX_BYTES)));
    }
    return bytes;
  }

  private static long parseRate(String text) {
    long bytes = Units.sizeBytes(text.replaceFirst("/s$", ""));
    if (bytes == 0) {
      throw new IllegalArgumentException("write the bytes that a second may take, such as 4MB");
    }
    return bytes;
  }

  private static String checkedKey(String key) {
    if (key.length() < Security.MIN_SECRET_CHARS) {
      throw new IllegalArgumentException(
          "write at least %d characters, such as from: openssl rand -hex 32"
              .formatted(Security.MIN_SECRET_CHARS));
    }
    return key;
  }

  /** Leaves out the key, so that it cannot reach a log. */
  @Override
  public String toString() {
    return "DiskConfig[" + Units.formatSize(sizeBytes) + "]";
  }
}
