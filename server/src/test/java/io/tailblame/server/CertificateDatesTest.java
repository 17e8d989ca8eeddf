package io.tailblame.server;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.awaitility.Awaitility.await;

import io.tailblame.cluster.link.Tls;
import io.tailblame.sources.support.Reread;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A certificate is taken only between its dates, but as soon as it is between them. */
class CertificateDatesTest {
  private static final String CERTIFY =
      """
      cd "$0" && "$1/bin/keytool" -genkeypair -keyalg EC -dname CN=test -startdate "$2" \
        -validity 1 -keystore store -storepass made-up &&
      openssl pkcs12 -in store -passin pass:made-up -nokeys -out cert.pem &&
      openssl pkcs12 -in store -passin pass:made-up -nocerts -nodes -out key.pem
      """;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"-30d", "+30d"})
  void aSelfSignedCertificateIsRefusedOutsideItsDates(String start) throws Exception {
    Programs.run("sh", "-c", CERTIFY, directory.toString(), System.getProperty("java.home"), start);
    Path certificate = directory.resolve("cert.pem");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> Tls.fromPem(certificate, directory.resolve("key.pem"), certificate))
        .withMessageContaining("give a current certificate");
  }

  @Test
  void aFileThatWasRefusedAsEarlyIsTriedAgain() throws Exception {
    Path file = Files.writeString(directory.resolve("file"), "1");
    AtomicInteger tries = new AtomicInteger();
    Supplier<Integer> length =
        Reread.of(
            List.of(file),
            contents -> {
              if (contents.get(0).length == 2 && tries.incrementAndGet() == 1) {
                throw new IllegalArgumentException("not valid yet");
              }
              return contents.get(0).length;
            });

    Files.writeString(file, "22");

    await().until(() -> length.get() == 2);
  }
}
