package io.tailblame.audit;

import java.nio.file.Path;

/** A launcher, and the jars that it is to run. With none named, it finds its own. */
record Release(String launcher, String jars) {
  static Release current() {
    return new Release(
        System.getProperty("tailblame.launcher"),
        System.getenv().getOrDefault("TAILBLAME_LIB", ""));
  }

  static Release in(Path directory) {
    return new Release(directory.toAbsolutePath().resolve("tailblame").toString(), "");
  }
}
