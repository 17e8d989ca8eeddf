package io.tailblame.server.ask;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.tailblame.data.Key;
import io.tailblame.source.Wildcards;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A key as an operator reads and types it, such as {@code reviews:17}.
 *
 * <p>A key is any run of bytes, and may have come from a visitor. One that a terminal would act on
 * or hide is written in double quotes, with {@code \xNN} for those bytes, and is read back so.
 */
public record KeyName(String backend, Key key) {
  /** What Java makes of bytes that are not text. */
  private static final char UNREADABLE = '\uFFFD';

  private static final Pattern ESCAPE = Pattern.compile("\\\\(?:x(\\p{XDigit}{2})|([\\\\\"]))?");
  private static final HexFormat HEX = HexFormat.of().withPrefix("\\x");

  /** Reads a key, or throws {@link IllegalArgumentException} with the reason. */
  public static KeyName parse(String text) {
    if (text.indexOf(UNREADABLE) >= 0 || !UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException(
          "a key has bytes that this locale cannot read; use a UTF-8 locale, or write it as in"
              + " '\"reviews:caf\\xc3\\xa9\"'");
    }
    byte[] bytes =
        isQuoted(text) ? unescape(text.substring(1, text.length() - 1)) : text.getBytes(UTF_8);
    int colon = new String(bytes, ISO_8859_1).indexOf(':');
    if (colon <= 0) {
      throw new IllegalArgumentException(
          "a key starts with its backend's name and a colon, as in reviews:17");
    }
    if (bytes.length - colon - 1 > Key.MAX_BYTES) {
      throw new IllegalArgumentException("a key is over the limit of " + Key.MAX_BYTES + " bytes");
    }
    return new KeyName(
        Request.checkName(new String(bytes, 0, colon, UTF_8)),
        Key.wrap(Arrays.copyOfRange(bytes, colon + 1, bytes.length)));
  }

  static boolean isQuoted(String text) {
    return text.length() > 1 && text.startsWith("\"") && text.endsWith("\"");
  }

  private static byte[] unescape(String text) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Matcher escape = ESCAPE.matcher(text);
    int from = 0;
    for (; escape.find(); from = escape.end()) {
      if (escape.group().length() == 1) {
        throw new IllegalArgumentException(
            "in a quoted key, a backslash starts \\xNN, \\\\ or \\\"");
      }
      bytes.writeBytes(text.substring(from, escape.start()).getBytes(UTF_8));
      String hex = escape.group(1);
      bytes.write(hex == null ? escape.group(2).charAt(0) : HexFormat.fromHexDigits(hex));
    }
    bytes.writeBytes(text.substring(from).getBytes(UTF_8));
    return bytes.toByteArray();
  }

  /** Returns whether it is a plain key that a user of Redis would take for a pattern. */
  boolean looksLikeGlob() {
    return !Wildcards.isWildcard(key) && key.toString().contains("*");
  }

  /** Returns other text that may quote a key, with what a terminal would act on escaped. */
  static String harmless(String text) {
    return text.codePoints()
        .mapToObj(
            c ->
                isShown(c)
                    ? Character.toString(c)
                    : HEX.formatHex(Character.toString(c).getBytes(UTF_8)))
        .collect(joining());
  }

  private static boolean isShown(int character) {
    return switch (Character.getType(character)) {
      case Character.CONTROL,
          Character.FORMAT,
          Character.LINE_SEPARATOR,
          Character.PARAGRAPH_SEPARATOR,
          Character.PRIVATE_USE,
          Character.SURROGATE,
          Character.UNASSIGNED ->
          false;
      case Character.SPACE_SEPARATOR -> character == ' ';
      default -> character != UNREADABLE;
    };
  }

  @Override
  public String toString() {
    String plain = backend + ":" + key;
    if (plain.equals(harmless(plain))
        && !plain.endsWith(" ")
        && !isQuoted(plain)
        && !looksLikeGlob()) {
      return plain;
    }
    StringBuilder quoted = new StringBuilder("\"");
    for (byte[] part : List.of((backend + ":").getBytes(UTF_8), key.toBytes())) {
      for (byte each : part) {
        if (each < ' ' || each > '~') {
          quoted.append(HEX.formatHex(new byte[] {each}));
        } else {
          quoted.append(each == '"' || each == '\\' ? "\\" : "").append((char) each);
        }
      }
    }
    return quoted.append('"').toString();
  }
}
