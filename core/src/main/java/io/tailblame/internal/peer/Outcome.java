package io.tailblame.internal.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Value;
import io.tailblame.data.ValueSink;
import io.tailblame.internal.fetch.Failure;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.pack.ZstdCompressor;
import io.tailblame.internal.store.ValueTag;
import io.tailblame.source.Position;
import java.nio.ByteBuffer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a reply says of one key of an ask. In a frame it is the key's place in the ask (2 bytes), a
 * code (1), and then nothing for a declined key, a float (4) for a price, a reason's length (2) and
 * text for a failed one, or else:
 *
 * <pre>
 * length 4 | size 4 | {@link ValueTag} | bytes | age 8 | kind of position 1 | epoch 8 | logs 2 | offsets 8 each
 * </pre>
 *
 * <p>The code says whether there is a tag, and the kind whether there is a position and a count of
 * logs. The two lowest bits of an age are marks: {@link #mayRestOnFeed} and {@link #doubtful}.
 *
 * @param value null if the peer has none to give
 * @param ageNanos how old the value's evidence was when the ask arrived: negative if it came later
 * @param goodAt a feed position up to which the value reflects every change, if one is known
 * @param failure why the backend refused the peer, if it did
 * @param price what the fetch would cost, or 0 if that is not why there is no value
 */
record Outcome(
    int index,
    @Nullable Value value,
    long ageNanos,
    @Nullable Position goodAt,
    @Nullable Failure failure,
    float price) {
  private static final byte DECLINED = 0;
  private static final byte FAILED = 1;
  private static final byte NOT_FOUND = 2;
  private static final byte FOUND = 3;

  /** Failed, because the backend had no room or time. */
  private static final byte BUSY = 4;

  /** Failed, because its page's priority is too low. */
  private static final byte GAVE_WAY = 5;

  /** Not fetched until the asker has agreed to a price. */
  private static final byte QUOTED = 6;

  /** Found, with a tag. */
  private static final byte TAGGED = 32;

  // The kinds of position.
  private static final byte NO_POSITION = 0;
  private static final byte ONE_LOG = 1;
  private static final byte SEVERAL_LOGS = 2;

  // The marks in an age.
  private static final int ON_FEED = 1;
  private static final int DOUBTFUL = 2;
  private static final int MARKS = ON_FEED | DOUBTFUL;

  private static final int FIELDS_BYTES = 36;
  private static final int MAX_REASON_CHARS = 1024;

  static Outcome read(ByteBuffer in) {
    int index = in.getShort();
    byte code = in.get();
    if (code == DECLINED) {
      return new Outcome(index, null, 0, null, null, 0);
    }
    if (code == QUOTED) {
      float price = in.getFloat();
      if (!(price > 0)) {
        throw new IllegalArgumentException("a reply's price is damaged");
      }
      return new Outcome(index, null, 0, null, null, price);
    }
    if (code == FAILED || code == BUSY || code == GAVE_WAY) {
      byte[] reason = Frame.readBytes(in, in.getShort(), Short.MAX_VALUE);
      Failure.Kind kind =
          switch (code) {
            case BUSY -> Failure.Kind.BACKEND_BUSY;
            case GAVE_WAY -> Failure.Kind.GAVE_WAY;
            default -> Failure.Kind.BACKEND;
          };
      return new Outcome(index, null, 0, null, new Failure(kind, new String(reason, UTF_8)), 0);
    }
    int length = in.getInt();
    int sizeBytes = in.getInt();
    if ((code != FOUND && code != NOT_FOUND && code != TAGGED)
        || sizeBytes < 0
        || sizeBytes > Value.MAX_BYTES) {
      throw new IllegalArgumentException("a reply is damaged");
    }
    Value value =
        code == TAGGED
            ? readTagged(in, length, sizeBytes)
            : Value.standIn(Frame.readBytes(in, length, Value.MAX_BYTES), sizeBytes);
    long ageNanos = in.getLong();
    Position goodAt = readPosition(in);
    if (value.encoding() > ZstdCompressor.ENCODING) {
      return new Outcome(
          index, null, 0, null, null, 0); // A later release's encoding is as if declined.
    }
    return new Outcome(
        index, code == NOT_FOUND ? Value.NOT_FOUND : value, ageNanos, goodAt, null, 0);
  }

  /** Returns false only if the peer had its evidence from a fetch, and not from a feed. */
  boolean mayRestOnFeed() {
    return (ageNanos & ON_FEED) != 0;
  }

  /** See {@link Evidenced#doubtful}. */
  boolean doubtful() {
    return (ageNanos & DOUBTFUL) != 0;
  }

  /** Rounds an age up to one that has these marks. */
  static long markedAge(long ageNanos, boolean mayRestOnFeed, boolean doubtful) {
    int marks = (mayRestOnFeed ? ON_FEED : 0) | (doubtful ? DOUBTFUL : 0);
    return ageNanos + ((marks - ageNanos) & MARKS);
  }

  private static Value readTagged(ByteBuffer in, int length, int sizeBytes) {
    ValueTag tag = ValueTag.read(in);
    return Value.standIn(Frame.readBytes(in, length, Value.MAX_BYTES), sizeBytes)
        .withEncoding(tag.encoding())
        .withVersion(tag.version());
  }

  private static @Nullable Position readPosition(ByteBuffer in) {
    byte kind = in.get();
    return kind == NO_POSITION
        ? null
        : Position.of(in.getLong(), kind == ONE_LOG ? 1 : in.getShort(), log -> in.getLong());
  }

  /** Writes outcomes. As a sink, it lets the store copy a value straight into the frame. */
  static final class Writer implements ValueSink {
    private final Frame frame;

    private boolean plainOnly;
    private boolean packed;

    private int start;
    private int index;
    private int lengthBytes;
    private int sizeBytes;

    /** A packed value that the asker cannot unpack, which is kept out of the frame. */
    private @Nullable HeapSink heldBack;

    Writer(Frame frame) {
      this.frame = frame;
    }

    /** Starts an outcome, which {@link #found}, {@link #declined} or {@link #failed} may end. */
    void start(int place, Need need) {

      plainOnly = need.plainOnly();

      start = frame.length();
      index = place;
    }

    @Override
    public void begin(int length, int size) {
      beginValue(FOUND, length, size);
    }

    @Override
    public void beginTagged(int length, int size, int encoding, long version) {
      begin(length, size);
      packed = encoding != Value.PLAIN;
      if (packed && (plainOnly || encoding != ZstdCompressor.ENCODING)) {
        heldBack = new HeapSink();
        heldBack.beginTagged(length, size, encoding, version);
      } else {
        new ValueTag(encoding, version)
            .write(frame.room(ValueTag.MAX_BYTES))
            .put(start + Short.BYTES, TAGGED);
      }
    }

    @Override
    public void accept(Value value) {
      ValueSink.super.accept(value);
      if (heldBack != null) {
        heldBack.accept(value); // It may still have its original.
      }
    }

    @Override
    public void notFound() {
      beginValue(NOT_FOUND, 0, 0);
    }

    private void beginValue(byte code, int length, int size) {
      packed = false;
      heldBack = null;
      lengthBytes = length;
      sizeBytes = size;
      restart(code, length).putInt(length).putInt(size);
    }

    @Override
    public void append(ByteBuffer source, int offset, int length) {
      if (heldBack != null) {
        heldBack.append(source, offset, length);
        return;
      }
      ByteBuffer out = frame.room(length);
      out.put(out.position(), source, offset, length);
      out.position(out.position() + length);
    }

    /** Returns whether the value that it was given is packed. */
    boolean isPacked() {
      return packed;
    }

    /** Returns the size of the value that has been written. */
    int sizeBytes() {
      return sizeBytes;
    }

    /** Ends an outcome with its value, which is unpacked first if the asker could not do so. */
    void found(long ageNanos, @Nullable Position goodAt, Function<Value, @Nullable Value> unpack) {
      if (heldBack != null) {
        Value plain = unpack.apply(heldBack.value());
        if (plain == null) {
          declined();
          return;
        }
        accept(plain);
      }
      frame.room(FIELDS_BYTES).putLong(ageNanos);
      if (goodAt == null) {
        frame.room(1).put(NO_POSITION);
      } else {
        putPosition(goodAt);
      }
      frame.addStandInBytes(sizeBytes - lengthBytes);
    }

    private void putPosition(Position position) {
      int logs = position.logs();
      ByteBuffer out = frame.room(FIELDS_BYTES + Long.BYTES * logs);
      out.put(logs == 1 ? ONE_LOG : SEVERAL_LOGS).putLong(position.epoch());
      if (logs > 1) {
        out.putShort((short) logs);
      }
      for (int log = 0; log < logs; log++) {
        out.putLong(position.offsetIn(log));
      }
    }

    void quoted(double price) {
      restart(QUOTED, 0).putFloat((float) price);
    }

    void declined() {
      restart(DECLINED, 0);
    }

    /** Ends an outcome with a failure that another server would meet too, or else declines. */
    void failed(Failure failure) {
      switch (failure.kind()) {
        case BACKEND, LOST -> failed(FAILED, failure.reason());
        case BACKEND_BUSY -> failed(BUSY, failure.reason());
        case GAVE_WAY -> failed(GAVE_WAY, failure.reason());
        case UNREACHED, OVERLOADED, REFUSED -> declined();
      }
    }

    private void failed(byte code, String reason) {
      byte[] text =
          reason.substring(0, Math.min(reason.length(), MAX_REASON_CHARS)).getBytes(UTF_8);
      restart(code, text.length).putShort((short) text.length).put(text);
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
