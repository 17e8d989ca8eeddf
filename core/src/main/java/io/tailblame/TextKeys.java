package io.tailblame;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.data.Key;
import org.jspecify.annotations.Nullable;

/** Maps strings to keys one to one, so that no key is ever given another's value. */
final class TextKeys {
  private TextKeys() {}

  static Key toKey(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        if (UTF_8.newEncoder().canEncode(text)) {
          break;
        }
        throw new IllegalArgumentException("a key must not hold half of a surrogate pair");
      }
    }
    return Key.of(text);
  }

  /** Returns null for a key that is not UTF-8, such as a peer might ask for. */
  static @Nullable String toText(Key key) {
    String text = key.toString();
    return Key.of(text).equals(key) ? text : null;
  }
}
