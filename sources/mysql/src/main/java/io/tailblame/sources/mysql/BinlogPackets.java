package io.tailblame.sources.mysql;

import static java.util.Objects.requireNonNull;

import com.github.shyiko.mysql.binlog.network.protocol.ErrorPacket;
import com.github.shyiko.mysql.binlog.network.protocol.command.DumpBinaryLogCommand;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.mariadb.jdbc.client.Completion;
import org.mariadb.jdbc.client.Context;
import org.mariadb.jdbc.client.ReadableByteBuf;
import org.mariadb.jdbc.client.socket.Reader;
import org.mariadb.jdbc.client.socket.Writer;
import org.mariadb.jdbc.client.util.ClosableLock;
import org.mariadb.jdbc.export.ExceptionFactory;
import org.mariadb.jdbc.message.ClientMessage;

/**
 * The bytes of each event that a server sends, one event after another. For one thread.
 *
 * <p>The JDBC driver carries them, so the log is read with the same login, TLS and pacing as any
 * query. An event may be 1 GB long, and no more than one packet of it is held at a time.
 *
 * <p>A broken connection is an {@link UncheckedIOException} here. That keeps it apart from the
 * {@link IOException} of a parser that cannot read an event.
 */
final class BinlogPackets extends InputStream {
  /** A packet of this length is followed by more of its event. */
  private static final int FULL = 0xFF_FFFF;

  private static final int OK = 0;
  private static final int ERROR = 0xFF;

  private final Reader reader;
  private byte[] packet = {};
  private int at;
  private int end;

  private BinlogPackets(Reader reader) {
    this.reader = reader;
  }

  /** Asks for the log from a place on. The connection is then good for nothing else. */
  static BinlogPackets dump(Connection connection, long readerId, String file, long position)
      throws SQLException {
    Dump dump = new Dump(new DumpBinaryLogCommand(readerId, file, position));
    connection.unwrap(org.mariadb.jdbc.Connection.class).getClient().execute(dump, false);
    return new BinlogPackets(requireNonNull(dump.replies));
  }

  /** Leaves the rest of this event, and waits for the next. */
  void nextEvent() throws SQLException, IOException {
    while (end == FULL) {
      receive();
    }
    receive();
    int kind = read();
    if (kind == ERROR) {
      ErrorPacket error = new ErrorPacket(readAllBytes());
      throw new SQLException(error.getErrorMessage(), error.getSqlState(), error.getErrorCode());
    }
    if (kind != OK) {
      throw new EOFException("the server has stopped sending its binary log");
    }
  }

  /** Returns a hash of this event's first packet. Call it before any of the event is read. */
  int fingerprint() {
    CRC32C hash = new CRC32C();
    hash.update(packet, 0, end);
    return (int) hash.getValue();
  }

  @Override
  public int read() {
    return hasMore() ? packet[at++] & 0xFF : -1;
  }

  @Override
  public int read(byte[] into, int offset, int length) {
    if (!hasMore()) {
      return -1;
    }
    int count = Math.min(length, end - at);
    System.arraycopy(packet, at, into, offset, count);
    at += count;
    return count;
  }

  private boolean hasMore() {
    if (at == FULL) {
      receive();
    }
    return at < end;
  }

  private void receive() {
    try {
      ReadableByteBuf received = reader.readReusablePacket(/* traceEnable= */ false);
      packet = received.buf();
      at = 0;
      end = received.readableBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A command whose reply never ends, so it takes the driver's reader and leaves it unread. */
  private static final class Dump implements ClientMessage, Completion {
    private final DumpBinaryLogCommand command;
    private @Nullable Reader replies;

    Dump(DumpBinaryLogCommand command) {
      this.command = command;
    }

    @Override
    public int encode(Writer writer, Context context) throws IOException {
      writer.initPacket();
      writer.writeBytes(command.toByteArray());
      writer.flush();
      return 1;
    }

    @Override
    public Completion readPacket(
        org.mariadb.jdbc.Statement statement,
        int fetchSize,
        long maxRows,
        int concurrency,
        int type,
        boolean closeOnCompletion,
        Reader reader,
        Writer writer,
        Context context,
        ExceptionFactory exceptions,
        ClosableLock lock,
        boolean trace,
        ClientMessage message,
        Consumer<String> redirect) {
      reader.setMaxAllowedPacket(FULL);
      replies = reader;
      return this;
    }
  }
}
