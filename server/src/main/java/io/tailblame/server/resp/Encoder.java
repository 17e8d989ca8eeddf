package io.tailblame.server.resp;

import static io.tailblame.server.resp.ChunkPool.CHUNK_BYTES;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import io.tailblame.server.resp.ChunkPool.Chunk;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes one connection's replies into chunks of direct memory. For its event loop only.
 *
 * <p>As a {@link ValueSink} it lets the store copy a value straight into the buffer that the socket
 * will send. Such a value lies past {@code position}, where it counts for nothing and is
 * overwritten by whatever comes next, until {@link #acceptValue} says that the lookup was a hit.
 *
 * <p>Chunks are filled one after another, and a value may span several. So a reply that must wait
 * stays where it was written, and takes little more memory than it needs.
 */
final class Encoder implements ValueSink {
  private static final ByteBuffer NO_VIEW = ByteBuffer.allocateDirect(0);

  private final ByteBufAllocator allocator;
  private final List<Chunk> chunks = new ArrayList<>();

  // Places count bytes from the start of the first chunk.
  private int cutAt;
  private int position;

  /** The chunk that was last written to. */
  private ByteBuffer view = NO_VIEW;

  private int viewAt;
  private int protocol = 2;

  private int roomBytes;
  private int offeredBytes;
  private int offeredEnd;
  private boolean offeredFound;

  Encoder(ByteBufAllocator allocator) {
    this.allocator = allocator;
  }

  int protocol() {
    return protocol;
  }

  void setProtocol(int version) {
    protocol = version;
  }

  /** Sets how many bytes of values may follow. */
  void setRoom(int bytes) {
    roomBytes = bytes;
  }

  int room() {
    return roomBytes;
  }

  @Override
  public void begin(int lengthBytes, int sizeBytes) {
    offeredFound = true;
    offeredBytes = lengthBytes;
    if (lengthBytes <= roomBytes) {
      offeredEnd = putHeader(position, '$', lengthBytes);
    }
  }

  @Override
  public void append(ByteBuffer source, int offset, int length) {
    if (offeredBytes <= roomBytes) {
      offeredEnd = put(offeredEnd, source, offset, length);
    }
  }

  @Override
  public void notFound() {
    offeredFound = false;
  }

  /** Makes the value that this sink was last given part of the reply. */
  void acceptValue() {
    if (!offeredFound) {
      nil();
    } else if (offeredBytes > roomBytes) {
      tooLarge();
    } else {
      roomBytes -= offeredBytes;
      position = putLineEnd(offeredEnd);
    }
  }

  void value(Value value) {
    if (value.found()) {
      begin(value.bytes().length, value.sizeBytes());
      append(ByteBuffer.wrap(value.bytes()), 0, value.bytes().length);
    } else {
      notFound();
    }
    acceptValue();
  }

  void tooLarge() {
    error("TOOLARGE this value would take the reply over its limit; ask for fewer keys at once");
  }

  void ok() {
    simple("OK");
  }

  void simple(String text) {
    line("+" + text);
  }

  /** Writes an error. It may quote a client or a backend, so it is kept to one line. */
  void error(String text) {
    line(errorLine(text));
  }

  static byte[] errorLine(String text) {
    return ("-" + text.replace('\r', ' ').replace('\n', ' ')).getBytes(UTF_8);
  }

  /** Writes a reply in which every key has the same {@link #errorLine}. */
  void errors(byte[] errorLine, int keys, boolean array) {
    if (array) {
      array(keys);
    }
    for (int i = 0; i < keys; i++) {
      line(errorLine);
    }
  }

  void integer(long number) {
    line(":" + number);
  }

  void nil() {
    line(protocol == 2 ? "$-1" : "_");
  }

  void bulk(String text) {
    bulk(text.getBytes(UTF_8));
  }

  void bulk(byte[] bytes) {
    header('$', bytes.length);
    line(bytes);
  }

  void array(int count) {
    header('*', count);
  }

  void map(int pairs) {
    header(protocol == 2 ? '*' : '%', protocol == 2 ? 2 * pairs : pairs);
  }

  /**
   * Adds to {@code parts} what was written since the last cut, as buffers that must be released.
   *
   * @return how many bytes that is
   */
  int cut(List<? super ByteBuf> parts) {
    int bytes = position - cutAt;
    while (cutAt < position) {
      int from = cutAt % CHUNK_BYTES;
      int length = Math.min(position - cutAt, CHUNK_BYTES - from);
      ByteBuf buffer = chunks.get(cutAt / CHUNK_BYTES).buffer();
      parts.add(
          length == CHUNK_BYTES
              ? buffer.retain().setIndex(0, length)
              : buffer.retainedSlice(from, length));
      cutAt += length;
    }
    return bytes;
  }

  /** Returns the memory that it holds beyond what has been written. */
  int spareBytes() {
    return chunks.size() * CHUNK_BYTES - position;
  }

  /**
   * Lets go of its chunks. Anything not cut is lost.
   *
   * @param waiting whether replies are queued, so that the rest of a part-filled chunk is not free
   */
  void rest(boolean waiting) {
    int used = waiting ? position % CHUNK_BYTES : 0;
    Chunk last = used == 0 ? null : chunks.remove(position / CHUNK_BYTES);
    for (int i = 0; i < chunks.size(); i++) {
      chunks.get(i).buffer().release();
    }
    chunks.clear();
    if (last != null) {
      chunks.add(last);
    }
    cutAt = used;
    position = used;
    view = NO_VIEW;
  }

  private void header(char type, int number) {
    position = putHeader(position, type, number);
  }

  private void line(String text) {
    line(text.getBytes(UTF_8));
  }

  private void line(byte[] bytes) {
    position = putLineEnd(put(position, ByteBuffer.wrap(bytes), 0, bytes.length));
  }

  private int putHeader(int at, char type, int number) {
    int digits = 1;
    for (long bound = 10; bound <= number; bound *= 10) {
      digits++;
    }
    put(at, type);
    int rest = number;
    for (int i = at + digits; i > at; i--) {
      put(i, '0' + rest % 10);
      rest /= 10;
    }
    return putLineEnd(at + digits + 1);
  }

  private int putLineEnd(int at) {
    put(at, '\r');
    put(at + 1, '\n');
    return at + 2;
  }

  private void put(int at, int character) {
    int index = seek(at);
    view.put(index, (byte) character);
  }

  private int put(int at, ByteBuffer source, int offset, int length) {
    for (int done = 0; done < length; ) {
      int index = seek(at + done);
      int part = Math.min(length - done, CHUNK_BYTES - index);
      view.put(index, source, offset + done, part);
      done += part;
    }
    return at + length;
  }

  /** Points {@link #view} at the chunk that a place is in, and returns the index there. */
  private int seek(int at) {
    if (at < viewAt || at - viewAt >= view.limit()) {
      while (at / CHUNK_BYTES >= chunks.size()) {
        chunks.add(ChunkPool.ofThisThread().take(allocator));
      }
      view = chunks.get(at / CHUNK_BYTES).view();
      viewAt = at - at % CHUNK_BYTES;
    }
    return at - viewAt;
  }
}
