package io.tailblame.server.http;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Decides whether a value is one JSON text, which can therefore stand inside a reply without ending
 * it or adding to it. It reads a copy on the heap, which is quicker, and builds nothing.
 *
 * <p>It is stricter than RFC 8259 where common parsers are, since what a client cannot parse would
 * cost it the page's other values too: no half of a surrogate pair, and limits on depth and on the
 * length of a number.
 *
 * <p>Each method takes where a token starts, and returns where it ends, or {@link #BAD}.
 */
final class JsonCheck {
  /** A reply adds three levels, and .NET's parser stops at 64. */
  static final int MAX_DEPTH = 60;

  /** Jackson's parser stops there. */
  static final int MAX_NUMBER_CHARS = 1000;

  enum Verdict {
    NOT_JSON,
    ONE_LINE,
    SEVERAL_LINES
  }

  private static final int BAD = Integer.MAX_VALUE;
  private static final long ONES = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final byte[] in;
  private boolean severalLines;

  private JsonCheck(byte[] in) {
    this.in = in;
  }

  static Verdict of(ByteBuffer buffer, int from, int to) {
    byte[] value = new byte[to - from];
    buffer.get(from, value);
    JsonCheck check = new JsonCheck(value);
    if (check.skipSpace(check.value(0, 0)) != value.length) {
      return Verdict.NOT_JSON;
    }
    return check.severalLines ? Verdict.SEVERAL_LINES : Verdict.ONE_LINE;
  }

  /** Returns 0, which no token has, past the end. */
  private int peek(int at) {
    return at < in.length ? in[at] & 0xFF : 0;
  }

  /** Most texts have no space between tokens, so this much is kept short enough to be inlined. */
  private int skipSpace(int at) {
    return peek(at) > ' ' ? at : skipAnySpace(at);
  }

  private int skipAnySpace(int from) {
    for (int at = from; ; at++) {
      int next = peek(at);
      if (next == '\n' || next == '\r') {
        severalLines = true;
      } else if (next != ' ' && next != '\t') {
        return at;
      }
    }
  }

  private int value(int from, int depth) {
    int at = skipSpace(from);
    return switch (peek(at)) {
      case '"' -> string(at + 1);
      case '{' -> members(at + 1, '}', depth + 1);
      case '[' -> members(at + 1, ']', depth + 1);
      case 't' -> word(at, "true");
      case 'f' -> word(at, "false");
      case 'n' -> word(at, "null");
      default -> number(at);
    };
  }

  private int members(int from, char closing, int depth) {
    if (depth > MAX_DEPTH) {
      return BAD;
    }
    int at = skipSpace(from);
    if (peek(at) == closing) {
      return at + 1;
    }
    while (true) {
      at = skipSpace(value(closing == '}' ? name(at) : at, depth));
      int next = peek(at);
      if (next != ',') {
        return next == closing ? at + 1 : BAD;
      }
      at++;
    }
  }

  /** Reads a member's name and its colon. */
  private int name(int from) {
    int at = skipSpace(from);
    at = peek(at) == '"' ? skipSpace(string(at + 1)) : BAD;
    return peek(at) == ':' ? at + 1 : BAD;
  }

  private int word(int at, String word) {
    for (int i = 1; i < word.length(); i++) {
      if (peek(at + i) != word.charAt(i)) {
        return BAD;
      }
    }
    return at + word.length();
  }

  private int number(int from) {
    int at = peek(from) == '-' ? from + 1 : from;
    at = peek(at) == '0' ? at + 1 : digits(at);
    if (peek(at) == '.') {
      at = digits(at + 1);
    }
    if ((peek(at) | 0x20) == 'e') {
      at = digits(peek(at + 1) == '+' || peek(at + 1) == '-' ? at + 2 : at + 1);
    }
    return at - from <= MAX_NUMBER_CHARS ? at : BAD;
  }

  private int digits(int from) {
    int at = from;
    while ((char) (peek(at) - '0') <= 9) {
      at++;
    }
    return at > from ? at : BAD;
  }

  /** Takes what follows the opening quote. */
  private int string(int from) {
    int at = from;
    while (true) {
      at = skipPlain(at);
      int next = peek(at);
      if (next == '"') {
        return at + 1;
      } else if (next == '\\') {
        at = escape(at);
      } else if (next >= 0x80) {
        at = multibyte(at, next);
      } else if (next < ' ') {
        return BAD;
      } else {
        at++;
      }
    }
  }

  /** Passes over ASCII that needs no escape, eight bytes at a time, while eight are left. */
  private int skipPlain(int from) {
    int at = from;
    for (; at <= in.length - Long.BYTES; at += Long.BYTES) {
      long word = (long) WORD.get(in, at);
      // A byte's high bit is set if it is below a space, a quote, a backslash or not ASCII. A
      // borrow can set it falsely, but only in bytes after one that is truly so.
      long special =
          ((word - ' ' * ONES)
                  | ((word ^ '"' * ONES) - ONES)
                  | ((word ^ '\\' * ONES) - ONES)
                  | word)
              & HIGH_BITS;
      if (special != 0) {
        return at + Long.numberOfTrailingZeros(special) / Byte.SIZE;
      }
    }
    return at;
  }

  private int escape(int at) {
    if (peek(at + 1) != 'u') {
      return "\"\\/bfnrt".indexOf(peek(at + 1)) >= 0 ? at + 2 : BAD;
    }
    int unit = codeUnit(at);
    if (unit >= 0 && Character.isHighSurrogate((char) unit)) {
      int second = codeUnit(at + 6);
      return second >= 0 && Character.isLowSurrogate((char) second) ? at + 12 : BAD;
    }
    return unit < 0 || Character.isLowSurrogate((char) unit) ? BAD : at + 6;
  }

  /** Returns what a backslash, a 'u' and four hexadecimal digits spell, or a negative number. */
  private int codeUnit(int at) {
    int unit = peek(at) == '\\' && peek(at + 1) == 'u' ? 0 : -1;
    for (int i = 2; i < 6; i++) {
      unit = unit << 4 | Character.digit(peek(at + i), 16);
    }
    return unit;
  }

  /** The second byte's range rules out overlong forms, surrogates and what is past U+10FFFF. */
  private int multibyte(int at, int first) {
    int length = first < 0xE0 ? 2 : first < 0xF0 ? 3 : 4;
    int least = first == 0xE0 ? 0xA0 : first == 0xF0 ? 0x90 : 0x80;
    int most = first == 0xED ? 0x9F : first == 0xF4 ? 0x8F : 0xBF;
    if (first < 0xC2 || first > 0xF4 || peek(at + 1) < least || peek(at + 1) > most) {
      return BAD;
    }
    for (int i = 2; i < length; i++) {
      if ((peek(at + i) & 0xC0) != 0x80) {
        return BAD;
      }
    }
    severalLines |= isUnicodeLineBreak(at, first);
    return at + length;
  }

  /** U+0085, U+2028 and U+2029 may stand in a string, but some clients split lines at them. */
  private boolean isUnicodeLineBreak(int at, int first) {
    return first == 0xC2
        ? peek(at + 1) == 0x85
        : first == 0xE2 && peek(at + 1) == 0x80 && (peek(at + 2) | 1) == 0xA9;
  }

  /**
   * Returns a JSON text that means the same, and has nothing that a client takes for a line's end.
   */
  static String onOneLine(String json) {
    return json.replace('\n', ' ')
        .replace('\r', ' ')
        .replace("\u0085", "\\u0085")
        .replace("\u2028", "\\u2028")
        .replace("\u2029", "\\u2029");
  }
}
