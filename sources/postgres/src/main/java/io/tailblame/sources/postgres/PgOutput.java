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
 * Finds the changed keys in version 2 of PostgreSQL's logical replication messages. For one thread.
 *
 * <p>Transactions come whole and in commit order, but for large ones, which come in parts while
 * they run. So the server need not set them aside on disk, and then hold up the stream to replay
 * them.
 *
 * <p>Where a message does not say which key it touched, every key counts as changed.
 */
final class PgOutput {
  private static final int NO_COLUMN = -1;
  private static final int KEY_OVERHEAD_BYTES = 96;
  private static final long MAX_HELD_BYTES = Runtime.getRuntime().maxMemory() / 4;

  private static final class Transaction {
    final int xid;
    final Set<Key> keys = new LinkedHashSet<>();

    /** As its own messages give them. Other transactions see them only once it commits. */
    final Map<Long, Integer> keyIndexes = new HashMap<>();

    long keyBytes;
    @Nullable String reset;
    String marker = "";

    Transaction(int xid) {
      this.xid = xid;
    }
  }

  private final Map<Long, String> keyColumns;
  private final String markerPrefix;
  private final Map<Long, Integer> keyIndexes = new HashMap<>();
  private final Map<Long, String> tableNames = new HashMap<>();
  private final Map<Integer, Transaction> running = new HashMap<>();
  private Transaction current = new Transaction(0);
  private boolean inWhole;
  private boolean inPart;
  private long heldBytes;

  PgOutput(Map<Long, String> keyColumns, String markerPrefix) {
    this.keyColumns = keyColumns;
    this.markerPrefix = markerPrefix;
  }

  /** Returns the transaction that this message ends, if it ends one. */
  @Nullable Commit read(ByteBuffer message) {
    byte type = message.get();
    if (inPart && "RIUDTM".indexOf(type) >= 0) {
      skip(message, Integer.BYTES); // Its subtransaction, whose keys do no harm if it aborts.
    }
    switch (type) {
      case 'B' -> {
        skip(message, 2 * Long.BYTES); // The final LSN and the time.
        current = new Transaction(message.getInt());
        inWhole = true;
      }
      case 'C' -> {
        inWhole = false;
        return commit(current, message);
      }
      case 'S' -> {
        if (inWhole) {
          throw new IllegalArgumentException("the replication stream mixes two transactions");
        }
        current = running.computeIfAbsent(message.getInt(), Transaction::new);
        inPart = true;
      }
      case 'E' -> inPart = false;
      case 'c' -> {
        Transaction ended = running.remove(message.getInt());
        if (ended == null) {
          throw new IllegalArgumentException("the replication stream ends an unknown transaction");
        }
        return commit(ended, message);
      }
      case 'A' -> {
        int xid = message.getInt();
        Transaction aborted = xid == message.getInt() ? running.remove(xid) : null;
        if (aborted != null) {
          forgetKeys(aborted);
        }
      }
      case 'R' -> readRelation(message);
      case 'I', 'U', 'D' -> readChange(message);
      case 'T' -> readTruncate(message);
      case 'M' -> {
        boolean transactional = message.get() == 1;
        skip(message, Long.BYTES);
        String prefix = readString(message);
        if (transactional && prefix.startsWith(markerPrefix)) {
          current.marker = prefix;
        }
      }
      default -> {} // Origins and types name no rows.
    }
    return null;
  }

  private Commit commit(Transaction ended, ByteBuffer message) {
    skip(message, 1 + Long.BYTES); // Flags, and where the commit record starts.
    Commit.Id id = new Commit.Id(ended.xid, message.getLong(), message.getLong());
    Commit commit = new Commit(id, List.copyOf(ended.keys), ended.reset, ended.marker);
    keyIndexes.putAll(ended.keyIndexes);
    forgetKeys(ended);
    return commit;
  }

  private void readRelation(ByteBuffer message) {
    long table = readOid(message);
    readString(message); // The schema.
    String name = readString(message);
    if (!keyColumns.containsKey(table)) {
      return;
    }
    tableNames.put(table, name);
    skip(message, 1);
    int keyIndex = NO_COLUMN;
    int columns = message.getShort();
    for (int column = 0; column < columns; column++) {
      boolean identifiesRow = (message.get() & 1) == 1;
      if (readString(message).equals(keyColumns.get(table)) && identifiesRow) {
        if (keyIndex != NO_COLUMN) {
          throw new IllegalArgumentException("the replication stream names a key column twice");
        }
        keyIndex = column;
      }
      skip(message, 2 * Integer.BYTES); // The type and its modifier.
    }
    boolean everyKey = PostgresBackend.EVERY_KEY.equals(keyColumns.get(table));
    current.keyIndexes.put(table, everyKey ? NO_COLUMN : keyIndex);
  }

  private void readTruncate(ByteBuffer message) {
    int tables = message.getInt();
    skip(message, 1);
    for (int i = 0; i < tables; i++) {
      long table = readOid(message);
      if (keyColumns.containsKey(table)) {
        reset(tableNames.get(table) + " was truncated");
      }
    }
  }

  /** Reads the old row, the new row or both. An update has the old one if the key changed. */
  private void readChange(ByteBuffer message) {
    long table = readOid(message);
    if (current.reset != null || !keyColumns.containsKey(table)) {
      return;
    }
    int keyIndex =
        current.keyIndexes.getOrDefault(table, keyIndexes.getOrDefault(table, NO_COLUMN));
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
          hold(Key.wrap(key));
        } else {
          skip(message, length);
        }
      }
    }
    if (!keyKnown) {
      reset("a row of " + tableNames.get(table) + " changed, which may affect any key");
    } else if (current.keys.size() > Commit.MAX_KEYS || heldBytes > MAX_HELD_BYTES) {
      reset("one transaction changed over " + (current.keys.size() - 1) + " keys");
    }
  }

  private void hold(Key key) {
    if (current.keys.add(key)) {
      current.keyBytes += key.length() + KEY_OVERHEAD_BYTES;
      heldBytes += key.length() + KEY_OVERHEAD_BYTES;
    }
  }

  private void reset(String reason) {
    current.reset = reason;
    forgetKeys(current);
  }

  private void forgetKeys(Transaction transaction) {
    heldBytes -= transaction.keyBytes;
    transaction.keyBytes = 0;
    transaction.keys.clear();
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
