package io.tailblame.sources.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.data.Key;
import io.tailblame.internal.memory.Tally;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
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
 * <p>Where a message does not say which key it touched, or there is no room to hold its key, every
 * key counts as changed. A commit's keys stay in the tally, until whoever takes it removes them.
 */
final class PgOutput {
  private static final int NO_COLUMN = -1;
  private static final int MAX_NAME_BYTES = 512;

  private static final class Transaction {
    final int xid;
    Set<Key> keys = new LinkedHashSet<>();

    /** As its own messages give them. Other transactions see them only once it commits. */
    final Map<Long, Integer> keyIndexes = new HashMap<>();

    long keyBytes;
    @Nullable String reset;

    Transaction(int xid) {
      this.xid = xid;
    }
  }

  private final Map<Long, String> keyColumns;
  private final Tally tally;
  private final Map<Long, Integer> keyIndexes = new HashMap<>();
  private final Map<Long, String> tableNames = new HashMap<>();
  private final Map<Integer, Transaction> running = new HashMap<>();
  private Transaction current = new Transaction(0);
  private boolean inWhole;
  private boolean inPart;

  PgOutput(Map<Long, String> keyColumns, Tally tally) {
    this.tally = tally;
    this.keyColumns = keyColumns;
  }

  /** Returns the transaction that this message ends, if it ends one. */
  @Nullable Commit read(DataInputStream message) throws IOException {
    byte type = message.readByte();
    if (inPart && "RIUDT".indexOf(type) >= 0) {
      message.skipNBytes(Integer.BYTES); // Its subtransaction, whose keys do no harm if it aborts.
    }
    switch (type) {
      case 'B' -> {
        message.skipNBytes(2 * Long.BYTES); // The final LSN and the time.
        current = new Transaction(message.readInt());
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
        current = running.computeIfAbsent(message.readInt(), Transaction::new);
        inPart = true;
      }
      case 'E' -> inPart = false;
      case 'c' -> {
        Transaction ended = running.remove(message.readInt());
        if (ended == null) {
          throw new IllegalArgumentException("the replication stream ends an unknown transaction");
        }
        return commit(ended, message);
      }
      case 'A' -> {
        int xid = message.readInt();
        Transaction aborted = xid == message.readInt() ? running.remove(xid) : null;
        if (aborted != null) {
          forgetKeys(aborted);
        }
      }
      case 'R' -> readRelation(message);
      case 'I', 'U', 'D' -> readChange(message);
      case 'T' -> readTruncate(message);
      default -> {} // Origins and types name no rows.
    }
    return null;
  }

  private Commit commit(Transaction ended, DataInputStream message) throws IOException {
    message.skipNBytes(1 + Long.BYTES); // Flags, and where the commit record starts.
    Commit.Id id = new Commit.Id(ended.xid, message.readLong(), message.readLong());
    Commit commit = new Commit(id, List.copyOf(ended.keys), ended.reset);
    keyIndexes.putAll(ended.keyIndexes);
    current = new Transaction(0);
    return commit;
  }

  private void readRelation(DataInputStream message) throws IOException {
    long table = readOid(message);
    readString(message); // The schema.
    String name = readString(message);
    if (!keyColumns.containsKey(table)) {
      return;
    }
    tableNames.put(table, name);
    message.skipNBytes(1);
    int keyIndex = NO_COLUMN;
    int columns = message.readShort();
    for (int column = 0; column < columns; column++) {
      boolean identifiesRow = (message.readByte() & 1) == 1;
      if (readString(message).equals(keyColumns.get(table)) && identifiesRow) {
        if (keyIndex != NO_COLUMN) {
          throw new IllegalArgumentException("the replication stream names a key column twice");
        }
        keyIndex = column;
      }
      message.skipNBytes(2 * Integer.BYTES); // The type and its modifier.
    }
    boolean everyKey = PostgresBackend.EVERY_KEY.equals(keyColumns.get(table));
    current.keyIndexes.put(table, everyKey ? NO_COLUMN : keyIndex);
  }

  private void readTruncate(DataInputStream message) throws IOException {
    int tables = message.readInt();
    message.skipNBytes(1);
    for (int i = 0; i < tables; i++) {
      long table = readOid(message);
      if (keyColumns.containsKey(table)) {
        reset(current, tableNames.get(table) + " was truncated");
      }
    }
  }

  /** Reads the old row, the new row or both. An update has the old one if the key changed. */
  private void readChange(DataInputStream message) throws IOException {
    long table = readOid(message);
    if (current.reset != null || !keyColumns.containsKey(table)) {
      return;
    }
    int keyIndex =
        current.keyIndexes.getOrDefault(table, keyIndexes.getOrDefault(table, NO_COLUMN));
    boolean keyKnown = false;
    while (message.available() > 0) {
      message.skipNBytes(1); // Which row this is.
      int columns = message.readShort();
      for (int column = 0; column < columns; column++) {
        byte kind = message.readByte();
        int length = readLength(kind, message);
        keyKnown |= column == keyIndex && kind != 'u'; // That is, unchanged and not sent.
        if (column == keyIndex && kind == 't' && length <= Key.MAX_BYTES) {
          byte[] key = new byte[length];
          message.readFully(key);
          hold(Key.wrap(key));
        } else {
          message.skipNBytes(length);
        }
      }
    }
    if (!keyKnown) {
      reset(current, "a row of " + tableNames.get(table) + " changed, which may affect any key");
    } else if (current.keys.size() > Commit.MAX_KEYS) {
      reset(current, "one transaction changed over " + Commit.MAX_KEYS + " keys");
    }
  }

  private void hold(Key key) {
    while (current.reset == null && !current.keys.contains(key)) {
      if (tally.tryAdd(Commit.weight(key))) {
        current.keys.add(key);
        current.keyBytes += Commit.weight(key);
      } else {
        Transaction largest = current;
        for (Transaction other : running.values()) {
          largest = other.keyBytes > largest.keyBytes ? other : largest;
        }
        reset(largest, "one transaction changed more keys than the relay had memory for");
      }
    }
  }

  private void reset(Transaction transaction, String reason) {
    transaction.reset = reason;
    forgetKeys(transaction);
  }

  private void forgetKeys(Transaction transaction) {
    tally.remove(transaction.keyBytes);
    transaction.keyBytes = 0;
    transaction.keys = new LinkedHashSet<>();
  }

  /** A column is text, null or unchanged. To guess at anything else could miss a key. */
  private static int readLength(byte kind, DataInputStream message) throws IOException {
    int length = kind == 't' ? message.readInt() : 0;
    if (length < 0 || (kind != 't' && kind != 'n' && kind != 'u')) {
      throw new IllegalArgumentException("the replication stream holds a damaged row");
    }
    return length;
  }

  private static long readOid(DataInputStream message) throws IOException {
    return Integer.toUnsignedLong(message.readInt());
  }

  /** Keeps only the start of one that is longer than any name. */
  private static String readString(DataInputStream message) throws IOException {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    for (byte next = message.readByte(); next != 0; next = message.readByte()) {
      if (text.size() < MAX_NAME_BYTES) {
        text.write(next);
      }
    }
    return text.toString(UTF_8);
  }
}
