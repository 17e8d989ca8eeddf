package io.tailblame.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tailblame.data.Key;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Spaces at the end of a key, or of one of its parts. SQL finds the row {@code 'HALF'} for {@code
 * 'HALF '}, and the other way round, but a feed names only the row's own spelling. So under a
 * separate feed a padded key is not renewed, and a padded change also names its plain key.
 */
final class Padding {
  /** A separator has no space after it, as a dash between words has. */
  private static final Pattern SPACES = Pattern.compile(" ++(?=\\z|[:}|/,;_.-](?! ))");

  private Padding() {}

  static boolean isIn(Key key) {
    for (int at = key.offset(); at < key.offset() + key.length(); at++) {
      if (key.array()[at] == ' ') {
        return SPACES.matcher(textOf(key)).find();
      }
    }
    return false;
  }

  static Changes addUnpadded(Changes changes) {
    List<Key> plain = changes.keys().stream().filter(Padding::isIn).map(Padding::without).toList();
    return plain.isEmpty()
        ? changes
        : changes
            .withKeys(Stream.concat(changes.keys().stream(), plain.stream()).toList())
            .withValues(changes.values());
  }

  private static Key without(Key key) {
    return Key.wrap(SPACES.matcher(textOf(key)).replaceAll("").getBytes(ISO_8859_1));
  }

  private static String textOf(Key key) {
    return new String(key.array(), key.offset(), key.length(), ISO_8859_1);
  }
}
