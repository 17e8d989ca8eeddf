package io.tailblame.sources.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.data.Key;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** Turns keys into text, for backends that take nothing else. */
public final class KeyText {
  /** What stands for bytes that are not UTF-8. A key may also hold it. */
  private static final char REPLACEMENT = 0xFFFD;

  private KeyText() {}

  /** Returns the text that has exactly the key's bytes. A lossy one could name another key. */
  public static String of(Key key) throws Refusal {
    String text = new String(key.array(), key.offset(), key.length(), UTF_8);
    if (text.indexOf(REPLACEMENT) < 0) {
      return text;
    }
    try {
      ByteBuffer bytes = ByteBuffer.wrap(key.array(), key.offset(), key.length());
      return UTF_8.newDecoder().decode(bytes).toString();
    } catch (CharacterCodingException e) {
      throw new Refusal("the key is not valid UTF-8");
    }
  }
}
