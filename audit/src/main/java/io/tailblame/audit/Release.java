package io.tailblame.audit;

import java.nio.file.Path;
import java.util.List;

/** A launcher, and the jars that it is to run. With none named, it finds its own. */
record Release(String launcher, String jars) {
  static Release current() {
    return new Release(
        System.getProperty("tailblame.launcher"),
        System.getenv().getOrDefault("TAILBLAME_LIB", ""));
  }

  /** The command of an app that embeds these jars, with no JVM option but its memory. */
  List<String> app() {
    return List.of(
        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
        "-Xms512m",
        "-Xmx512m",
        "-cp",
        jars + "/*:" + System.getProperty("java.class.path"),
        "io.tailblame.audit.app.App");
  }

  static Release in(Path directory) {
    return new Release(directory.toAbsolutePath().resolve("tailblame").toString(), "");
  }
}
