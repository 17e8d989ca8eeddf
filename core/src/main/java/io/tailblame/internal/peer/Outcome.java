package io.tailblame.internal.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import io.tailblame.internal.fetch.Failure;
import io.tailblame.source.Position;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * What a reply says of one key of an ask. In a frame it is the key's place in the ask (2 bytes), a
 * code (1), and then nothing for a declined key, a reason's length (2) and text for a failed one,
 * or else:
 *
 * <pre>
 * length 4 | size 4 | bytes | age 8 | has a position 1 | epoch 8 | offset 8
 * </pre>
 *
 * @param value null if the peer has none to give
 * @param ageNanos how old the value's evidence was when the ask arrived: negative if it came later
 * @param goodAt a feed position up to which the value reflects every change, if one is known
 * @param failure why the backend refused the peer, if it did
 */
record Outcome(
    int index,
    @Nullable Value value,
    long ageNanos,
    @Nullable Position goodAt,
    @Nullable Failure failure) {
  private static final byte DECLINED = 0;
  private static final byte FAILED = 1;
  private static final byte NOT_FOUND = 2;
  private static final byte FOUND = 3;

  /** Failed, because the backend had no room or time. */
  private static final byte BUSY = 4;

  private static final int FIELDS_BYTES = 36;
  private static final int MAX_REASON_CHARS = 1024;

  static Outcome read(ByteBuffer in) {
    int index = in.getShort();
    byte code = in.get();
    if (code == DECLINED) {
      return new Outcome(index, null, 0, null, null);
    }
    if (code == FAILED || code == BUSY) {
      byte[] reason = Frame.readBytes(in, in.getShort(), Short.MAX_VALUE);
      Failure.Kind kind = code == BUSY ? Failure.Kind.BACKEND_BUSY : Failure.Kind.BACKEND;
      return new Outcome(index, null, 0, null, new Failure(kind, new String(reason, UTF_8)));
    }
    int length = in.getInt();
    int sizeBytes = in.getInt();
    if ((code != FOUND && code != NOT_FOUND) || sizeBytes < 0 || sizeBytes > Value.MAX_BYTES) {
      throw new IllegalArgumentException("a reply is damaged");
    }
    byte[] bytes = Frame.readBytes(in, length, Value.MAX_BYTES);
    Value value = code == FOUND ? Value.standIn(bytes, sizeBytes) : Value.NOT_FOUND;
    long ageNanos = in.getLong();
    Position goodAt = in.get() == 0 ? null : new Position(in.getLong(), in.getLong());
    if (goodAt != null && goodAt.offset() < 0) {
      throw new IllegalArgumentException("a reply has a negative position");
    }
    return new Outcome(index, value, ageNanos, goodAt, null);
  }

  /** Writes outcomes. As a sink, it lets the store copy a value straight into the frame. */
  static final class Writer implements ValueSink {
    private final Frame frame;

    private int start;
    private int index;
    private int lengthBytes;
    private int sizeBytes;

    Writer(Frame frame) {
      this.frame = frame;
    }

    /** Starts an outcome, which {@link #found}, {@link #declined} or {@link #failed} may end. */
    void start(int place) {

      start = frame.length();
      index = place;
    }

    @Override
    public void begin(int length, int size) {
      beginValue(FOUND, length, size);
    }

    @Override
    public void notFound() {
      beginValue(NOT_FOUND, 0, 0);
    }

    private void beginValue(byte code, int length, int size) {
      lengthBytes = length;
      sizeBytes = size;
      restart(code, length).putInt(length).putInt(size);
    }

    @Override
    public void append(ByteBuffer source, int offset, int length) {
      ByteBuffer out = frame.room(length);
      out.put(out.position(), source, offset, length);
      out.position(out.position() + length);
    }

    void put(Value value) {
      beginValue(value.found() ? FOUND : NOT_FOUND, value.bytes().length, value.sizeBytes());
      frame.room(lengthBytes).put(value.bytes());
    }

    /** Returns the size of the value that has been written. */
    int sizeBytes() {
      return sizeBytes;
    }

    void found(long ageNanos, @Nullable Position goodAt) {
      ByteBuffer out =
          frame.room(FIELDS_BYTES).putLong(ageNanos).put((byte) (goodAt == null ? 0 : 1));
      if (goodAt != null) {
        out.putLong(goodAt.epoch()).putLong(goodAt.offset());
      }
      frame.addStandInBytes(sizeBytes - lengthBytes);
    }

    void declined() {
      restart(DECLINED, 0);
    }

    void failed(String reason, boolean busy) {
      byte[] text =
          reason.substring(0, Math.min(reason.length(), MAX_REASON_CHARS)).getBytes(UTF_8);
      restart(busy ? BUSY : FAILED, text.length).putShort((short) text.length).put(text);
    }

    /** Takes back what has been written of this outcome. */
    void omit() {
      frame.room(0).position(start);
    }

    private ByteBuffer restart(byte code, int bytes) {
      omit();
      return frame.room(FIELDS_BYTES + bytes).putShort((short) index).put(code);
    }
  }
}
