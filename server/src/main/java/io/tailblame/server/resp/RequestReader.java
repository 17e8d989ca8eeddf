package io.tailblame.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.tailblame.server.sidecar.Limits;
import io.tailblame.server.sidecar.ProtocolException;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Finds requests, as arrays of bulk strings or inline, in the bytes of one connection.
 *
 * <p>Arguments are not copied out: they are ranges of {@link #array()}. That array is only ever
 * appended to, and is replaced rather than reused, so a key may go on pointing into it while its
 * fetch is in flight. Parsing resumes where it stopped, so time is linear however input is split,
 * and memory follows the bytes that have arrived, never a length that a client only claims.
 */
final class RequestReader {
  private static final byte[] EMPTY = {};
  private static final int KEPT_ARGUMENTS = Limits.KEYS_PER_COMMAND + 1;

  /** Enough for a command's name and a kind's. */
  private static final int PEEKED_BYTES = 128;

  private static final int MAX_DIGITS = 10;
  private static final int BETWEEN_REQUESTS = -1;
  private static final int INCOMPLETE = -2;

  private byte[] in = EMPTY;
  private int start;
  private int position;
  private int end;
  private int expected = BETWEEN_REQUESTS;
  private int count;
  private int base;
  private int[] offsets = new int[8];
  private int[] lengths = new int[8];

  void add(ByteBuf bytes) {
    int length = bytes.readableBytes();
    if (in.length - end < length) {
      int kept = end - start;
      byte[] grown = new byte[kept + Math.max(length, Math.min(kept, Limits.REQUEST_BYTES))];
      System.arraycopy(in, start, grown, 0, kept);
      in = grown;
      position -= start;
      end = kept;
      start = 0;
    }
    bytes.readBytes(in, end, length);
    end += length;
  }

  /** Moves to the next request, and returns false if it has not all arrived. */
  boolean next(int maxBytes) throws ProtocolException {
    while (start < end) {
      if (!(in[start] == '*' ? readArray(maxBytes) : readInline())) {
        return false;
      }
      base = start;
      start = position;
      expected = BETWEEN_REQUESTS;
      if (count > 0) {
        return true;
      }
    }
    clear();
    return false;
  }

  /** Returns a reader that is at the next request, and has at most its first few arguments. */
  RequestReader peek() {
    RequestReader head = new RequestReader();
    head.in = in;
    head.base = start;
    head.start = start;
    head.position = start;
    head.end = Math.min(end, start + PEEKED_BYTES);
    try {
      if (start < end && in[start] == '*') {
        head.readArray(Limits.REQUEST_BYTES);
      }
    } catch (ProtocolException toldInItsTurn) {
      head.count = 0;
    }
    return head;
  }

  /** Returns the name in a first argument of {@code @kind}, as no key can be. */
  @Nullable String kind() {
    return count > 1 && length(1) > 0 && in[offset(1)] == '@' ? text(1, 1) : null;
  }

  /** Drops all input. */
  void clear() {
    in = EMPTY;
    start = 0;
    position = 0;
    end = 0;
  }

  int unparsedBytes() {
    return end - start;
  }

  int heldBytes() {
    return in.length;
  }

  /** Counts the command's name too. Arguments past the limit on keys are counted but not kept. */
  int count() {
    return count;
  }

  byte[] array() {
    return in;
  }

  int offset(int argument) {
    return base + offsets[argument];
  }

  int length(int argument) {
    return lengths[argument];
  }

  byte[] bytes(int argument) {
    return Arrays.copyOfRange(in, offset(argument), offset(argument) + length(argument));
  }

  /** Returns the start of an argument, short enough to quote in an error. */
  String text(int argument) {
    return text(argument, 0);
  }

  /** Does the same for what follows the argument's first few bytes. */
  private String text(int argument, int skipped) {
    int length = Math.min(length(argument) - skipped, 64);
    return new String(in, offset(argument) + skipped, length, UTF_8);
  }

  /** Returns an argument that is a keyword, in upper case. */
  String word(int argument) {
    return text(argument).toUpperCase(Locale.ROOT);
  }

  private boolean readArray(int maxBytes) throws ProtocolException {
    if (expected == BETWEEN_REQUESTS) {
      int claimed = readLength(maxBytes);
      if (claimed == INCOMPLETE) {
        return false;
      }
      expected = claimed;
      count = 0;
    }
    while (count < expected) {
      int header = position;
      if (header == end) {
        return false;
      }
      if (in[header] != '$') {
        throw new ProtocolException("expected '$' before an argument");
      }
      int length = readLength(maxBytes);
      if (length == INCOMPLETE) {
        return false;
      }
      int after = position + length + 2;
      if (after - start > maxBytes) {
        throw tooLarge(maxBytes);
      }
      if (after > end) {
        position = header;
        return false;
      }
      requireLineEnd(after - 2);
      keep(position, length);
      position = after;
    }
    return true;
  }

  /** Reads the number that follows a type byte, up to and including its line end. */
  private int readLength(int maxBytes) throws ProtocolException {
    int first = position + 1;
    int at = first;
    long value = 0;
    for (; at < end && in[at] != '\r'; at++) {
      int digit = in[at] - '0';
      if (digit < 0 || digit > 9 || at - first == MAX_DIGITS) {
        throw new ProtocolException("invalid length");
      }
      value = value * 10 + digit;
    }
    if (at + 2 > end) {
      return INCOMPLETE;
    }
    if (at == first) {
      throw new ProtocolException("invalid length");
    }
    if (value > maxBytes) {
      throw tooLarge(maxBytes);
    }
    requireLineEnd(at);
    position = at + 2;
    return (int) value;
  }

  private boolean readInline() throws ProtocolException {
    for (; position < end && in[position] != '\n'; position++) {
      if (position - start >= Limits.SMALL_REQUEST_BYTES) {
        throw tooLarge(Limits.SMALL_REQUEST_BYTES);
      }
      if (in[position] == '"' || in[position] == '\'') {
        throw new ProtocolException("an inline command cannot hold quotes; use a Redis client");
      }
    }
    if (position == end) {
      return false;
    }
    position++;
    count = 0;
    int word = start;
    for (int at = start; at < position; at++) {
      if (in[at] == ' ' || in[at] == '\t' || in[at] == '\r' || in[at] == '\n') {
        if (at > word) {
          keep(word, at - word);
        }
        word = at + 1;
      }
    }
    return true;
  }

  private void keep(int offset, int length) {
    if (count < KEPT_ARGUMENTS) {
      if (count == offsets.length) {
        offsets = Arrays.copyOf(offsets, Math.min(2 * count, KEPT_ARGUMENTS));
        lengths = Arrays.copyOf(lengths, offsets.length);
      }
      offsets[count] = offset - start;
      lengths[count] = length;
    }
    count++;
  }

  private void requireLineEnd(int at) throws ProtocolException {
    if (in[at] != '\r' || in[at + 1] != '\n') {
      throw new ProtocolException("expected CRLF");
    }
  }

  private static ProtocolException tooLarge(int maxBytes) {
    return new ProtocolException("the request is over the limit of " + maxBytes + " bytes");
  }
}
