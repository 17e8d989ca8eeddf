package io.tailblame.cluster;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tailblame.cluster.control.ControlCodec;
import io.tailblame.policy.Policy;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The last policy, on disk: "TBLP", a format version, the policy, and a CRC-32C of all that. A
 * crash at any moment leaves the old file or the new one. One thread at a time.
 */
final class PolicyFile {
  private static final Logger LOG = LoggerFactory.getLogger(PolicyFile.class);
  private static final int MAGIC = 0x54424c50;
  private static final int FORMAT = 2;
  private static final int MAX_BYTES = 1 << 20;

  private final Path directory;
  private final Path file;
  private final boolean required;
  private final @Nullable PolicyFile spare;

  /** The directory is made by the first save, so that a bad disk stops no start. */
  PolicyFile(Path directory) {
    this(directory.resolve("policy"), /* required= */ true, null);
  }

  private PolicyFile(Path file, boolean required, @Nullable PolicyFile spare) {
    this.directory = requireNonNull(file.toAbsolutePath().getParent());
    this.file = file;
    this.required = required;
    this.spare = spare;
  }

  /** Returns one that nobody asked for, and that must therefore hold no policy back. */
  static PolicyFile ifPossible(Path file) {
    return new PolicyFile(file, /* required= */ false, null);
  }

  /** Returns one that also keeps a copy, in case its own directory is emptied or put back. */
  PolicyFile withSpare(@Nullable PolicyFile copy) {
    return new PolicyFile(file, required, copy);
  }

  boolean isRequired() {
    return required;
  }

  /** Some releases of Java 17 refuse to "create" a link to a directory. */
  private static Path made(Path directory) throws IOException {
    return Files.isDirectory(directory) ? directory : Files.createDirectories(directory);
  }

  /** Returns the saved policy. A file that is missing or damaged makes this a new server. */
  Policy load() {
    Policy own = loadOwn();
    Policy copy = spare == null ? own : spare.load();
    return copy.version().isAfter(own.version()) ? copy : own;
  }

  private Policy loadOwn() {
    try (InputStream in = Files.newInputStream(file)) {
      return decode(in.readNBytes(MAX_BYTES));
    } catch (NoSuchFileException e) {
      return Policy.INITIAL;
    } catch (IOException | IllegalArgumentException | IndexOutOfBoundsException e) {
      LOG.warn("Starting as a new server, since {} cannot be used: {}", file, e.getMessage());
      return Policy.INITIAL;
    }
  }

  /** Returns once the policy would survive a power cut. */
  void save(Policy policy) throws IOException {
    Path next = made(directory).resolve(file.getFileName() + ".new");
    try (FileChannel channel = FileChannel.open(next, CREATE, WRITE, TRUNCATE_EXISTING)) {
      for (ByteBuffer bytes = encode(policy); bytes.hasRemaining(); ) {
        channel.write(bytes);
      }
      channel.force(false);
    }
    Files.move(next, file, ATOMIC_MOVE);
    try (FileChannel entries = FileChannel.open(directory, READ)) {
      entries.force(true);
    }
    try {
      if (spare != null) {
        spare.save(policy);
      }
    } catch (IOException e) {
      LOG.debug("The policy has no spare copy: {}", e.toString());
    }
  }

  static ByteBuffer encode(Policy policy) {
    ByteBuf out = Unpooled.buffer().writeInt(MAGIC).writeByte(FORMAT);
    ControlCodec.writePolicy(out, policy);
    return out.writeInt(checksum(out.nioBuffer())).nioBuffer();
  }

  static Policy decode(byte[] bytes) {
    int length = bytes.length - Integer.BYTES;
    ByteBuf in = Unpooled.wrappedBuffer(bytes);
    if (length < Integer.BYTES
        || in.readInt() != MAGIC
        || in.getInt(length) != checksum(ByteBuffer.wrap(bytes, 0, length))) {
      throw new IllegalArgumentException("it is damaged");
    }
    int format = in.readUnsignedByte();
    if (format != FORMAT) {
      throw new IllegalArgumentException("it is in format " + format + ", not " + FORMAT);
    }
    return ControlCodec.readPolicy(in);
  }

  private static int checksum(ByteBuffer bytes) {
    CRC32C crc = new CRC32C();
    crc.update(bytes);
    return (int) crc.getValue();
  }
}
