package io.tailblame.sources.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.internal.memory.Allowance;
import io.tailblame.internal.memory.Tally;
import io.tailblame.source.CarriedValue;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import io.tailblame.sources.support.Refusal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a feed's reply as it arrives, and holds only its keys. For one thread at a time.
 *
 * <p>The keys are charged to the feed's allowance, at the first line as far as their size is known.
 * So of many large replies some are read whole, where all might have got half way. If one of the
 * usual count has no room, others hold the memory for now, and it is asked for again. A larger one
 * may never fit, so it becomes a reset.
 */
final class FeedReply {
  private static final int KEY_OVERHEAD_BYTES = 80;

  /** A longer key cannot be looked up, however it is escaped. */
  private static final int MAX_KEY_CHARS = 3 * Key.MAX_BYTES;

  /** A line of this length has a key or a value that is too long to keep. */
  private static final int MAX_LINE_BYTES = MAX_KEY_CHARS + CarriedValue.MAX_BYTES * 4 / 3 + 32;

  /** Past this, a reply's values are left out, and their keys are plain changes. */
  private static final int MAX_CARRIED_BYTES = 4 << 20;

  private static final Pattern HEAD =
      Pattern.compile(
          "%s (%s|%s|%s) (\\S+) (0|[1-9]\\d{0,14})"
              .formatted(Protocol.FEED_FORMAT, Protocol.CURRENT, Protocol.MORE, Protocol.RESET));

  /**
   * The first line.
   *
   * @param from where the reply goes on from, or null if it is a reset
   */
  private record Head(@Nullable Position from, Position to, boolean more, long count) {}

  private final @Nullable Position since;
  private final Tally room;
  private final List<Key> keys = new ArrayList<>();
  private final Tally roomForValues;
  private final List<CarriedValue> values = new ArrayList<>();
  private final byte[] line = new byte[MAX_LINE_BYTES + 1];
  private int lineLength;
  private @Nullable Head head;
  private long sizeBytes;
  private long count;
  private long keyBytes;
  private @Nullable Changes overflow;

  FeedReply(@Nullable Position since, Allowance allowance) {
    this.since = since;
    this.room = new Tally(allowance);
    this.roomForValues = new Tally(allowance.another());
  }

  /** Takes the reply's length, or a negative number if that is not known. */
  void expect(long lengthBytes) {
    sizeBytes = Math.max(0, lengthBytes);
  }

  /** Reads on. Returns a reset if the keys do not fit, and the rest is then not wanted. */
  @Nullable Changes read(ByteBuffer content) throws Refusal {
    while (overflow == null && content.hasRemaining()) {
      byte next = content.get();
      if (next == '\n') {
        onLine(takeLine());
      } else if (lineLength < line.length) {
        line[lineLength++] = next;
      }
    }
    return overflow;
  }

  private String takeLine() {
    boolean crLf = lineLength > 0 && line[lineLength - 1] == '\r';
    String text = new String(line, 0, lineLength - (crLf ? 1 : 0), ISO_8859_1);
    lineLength = 0;
    return text;
  }

  private void onLine(String text) throws Refusal {
    if (head == null) {
      head = parseHead(text);
      if (head.from() != null) {
        makeRoom(head, Math.min(sizeBytes, head.count() * Key.MAX_BYTES));
      }
    } else if (++count > head.count()) {
      throw malformed();
    } else if (head.from() != null) {
      onChange(text, head);
    }
  }

  /** Takes {@code KEY}, or {@code KEY v=VERSION BASE64}. */
  private void onChange(String text, Head head) throws Refusal {
    String[] fields = text.split(" ", 3);
    if (fields[0].length() > MAX_KEY_CHARS) {
      return;
    }
    boolean hasValue = fields.length == 3 && fields[1].startsWith("v=");
    Key key = Key.of(Protocol.unescape(hasValue ? fields[0] : text));
    keep(key, head);
    if (hasValue && text.length() < MAX_LINE_BYTES) {
      carry(key, Protocol.versioned(Value.wrap(decode(fields[2])), fields[1].substring(2)));
    }
  }

  private static byte[] decode(String base64) throws Refusal {
    try {
      return Base64.getDecoder().decode(base64);
    } catch (IllegalArgumentException e) {
      throw new Refusal("the feed sent a value that is not in Base64");
    }
  }

  private void carry(Key key, Value value) {
    if (CarriedValue.canCarry(key, value) && roomForValues.bytes() < MAX_CARRIED_BYTES) {
      CarriedValue carried = new CarriedValue(key, value);
      if (roomForValues.tryAdd(carried.weight())) {
        values.add(carried);
      }
    }
  }

  private Head parseHead(String text) throws Refusal {
    Matcher parts = HEAD.matcher(text);
    Position to = parts.matches() ? Protocol.position(parts.group(2)) : null;
    if (to == null) {
      throw malformed();
    }
    long named = Long.parseLong(parts.group(3));
    if (since == null || parts.group(1).equals(Protocol.RESET) || to.epoch() != since.epoch()) {
      return new Head(null, to, true, named);
    }
    if (!to.covers(since)) {
      throw new Refusal("the feed went backwards; " + Positions.FIX);
    }
    boolean more = parts.group(1).equals(Protocol.MORE);
    if (to.equals(since) && (more || named > 0)) {
      throw new Refusal("the feed has changes, but its position did not move");
    }
    return new Head(since, to, more, named);
  }

  private void keep(Key key, Head head) throws Refusal {
    if (key.length() <= Key.MAX_BYTES) {
      keyBytes += key.length();
      makeRoom(head, keyBytes);
      keys.add(key);
    }
  }

  /** Makes room for all the keys, if they have this many bytes between them. */
  private void makeRoom(Head head, long bytes) throws Refusal {
    long moreBytes = head.count() * KEY_OVERHEAD_BYTES + bytes - room.bytes();
    if (moreBytes <= 0 || room.tryAdd(moreBytes)) {
      return;
    }
    if (head.count() <= Changes.MAX_KEYS) {
      throw new Refusal("the heap has no room for the feed's reply just now");
    }
    String reason = "one reply named %d keys, too many to hold; send up to %d at a time";
    overflow = Changes.startAt(head.to(), reason.formatted(head.count(), Changes.MAX_KEYS));
  }

  /** Returns the answer. Its count shows a reply that was cut short where HTTP would not. */
  Changes end() throws Refusal {
    if (head == null || count != head.count() || lineLength > 0) {
      throw malformed();
    }
    return head.from() == null
        ? Changes.startAt(head.to())
        : new Changes(since, head.to(), keys, head.more() ? Changes.NO_EVIDENCE : 0, head.more())
            .withValues(values);
  }

  /** Stops counting the keys against the allowance. */
  void release() {
    room.clear();
    roomForValues.clear();
  }

  private static Refusal malformed() {
    return new Refusal("the feed's reply is not in the format " + Protocol.FEED_FORMAT);
  }
}
