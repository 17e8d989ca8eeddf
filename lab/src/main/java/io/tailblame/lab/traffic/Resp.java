package io.tailblame.lab.traffic;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.stream.Collectors;

/** Writes the requests of the Redis protocol that are rare enough for their cost not to matter. */
public final class Resp {
  private Resp() {}

  public static byte[] request(List<String> words) {
    return words.stream()
        .map(word -> "$" + word.getBytes(UTF_8).length + "\r\n" + word + "\r\n")
        .collect(Collectors.joining("", "*" + words.size() + "\r\n", ""))
        .getBytes(UTF_8);
  }
}
