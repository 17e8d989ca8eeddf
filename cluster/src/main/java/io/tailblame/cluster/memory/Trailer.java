package io.tailblame.cluster.memory;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;

/**
 * What a clean stop puts after the arena in a cache file, and the next start cuts off. A file
 * without one is in use, or its server crashed.
 *
 * <pre>
 * release | boot | server and fleet | the store's layout | CRC-32C of those | "TBLM"
 * </pre>
 *
 * <p>The first four each begin with their length. Only the release that wrote a file reads it,
 * since a fix to a source or to freshness must not leave the old release's entries in place.
 */
record Trailer(String release, String boot, String server) {
  static final int MAGIC = 0x54424c4d;
  private static final int END_BYTES = 2 * Integer.BYTES;
  private static final String DAMAGED = "it is damaged, or has another capacity";

  /** Change this with the arena's layout or the meaning of a stamp. */
  private static final int FORMAT = 5;

  /** Returns the trailer of a server of this release, on this machine as it is now booted. */
  static Trailer of(String server) throws IOException {
    String version = Trailer.class.getPackage().getImplementationVersion();
    return new Trailer(
        Objects.toString(version, "unpackaged") + ", format " + FORMAT,
        Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip(),
        server);
  }

  static boolean ends(SharedFile file) throws IOException {
    long at = file.length() - Integer.BYTES;
    return at >= 0 && ByteBuffer.wrap(file.read(at, Integer.BYTES)).getInt() == MAGIC;
  }

  byte[] encode(byte[] layout) {
    List<byte[]> fields =
        List.of(release.getBytes(UTF_8), boot.getBytes(UTF_8), server.getBytes(UTF_8), layout);
    ByteBuffer out =
        ByteBuffer.allocate(
            END_BYTES + fields.stream().mapToInt(f -> Integer.BYTES + f.length).sum());
    fields.forEach(field -> out.putInt(field.length).put(field));
    return out.putInt(checksum(out.array())).putInt(MAGIC).array();
  }

  /**
   * Returns the layout in a trailer like this one, or one under the server's former names.
   *
   * @throws IllegalArgumentException with the reason, for any other
   */
  byte[] decode(byte[] bytes, String... formerly) {
    ByteBuffer in = ByteBuffer.wrap(bytes);
    // Another release may end its trailer in another way, so its name is read before the checksum.
    String writtenBy = new String(field(in), UTF_8);
    require(
        release.equals(writtenBy),
        writtenBy.matches("\\p{Print}+") ? "another release wrote it" : DAMAGED);
    int end = bytes.length - END_BYTES;
    require(
        end >= 0 && in.getInt(end) == checksum(bytes) && in.getInt(end + Integer.BYTES) == MAGIC,
        DAMAGED);
    in.limit(end);
    require(boot.equals(new String(field(in), UTF_8)), "it is from another boot or machine");
    String writer = new String(field(in), UTF_8);
    require(
        server.equals(writer) || List.of(formerly).contains(writer),
        "it belongs to another server");
    return field(in);
  }

  private static byte[] field(ByteBuffer in) {
    int length = in.remaining() < Integer.BYTES ? -1 : in.getInt();
    require(length >= 0 && length <= in.remaining(), DAMAGED);
    byte[] field = new byte[length];
    in.get(field);
    return field;
  }

  private static int checksum(byte[] trailer) {
    CRC32C crc = new CRC32C();
    crc.update(trailer, 0, trailer.length - END_BYTES);
    return (int) crc.getValue();
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
