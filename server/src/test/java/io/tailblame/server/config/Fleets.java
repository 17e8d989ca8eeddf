package io.tailblame.server.config;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;

/** Fleet files, as a watcher gives them. */
public final class Fleets {
  private Fleets() {}

  public static Fleet renamed(String text) {
    return read(text, false);
  }

  public static Fleet writtenInPlace(String text) {
    return read(text, true);
  }

  private static Fleet read(String text, boolean inPlace) {
    return Fleet.read(Yaml.parse("f", text.getBytes(UTF_8), inPlace, Map.of()));
  }
}
