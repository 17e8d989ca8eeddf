package io.tailblame.audit;

import java.nio.file.Path;
import java.util.List;

/** A launcher, and the jars that it is to run. With none named, it finds its own. */
public record Release(String launcher, String jars) {
  public static final String JAVA =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();
  public static final String AUDIT_CLASS_PATH = System.getProperty("java.class.path");

  public static Release current() {
    return new Release(
        System.getProperty("tailblame.launcher"),
        System.getenv().getOrDefault("TAILBLAME_LIB", ""));
  }

  /** The command of an app that embeds these jars, with no JVM option but its memory. */
  public List<String> app() {
    return List.of(
        JAVA, "-Xms512m", "-Xmx512m", "-cp", appClassPath(), "io.tailblame.audit.app.App");
  }

  public String appClassPath() {
    return jars + "/*:" + AUDIT_CLASS_PATH;
  }

  public static Release in(Path directory) {
    return new Release(directory.toAbsolutePath().resolve("tailblame").toString(), "");
  }
}
