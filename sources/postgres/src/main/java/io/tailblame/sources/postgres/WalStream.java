package io.tailblame.sources.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.time.Clock;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Field;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.postgresql.core.BaseConnection;
import org.postgresql.core.PGStream;
import org.postgresql.core.QueryExecutorBase;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/**
 * The streaming replication protocol, on a connection that the driver has opened. For one thread.
 *
 * <p>The driver's own reader holds each message whole, and one row can make a message of a
 * gigabyte. Here a message is read as it arrives, and what is not wanted is never held.
 *
 * <p>PostgreSQL can take any reader for a synchronous standby, but only while that reader's last
 * report has a flush position. So no report is left standing with one.
 */
final class WalStream {
  private static final int HEARTBEAT_MILLIS = 1000;

  /** A server that is idle says unasked how far it has sent the log. A busy one must be asked. */
  private static final int ASK_EVERY_MILLIS = 20;

  private static final int PATIENCE_MILLIS = 30_000;
  private static final int MAX_ERROR_BYTES = 8192;
  private static final long NO_LSN = 0;

  private final PGStream wire;
  private final Body body = new Body();
  private final DataInputStream message = new DataInputStream(body);
  private long lastReportNanos = Clock.SYSTEM.nanos();
  private long sentLsn;

  /** Asks for the commits after this one, or after the slot's position if that is later. */
  WalStream(Connection replication, Slot slot, String publication, long lsn)
      throws IOException, SQLException {
    wire = wireOf(replication);
    byte[] command =
        ("START_REPLICATION SLOT %s LOGICAL %s (proto_version '2', streaming 'true',"
                + " publication_names '\"%s\"')\0")
            .formatted(slot.name(), LogSequenceNumber.valueOf(lsn).asString(), publication)
            .getBytes(UTF_8);
    wire.setNetworkTimeout(PATIENCE_MILLIS);
    begin('Q', command.length);
    wire.send(command);
    wire.flush();
    while (readHeader() != 'W') {
      body.discard();
    }
  }

  /** The driver has no public way to the stream under a connection, past TLS or GSSAPI. */
  private static PGStream wireOf(Connection connection) throws SQLException {
    try {
      Field field = QueryExecutorBase.class.getDeclaredField("pgStream");
      field.setAccessible(true);
      return (PGStream) field.get(connection.unwrap(BaseConnection.class).getQueryExecutor());
    } catch (ReflectiveOperationException e) {
      throw new SQLException("a feed cannot use this version of PostgreSQL's JDBC driver", e);
    }
  }

  /**
   * Returns the output plugin's next message, which can be read until the next call. Returns null
   * if something else came, or nothing for a moment.
   */
  @Nullable DataInputStream next() throws IOException, SQLException {
    body.discard();
    reportEvery(ASK_EVERY_MILLIS);
    if (!awaitMessage()) {
      return null;
    }
    int type = readHeader();
    if (type == 'c' || type == 'C') {
      throw new EOFException("PostgreSQL has ended the replication stream");
    }
    if (type != 'd') {
      return null; // A notice.
    }
    if (message.readByte() == 'k') {
      sentLsn = message.readLong();
      return null;
    }
    message.skipNBytes(3 * Long.BYTES); // Two positions and the time.
    return message;
  }

  /** Returns a position up to which every commit has come, as the last keepalive gave it. */
  long sentLsn() {
    return sentLsn;
  }

  /** Tells the server that this reader lives, if that is due. */
  void keepAlive() throws IOException {
    reportEvery(HEARTBEAT_MILLIS);
  }

  private void reportEvery(int millis) throws IOException {
    if (Clock.SYSTEM.nanos() - lastReportNanos >= MILLISECONDS.toNanos(millis)) {
      report(NO_LSN);
      wire.flush();
    }
  }

  /** Moves the slot up. The report is taken back in the same packet, so no pause can part them. */
  void confirm(long lsn) throws IOException {
    report(lsn);
    report(NO_LSN);
    wire.flush();
  }

  private void report(long flushedLsn) throws IOException {
    begin('d', 2 + 4 * Long.BYTES);
    wire.sendChar('r');
    sendLong(NO_LSN); // Written.
    sendLong(flushedLsn);
    sendLong(NO_LSN); // Applied.
    sendLong(0); // The time, which is only shown.
    wire.sendChar(1); // A keepalive is wanted in reply.
    lastReportNanos = Clock.SYSTEM.nanos();
  }

  private void begin(char type, int bytes) throws IOException {
    wire.sendChar(type);
    wire.sendInteger4(Integer.BYTES + bytes);
  }

  private void sendLong(long value) throws IOException {
    wire.sendInteger4((int) (value >>> Integer.SIZE));
    wire.sendInteger4((int) value);
  }

  /** Only a wait between two messages can be broken off with no harm to the stream. */
  private boolean awaitMessage() throws IOException {
    wire.setNetworkTimeout(ASK_EVERY_MILLIS);
    try {
      wire.peekChar();
      return true;
    } catch (SocketTimeoutException e) {
      return false;
    } finally {
      wire.setNetworkTimeout(PATIENCE_MILLIS);
    }
  }

  private int readHeader() throws IOException, SQLException {
    int type = wire.receiveChar();
    body.remaining = wire.receiveInteger4() - Integer.BYTES;
    if (type == 'E') {
      String fields = new String(message.readNBytes(MAX_ERROR_BYTES), UTF_8);
      throw new PSQLException(new ServerErrorMessage(fields));
    }
    return type;
  }

  /** What is left of the current message. */
  private final class Body extends InputStream {
    private final byte[] scratch = new byte[8192];
    private int remaining;

    @Override
    public int available() {
      return remaining;
    }

    @Override
    public int read() throws IOException {
      if (remaining <= 0) {
        return -1;
      }
      remaining--;
      return wire.receiveChar();
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      if (remaining <= 0) {
        return length == 0 ? 0 : -1;
      }
      int count = Math.min(length, remaining);
      wire.receive(bytes, offset, count);
      remaining -= count;
      return count;
    }

    @Override
    public long skip(long bytes) throws IOException {
      if (bytes > scratch.length) {
        keepAlive();
      }
      return Math.max(0, read(scratch, 0, (int) Math.min(bytes, scratch.length)));
    }

    void discard() throws IOException {
      skipNBytes(remaining);
    }
  }
}
