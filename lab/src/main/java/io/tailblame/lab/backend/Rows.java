package io.tailblame.lab.backend;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one backend that have been written. For one thread at a time.
 *
 * <p>Writes are appended to a file by {@link #save}, after which a killed process loses none. The
 * file is not synced: it need not outlive the machine.
 */
final class Rows implements Closeable {
  enum Kind {
    /** The value is the one that {@link Values} makes for this version. */
    MADE,
    GIVEN,
    DELETED
  }

  @SuppressWarnings("ArrayRecordComponent") // Rows are never compared.
  record Row(long version, Kind kind, byte[] given) {}

  static final byte[] NOTHING = {};

  private static final int FORMAT = 1;
  private static final int HEADING_BYTES = 2 * Long.BYTES + 1 + Integer.BYTES;

  private final NewestVersions versions = new NewestVersions();

  /** The few rows that are more than a version. */
  private final Map<Long, Row> unmade = new HashMap<>();

  private final ByteBuf unsaved = Unpooled.buffer();
  private final FileChannel file;

  Rows(Path path) throws IOException {
    file = FileChannel.open(path, CREATE, READ, WRITE);
    if (file.size() == 0) {
      unsaved.writeInt(FORMAT);
      save();
      return;
    }
    ByteBuffer saved = file.map(FileChannel.MapMode.READ_ONLY, 0, file.size());
    if (saved.getInt() != FORMAT) {
      file.close();
      throw new IOException(path + " is in another format; delete it");
    }
    while (holdsWholeRow(saved)) {
      long key = saved.getLong();
      Row row = new Row(saved.getLong(), Kind.values()[saved.get()], new byte[saved.getInt()]);
      saved.get(row.given());
      keep(key, row);
    }
    // What remains was cut short by a kill, and so was never acknowledged.
    file.truncate(saved.position()).position(saved.position());
  }

  /** Returns null for a key that has never been written. */
  @Nullable Row get(long key) {
    long version = versions.of(key);
    Row row = unmade.isEmpty() ? null : unmade.get(key);
    return row != null || version == 0 ? row : new Row(version, Kind.MADE, NOTHING);
  }

  /** Makes the key's next version, and returns its number. */
  @SuppressWarnings("EnumOrdinal") // The format version covers their order.
  long put(long key, Kind kind, byte[] given) {
    Row row = new Row(versions.of(key) + 1, kind, given);
    unsaved.writeLong(key).writeLong(row.version()).writeByte(kind.ordinal());
    unsaved.writeInt(given.length).writeBytes(given);
    keep(key, row);
    return row.version();
  }

  private void keep(long key, Row row) {
    versions.raise(key, row.version());
    if (row.kind() != Kind.MADE) {
      unmade.put(key, row);
    } else if (!unmade.isEmpty()) {
      unmade.remove(key);
    }
  }

  void save() {
    try {
      while (unsaved.isReadable()) {
        unsaved.readBytes(file, unsaved.readableBytes());
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    unsaved.clear();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private static boolean holdsWholeRow(ByteBuffer saved) {
    int bodyBytes = saved.remaining() - HEADING_BYTES;
    return bodyBytes >= 0
        && bodyBytes >= saved.getInt(saved.position() + HEADING_BYTES - Integer.BYTES);
  }
}
