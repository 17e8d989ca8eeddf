package io.tailblame.sources.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.data.Key;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the changed keys in version 1 of PostgreSQL's logical replication messages, which come in
 * whole transactions, in commit order. For one thread.
 *
 * <p>Where a message does not say which key it touched, every key counts as changed.
 */
final class PgOutput {
  private static final int NO_COLUMN = -1;

  private final Map<Long, String> keyColumns;
  private final String markerPrefix;
  private final Map<Long, Integer> keyIndexes = new HashMap<>();
  private Set<Key> keys = new LinkedHashSet<>();
  private int xid;
  private boolean everything;
  private boolean marker;

  PgOutput(Map<Long, String> keyColumns, String markerPrefix) {
    this.keyColumns = keyColumns;
    this.markerPrefix = markerPrefix;
  }

  /** Returns the transaction that this message ends, if it ends one. */
  @Nullable Commit read(ByteBuffer message) {
    switch (message.get()) {
      case 'B' -> {
        skip(message, 2 * Long.BYTES); // The final LSN and the time.
        xid = message.getInt();
        keys = new LinkedHashSet<>();
        everything = false;
        marker = false;
      }
      case 'C' -> {
        skip(message, 1 + Long.BYTES); // Flags, and where the commit record starts.
        List<Key> changed = everything ? List.of() : List.copyOf(keys);
        return new Commit(xid, message.getLong(), changed, everything, marker);
      }
      case 'R' -> readRelation(message);
      case 'I', 'U', 'D' -> readChange(message);
      case 'T' -> {
        int tables = message.getInt();
        skip(message, 1);
        for (int i = 0; i < tables; i++) {
          everything |= keyColumns.containsKey(readOid(message));
        }
      }
      case 'M' -> {
        boolean transactional = message.get() == 1;
        skip(message, Long.BYTES);
        marker |= transactional && readString(message).equals(markerPrefix);
      }
      default -> {} // Origins and types name no rows.
    }
    return null;
  }

  private void readRelation(ByteBuffer message) {
    long table = readOid(message);
    readString(message); // The schema.
    readString(message); // The table's name.
    skip(message, 1);
    keyIndexes.remove(table);
    int columns = message.getShort();
    for (int column = 0; column < columns; column++) {
      boolean identifiesRow = (message.get() & 1) == 1;
      boolean isKey = readString(message).equals(keyColumns.get(table)) && identifiesRow;
      if (isKey && keyIndexes.put(table, column) != null) {
        throw new IllegalArgumentException("the replication stream names a key column twice");
      }
      skip(message, 2 * Integer.BYTES); // The type and its modifier.
    }
  }

  /** Reads the old row, the new row or both. An update has the old one if the key changed. */
  private void readChange(ByteBuffer message) {
    long table = readOid(message);
    if (everything || !keyColumns.containsKey(table)) {
      return;
    }
    int keyIndex = keyIndexes.getOrDefault(table, NO_COLUMN);
    boolean keyKnown = false;
    while (message.hasRemaining()) {
      skip(message, 1); // Which row this is.
      int columns = message.getShort();
      for (int column = 0; column < columns; column++) {
        byte kind = message.get();
        int length = readLength(kind, message);
        keyKnown |= column == keyIndex && kind != 'u'; // That is, unchanged and not sent.
        if (column == keyIndex && kind == 't' && length <= Key.MAX_BYTES) {
          byte[] key = new byte[length];
          message.get(key);
          keys.add(Key.wrap(key));
        } else {
          skip(message, length);
        }
      }
    }
    everything = !keyKnown || keys.size() > Commit.MAX_KEYS;
  }

  /** A column is text, null or unchanged. To guess at anything else could miss a key. */
  private static int readLength(byte kind, ByteBuffer message) {
    int length = kind == 't' ? message.getInt() : 0;
    if (length < 0 || (kind != 't' && kind != 'n' && kind != 'u')) {
      throw new IllegalArgumentException("the replication stream holds a damaged row");
    }
    return length;
  }

  private static long readOid(ByteBuffer message) {
    return Integer.toUnsignedLong(message.getInt());
  }

  private static String readString(ByteBuffer message) {
    int start = message.position();
    int end = start;
    while (message.get(end) != 0) {
      end++;
    }
    message.position(end + 1);
    return UTF_8.decode(message.slice(start, end - start)).toString();
  }

  private static void skip(ByteBuffer message, int bytes) {
    message.position(message.position() + bytes);
  }
}
