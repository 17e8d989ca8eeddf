package io.tailblame.lab.versus;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/** One blocking connection that checks every byte of every reply. For one thread. */
final class Client implements AutoCloseable {
  private static final byte[] CRLF = ascii("\r\n");
  private static final byte[] KEY_HEADER = ascii("$" + Data.KEY_BYTES + "\r\n");
  private static final byte[] VALUE = ascii("VALUE ");
  private static final int BUFFER_BYTES = 256 << 10;

  private final SocketChannel socket;
  private final Data data;
  private final boolean memcached;
  private final byte[] valueHeader;
  private final ByteBuffer out;
  private final ByteBuffer in;
  private final ByteBuffer key = ByteBuffer.allocate(Data.KEY_BYTES);

  Client(int port, Data data, boolean memcached) throws IOException {
    this.socket = SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    socket.setOption(StandardSocketOptions.TCP_NODELAY, true);
    this.data = data;
    this.memcached = memcached;
    this.valueHeader = ascii((memcached ? " 0 " : "$") + data.valueBytes + "\r\n");
    this.out = ByteBuffer.allocateDirect(BUFFER_BYTES + data.valueBytes);
    this.in = ByteBuffer.allocateDirect(BUFFER_BYTES + data.valueBytes).flip();
  }

  /** Reads the keys with one command, and throws unless each has its value. */
  void readPage(long[] ids) throws IOException {
    String count = "*" + (ids.length + 1) + "\r\n";
    out.put(ascii(memcached ? "get" : count + "$4\r\nMGET\r\n"));
    for (long id : ids) {
      putKey(id);
    }
    if (memcached) {
      out.put(CRLF);
    }
    flush();
    expect(ascii(memcached ? "" : "*" + ids.length + "\r\n"));
    for (long id : ids) {
      if (memcached) {
        expect(VALUE);
        Data.putKey(key.clear(), id);
        expect(key.array());
      }
      expect(valueHeader);
      need(data.valueBytes);
      if (!data.takeValue(in, id)) {
        throw new IOException("key " + id + " has the wrong value");
      }
      expect(CRLF);
    }
    expect(ascii(memcached ? "END\r\n" : ""));
  }

  /** Stores the keys' values, pipelined. */
  void writePage(long[] ids) throws IOException {
    byte[] command = ascii(memcached ? "set" : "*3\r\n$3\r\nSET\r\n");
    for (long id : ids) {
      out.put(command);
      putKey(id);
      out.put(ascii(memcached ? " 0" : "")).put(valueHeader);
      data.putValue(out, id);
      out.put(CRLF);
      if (out.position() > BUFFER_BYTES / 2) {
        flush();
      }
    }
    flush();
    byte[] stored = ascii(memcached ? "STORED\r\n" : "+OK\r\n");
    for (int i = 0; i < ids.length; i++) {
      expect(stored);
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private void putKey(long id) {
    if (memcached) {
      Data.putKey(out.put((byte) ' '), id);
    } else {
      Data.putKey(out.put(KEY_HEADER), id);
      out.put(CRLF);
    }
  }

  private void flush() throws IOException {
    out.flip();
    while (out.hasRemaining()) {
      socket.write(out);
    }
    out.clear();
  }

  private void expect(byte[] bytes) throws IOException {
    for (byte expected : bytes) {
      need(1);
      if (in.get() != expected) {
        in.position(in.position() - 1).limit(Math.min(in.limit(), in.position() + 100));
        throw new IOException("a reply went wrong at: " + US_ASCII.decode(in));
      }
    }
  }

  private void need(int bytes) throws IOException {
    while (in.remaining() < bytes) {
      if (socket.read(in.compact()) < 0) {
        throw new EOFException("the server closed the connection");
      }
      in.flip();
    }
  }

  private static byte[] ascii(String text) {
    return text.getBytes(US_ASCII);
  }
}
