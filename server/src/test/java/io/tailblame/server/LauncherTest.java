package io.tailblame.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The launcher's JVM options, beside those that an image or a platform gives every JVM. */
@EnabledOnOs(OS.LINUX)
class LauncherTest {
  @ParameterizedTest
  @CsvSource({
    "server, JAVA_TOOL_OPTIONS=-XX:ActiveProcessorCount=1, G1",
    "server, JAVA_TOOL_OPTIONS=-XX:+UseSerialGC, Serial",
    "server, JAVA_TOOL_OPTIONS=-Xms2g, G1",
    "server, JDK_JAVA_OPTIONS=@FILE, Serial",
    "relay, _JAVA_OPTIONS=-XX:+UseParallelGC, Parallel",
    "controller, JAVA_TOOL_OPTIONS=-XX:ActiveProcessorCount=1, G1",
    "controller, JDK_JAVA_OPTIONS=-XX:+UseParallelGC, Parallel",
    "status, JAVA_TOOL_OPTIONS=-XX:+UseG1GC, G1",
    "simulate, JAVA_TOOL_OPTIONS=-XX:ActiveProcessorCount=1, Parallel",
    "simulate, JDK_JAVA_OPTIONS=@FILE, Serial"
  })
  void aCommandStartsWithTheInheritedCollectorOrElseItsOwn(
      String command, String inherited, String collector, @TempDir Path lib) throws Exception {
    Path file = Files.writeString(lib.resolve("options"), "-XX:+UseSerialGC");

    String output =
        Programs.run(
            "env",
            "TAILBLAME_LIB=" + lib,
            "JAVA_HOME=" + System.getProperty("java.home"),
            "TAILBLAME_JAVA_OPTS=-Xmx64m -Xlog:gc -version",
            inherited.replace("FILE", file.toString()),
            "../tailblame",
            command);

    assertThat(output).contains("Using " + collector);
  }
}
