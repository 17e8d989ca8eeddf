package io.tailblame.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.link.Tls;
import java.io.IOException;
import java.nio.file.Path;

/** Runs other programs for a test. */
public final class Programs {
  private Programs() {}

  /** Returns all that the command printed, having checked that it succeeded. */
  public static String run(String... command) throws IOException, InterruptedException {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    process.getOutputStream().close();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }

  /** Writes cert.pem and key.pem, self-signed for 127.0.0.1. */
  public static void certify(Path directory) throws IOException, InterruptedException {
    String script =
        "cd \"$0\" && openssl req -x509 -newkey rsa:2048 -nodes -keyout key.pem -out cert.pem"
            + " -subj /CN=test -addext subjectAltName=IP:127.0.0.1";
    run("sh", "-c", script, directory.toString());
  }

  /** Does the same, and returns the settings that use them. */
  public static Tls certifiedTls(Path directory) throws IOException, InterruptedException {
    certify(directory);
    Path certificate = directory.resolve("cert.pem");
    return Tls.fromPem(certificate, directory.resolve("key.pem"), certificate);
  }
}
