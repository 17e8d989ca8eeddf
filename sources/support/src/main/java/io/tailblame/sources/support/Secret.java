package io.tailblame.sources.support;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;

/** Passwords and tokens that can change while a process runs. */
public final class Secret {
  private Secret() {}

  /**
   * Returns a file's one line, without the blanks around it. The supplier never blocks, and follows
   * a change within a second. While the file is missing or empty, it gives the last good line.
   *
   * @throws IllegalArgumentException if the file does not hold one line of UTF-8 now
   */
  public static Supplier<String> inFile(Path file) {
    return Reread.of(List.of(file), contents -> line(file, contents.get(0)));
  }

  private static String line(Path file, byte[] content) {
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(content)).toString();
      String line = text.replaceFirst("^\ufeff", "").strip();
      if (line.lines().count() != 1) {
        throw new IllegalArgumentException(
            file
                + (line.isEmpty()
                    ? " is empty"
                    : " has several lines; keep only the secret in it"));
      }
      return line;
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(file + " is not UTF-8; save it as that", e);
    }
  }
}
