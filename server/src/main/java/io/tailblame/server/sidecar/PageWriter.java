package io.tailblame.server.sidecar;

import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import java.nio.ByteBuffer;

/**
 * Spells the reply to one round of lookups. For its connection's event loop only.
 *
 * <p>As a {@link ValueSink} it lets the store copy a value straight into the buffer that the socket
 * will send. Such a value lies past the buffer's position, where it counts for nothing and is
 * overwritten by whatever comes next, until {@link #acceptValue} says that the lookup was a hit.
 *
 * <p>Hits are written first and misses later, so what is written for a key may depend on its index,
 * but not on what was written before. An error is a code, a space and a sentence.
 */
public abstract class PageWriter implements ValueSink {
  protected final ReplyBuffer out;
  private final int framingBytes;
  private int index;
  private int offeredBytes;
  private int offeredEnd;
  private boolean offeredFound;

  /** Takes the most that {@link #putValueStart} and {@link #endValue} put around a value. */
  protected PageWriter(ReplyBuffer out, int framingBytes) {
    this.out = out;
    this.framingBytes = framingBytes;
  }

  /** Writes what comes before the first key. */
  protected abstract void beginPage();

  /** Puts what precedes a value at the buffer's position, and returns where the value goes. */
  protected abstract int putValueStart(int lengthBytes);

  /** Makes a value that lies in the buffer part of the reply, by moving the position past it. */
  protected abstract void endValue(int from, int to);

  /** Writes a value that is better left on the heap, or returns false to have it copied. */
  protected abstract boolean writeLargeValue(byte[] bytes);

  protected abstract void writeNotFound();

  protected abstract void writeLeftOut(Target target);

  /** Writes a key's error, or returns false if the reply has no place for one. */
  protected abstract boolean writeError(String error);

  /** Completes a reply that has every key's outcome. */
  protected abstract void endPage(Reply reply);

  /** Writes what takes the place of all that has not been sent. */
  protected abstract void failPage(String error);

  /** Returns which of the request's keys is being written. */
  protected final int index() {
    return index;
  }

  final void moveTo(int index) {
    this.index = index;
  }

  @Override
  public final boolean hasRoomFor(int lengthBytes) {
    return lengthBytes <= out.room();
  }

  @Override
  public final void begin(int lengthBytes, int sizeBytes) {
    offeredFound = true;
    offeredBytes = lengthBytes;
    if (hasRoomFor(lengthBytes)) {
      out.reserve(lengthBytes + framingBytes);
      offeredEnd = putValueStart(lengthBytes);
    }
  }

  @Override
  public final void append(ByteBuffer source, int offset, int length) {
    if (hasRoomFor(offeredBytes)) {
      out.view().put(offeredEnd, source, offset, length);
      offeredEnd += length;
    }
  }

  @Override
  public final void notFound() {
    offeredFound = false;
  }

  /**
   * Makes the value that this sink was last given part of the reply. Returns false, having written
   * nothing, if there was no room for it.
   */
  final boolean acceptValue() {
    if (!offeredFound) {
      writeNotFound();
    } else if (!hasRoomFor(offeredBytes)) {
      return false;
    } else {
      out.setRoom(out.room() - offeredBytes);
      endValue(offeredEnd - offeredBytes, offeredEnd);
    }
    return true;
  }

  /** Writes a fetched value, and returns what {@link #acceptValue} would. */
  final boolean writeFetched(Value value) {
    if (value.bytes().length > ReplyBuffer.MAX_CHUNK_BYTES && writeLargeValue(value.bytes())) {
      return true;
    }
    accept(value);
    return acceptValue();
  }
}
