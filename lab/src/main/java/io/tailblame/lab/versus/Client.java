package io.tailblame.lab.versus;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** One connection, with one page in flight, that checks every byte of a reply. For one thread. */
final class Client implements AutoCloseable {
  static final int PAGE_KEYS = 50;

  private static final byte[] NOTHING = {};
  private static final byte[] CRLF = ascii("\r\n");
  private static final byte[] KEY_HEADER = ascii("$" + Data.KEY_BYTES + "\r\n");
  private static final byte[] VALUE = ascii("VALUE ");
  private static final int READ_BYTES = 256 << 10;

  final SocketChannel socket;

  private final Data data;
  private final boolean memcached;
  private final byte[] get;
  private final byte[] replyStart;
  private final byte[] valueHeader;
  private final byte[] replyEnd;
  private final byte[] stored;
  private final long[] ids = new long[PAGE_KEYS];
  private final ByteBuffer out;
  private final ByteBuffer in;
  private final ByteBuffer key = ByteBuffer.allocate(Data.KEY_BYTES);
  private boolean writing;
  private int checked = PAGE_KEYS;

  Client(int port, Data data, boolean memcached) throws IOException {
    this.socket = SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
    socket.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    this.data = data;
    this.memcached = memcached;
    this.get = ascii(memcached ? "get" : "*" + (PAGE_KEYS + 1) + "\r\n$4\r\nMGET\r\n");
    this.replyStart = ascii(memcached ? "" : "*" + PAGE_KEYS + "\r\n");
    this.valueHeader = ascii((memcached ? " 0 " : "$") + data.valueBytes + "\r\n");
    this.replyEnd = ascii(memcached ? "END\r\n" : "");
    this.stored = ascii(memcached ? "STORED\r\n" : "+OK\r\n");
    this.out = ByteBuffer.allocateDirect(PAGE_KEYS * (data.valueBytes + 100));
    this.in = ByteBuffer.allocateDirect(READ_BYTES + data.valueBytes).flip();
  }

  boolean idle() {
    return checked == PAGE_KEYS;
  }

  /** Asks for a page of keys with one command. */
  void read(IntToLongFunction keys) throws IOException {
    Arrays.setAll(ids, keys);
    out.put(get);
    for (long id : ids) {
      putKey(id);
    }
    out.put(memcached ? CRLF : NOTHING);
    send(false);
  }

  /** Stores the values of a page of keys, pipelined. */
  void write(IntToLongFunction keys) throws IOException {
    Arrays.setAll(ids, keys);
    byte[] set = ascii(memcached ? "set" : "*3\r\n$3\r\nSET\r\n");
    for (long id : ids) {
      out.put(set);
      putKey(id);
      out.put(ascii(memcached ? " 0" : "")).put(valueHeader);
      data.putValue(out, id);
      out.put(CRLF);
    }
    send(true);
  }

  /** Checks what has arrived, and returns whether that ends the reply. */
  boolean receive() throws IOException {
    if (socket.read(in.compact()) < 0) {
      throw new EOFException("the server closed the connection");
    }
    in.flip();
    while (!idle() && (writing ? take(stored) : takeElement())) {
      checked++;
    }
    return idle();
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private boolean takeElement() throws IOException {
    int start = in.position();
    boolean whole =
        take(checked == 0 ? replyStart : NOTHING)
            && (!memcached || (take(VALUE) && takeKey()))
            && take(valueHeader)
            && takeValue()
            && take(CRLF)
            && take(checked == PAGE_KEYS - 1 ? replyEnd : NOTHING);
    if (!whole) {
      in.position(start);
    }
    return whole;
  }

  private boolean takeKey() throws IOException {
    Data.putKey(key.clear(), ids[checked]);
    return take(key.array());
  }

  private boolean takeValue() throws IOException {
    boolean arrived = in.remaining() >= data.valueBytes;
    if (arrived && !data.takeValue(in, ids[checked])) {
      throw new IOException("key " + ids[checked] + " has the wrong value");
    }
    return arrived;
  }

  private boolean take(byte[] bytes) throws IOException {
    for (byte expected : bytes) {
      if (!in.hasRemaining()) {
        return false;
      }
      if (in.get() != expected) {
        in.position(in.position() - 1).limit(Math.min(in.limit(), in.position() + 100));
        throw new IOException("a reply went wrong at: " + US_ASCII.decode(in));
      }
    }
    return true;
  }

  private void putKey(long id) {
    if (memcached) {
      Data.putKey(out.put((byte) ' '), id);
    } else {
      Data.putKey(out.put(KEY_HEADER), id);
      out.put(CRLF);
    }
  }

  private void send(boolean write) throws IOException {
    writing = write;
    checked = 0;
    out.flip();
    while (out.hasRemaining()) {
      socket.write(out);
    }
    out.clear();
  }

  private static byte[] ascii(String text) {
    return text.getBytes(US_ASCII);
  }
}
