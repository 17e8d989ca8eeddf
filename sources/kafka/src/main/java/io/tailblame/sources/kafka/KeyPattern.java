package io.tailblame.sources.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.data.Key;
import io.tailblame.source.Wildcards;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Text with fields to fill in, such as {@code $value.sku:$header.locale}, which spells a key. */
final class KeyPattern {
  private static final String EVERY_KEY = "*";
  private static final Pattern NAME =
      Pattern.compile("\"([^\"]+)\"|[\\p{L}\\p{N}_]+(?:-[\\p{L}\\p{N}_]+)*");
  private static final Pattern FIELD =
      Pattern.compile("\\$(?:%1$s)(?:\\.(?:%1$s))*".formatted(NAME));

  /** Gives the text of a field. */
  @FunctionalInterface
  interface Filler {
    byte[] text(List<String> field) throws LostChanges;
  }

  private final String written;
  private final List<byte[]> texts;
  private final List<List<String>> fields;

  private KeyPattern(String written) {
    this.written = written;
    texts = Stream.of(FIELD.split(written, -1)).map(text -> text.getBytes(UTF_8)).toList();
    fields = FIELD.matcher(written).results().map(field -> path(field.group())).toList();
  }

  /** Takes an example, for the message that refuses a pattern. */
  static KeyPattern parse(String text, String example) {
    String shape = FIELD.matcher(text).replaceAll("x");
    if (!text.equals(EVERY_KEY) && (shape.equals(text) || !shape.matches("[^$\\p{Cntrl}]*"))) {
      throw new IllegalArgumentException(
          "write $ before each field, as in " + example + ", or \"*\" for every key");
    }
    if (shape.endsWith("*") && !shape.matches("(\\{[^}]+})?\\*")) {
      throw new IllegalArgumentException("write a group as {NAME}*, with nothing else around it");
    }
    return new KeyPattern(text);
  }

  private static List<String> path(String field) {
    return NAME.matcher(field)
        .results()
        .map(name -> name.group(name.group(1) == null ? 0 : 1))
        .toList();
  }

  /** Returns each field, as the names between its dots. */
  List<List<String>> fields() {
    return fields;
  }

  /** Returns a key, or one of the {@link Wildcards}. */
  Key fill(Filler filler) throws LostChanges {
    byte[] key = texts.get(0);
    for (int field = 0; field < fields.size(); field++) {
      key = join(join(key, filler.text(fields.get(field))), texts.get(field + 1));
    }
    if (!written.endsWith("*")) {
      return Key.wrap(key);
    }
    // A name with a brace in it ends at that brace, and keys with an empty name are in no group.
    return Objects.requireNonNullElse(Wildcards.groupOf(Key.wrap(key)), Wildcards.EVERYTHING);
  }

  private static byte[] join(byte[] first, byte[] second) throws LostChanges {
    if (first.length + second.length > Key.MAX_BYTES) {
      throw new LostChanges("it names a key of over " + Key.MAX_BYTES + " bytes");
    }
    if (first.length == 0 || second.length == 0) {
      return first.length == 0 ? second : first;
    }
    return ByteBuffer.allocate(first.length + second.length).put(first).put(second).array();
  }

  @Override
  public String toString() {
    return written;
  }
}
