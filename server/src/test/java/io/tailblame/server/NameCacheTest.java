package io.tailblame.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.sources.testkit.Child;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

/** The JVM remembers lookups, so this runs in one of its own. */
class NameCacheTest {
  /** Looks a name up while it is missing, and again soon after it has come back. */
  static final class Lookups {
    private Lookups() {}

    public static void main(String[] args) throws Exception {
      Main.run(new CommandLine(new Main()), "--version");
      try {
        throw new IllegalStateException("found " + InetAddress.getAllByName("backend.test")[0]);
      } catch (UnknownHostException e) {
        Files.writeString(
            Path.of(System.getProperty("jdk.net.hosts.file")), "127.0.0.1 backend.test");
      }
      Thread.sleep(1500);
      System.out.println(InetAddress.getAllByName("backend.test")[0]);
    }
  }

  @Test
  void aNameThatComesBackIsFoundWithinASecond(@TempDir Path directory) throws Exception {
    Path hosts = Files.writeString(directory.resolve("hosts"), "127.0.0.1 localhost");
    List<String> command = new ArrayList<>(Child.java(Lookups.class));
    command.add(1, "-Djdk.net.hosts.file=" + hosts);

    Process lookups = new ProcessBuilder(command).redirectErrorStream(true).start();

    assertThat(lookups.getInputStream()).asString(UTF_8).contains("backend.test/127.0.0.1");
  }
}
