package io.tailblame.sources.http;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.sources.support.Job.Item;
import io.tailblame.sources.support.Refusal;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads a batch endpoint's reply as it arrives, and holds one value at a time. For one thread.
 *
 * <p>Each record is {@code STATUS LENGTH KEY [v=VERSION]}, a newline, that many bytes and a
 * newline. A value counts only once the last newline has shown that its length was right.
 */
final class BatchReader {
  private static final int MAX_LINE_BYTES = 3 * Key.MAX_BYTES + 32;
  private static final Pattern HEAD = Pattern.compile("(\\d{3}) (\\d{1,12}) (.*?)(?: v=(\\S*))?");

  /** Has no item if the value is not wanted, or has been refused. */
  private record Head(int status, @Nullable Item item, @Nullable String version) {
    boolean kept() {
      return item != null && status == 200;
    }
  }

  private final Map<String, Item> unanswered;
  private final Body body;
  private final StringBuilder line = new StringBuilder();
  private final BiConsumer<Item, Value> answers;
  private boolean formatSeen;
  private @Nullable Head head;
  private long valueBytesLeft;

  BatchReader(Map<String, Item> items, Body body, BiConsumer<Item, Value> answers) {
    this.answers = answers;
    this.body = body;
    this.unanswered = items;
  }

  void read(ByteBuffer content) throws Refusal {
    while (content.hasRemaining()) {
      if (head != null && valueBytesLeft > 0) {
        int count = (int) Math.min(valueBytesLeft, content.remaining());
        if (head.kept()) {
          body.add(content.slice(content.position(), count));
        }
        content.position(content.position() + count);
        valueBytesLeft -= count;
        continue;
      }
      char next = (char) (content.get() & 0xff);
      if (next == '\n') {
        onLine();
        line.setLength(0);
      } else if (line.append(next).length() > MAX_LINE_BYTES) {
        throw malformed();
      }
    }
  }

  private void onLine() throws Refusal {
    if (head != null) {
      if (!line.isEmpty()) {
        throw malformed();
      }
      answer(head);
      head = null;
      return;
    }
    if (!formatSeen) {
      if (!Protocol.BATCH_FORMAT.contentEquals(line)) {
        throw malformed();
      }
      formatSeen = true;
      return;
    }
    Matcher parts = HEAD.matcher(line);
    if (!parts.matches()) {
      throw malformed();
    }
    int status = Integer.parseInt(parts.group(1));
    valueBytesLeft = Long.parseLong(parts.group(2));
    Item item = unanswered.remove(Protocol.unescape(parts.group(3)));
    head = new Head(status, item, parts.group(4));
    if (item != null && head.kept()) {
      try {
        body.expect(valueBytesLeft);
      } catch (Refusal e) {
        item.fail(e);
        head = new Head(status, null, null);
      }
    }
  }

  private void answer(Head head) throws Refusal {
    Item item = head.item();
    if (item == null) {
      return;
    }
    if (head.kept()) {
      answers.accept(item, Protocol.versioned(Value.wrap(body.bytes()), head.version()));
      body.clear();
    } else if (head.status() == 404) {
      answers.accept(item, Value.NOT_FOUND);
    } else {
      item.fail(Exchange.unexpected(head.status()));
    }
  }

  private static Refusal malformed() {
    return new Refusal("the batch endpoint's reply is not in the format " + Protocol.BATCH_FORMAT);
  }
}
