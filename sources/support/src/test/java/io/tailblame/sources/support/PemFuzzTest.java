package io.tailblame.sources.support;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.fuzz.Fuzzer;
import io.tailblame.sources.testkit.SelfSigned;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A running process reads these files again when they change, so a half-written one reaches it. */
class PemFuzzTest {
  @Test
  void aDamagedFileIsUsableOrRefusedByName(@TempDir Path folder) throws Exception {
    Path certificate = folder.resolve("certificate.pem");
    Path key = folder.resolve("key.pem");
    new SelfSigned().writePem(certificate, key);
    Fuzzer.ofText(Files.readString(certificate) + Files.readString(key))
        .splicing("=", "A", "////", "\r\n", "-", "-----BEGIN CERTIFICATE-----", "-----END")
        .allowingBytes(8 << 20)
        .thinnedBy(20)
        .run(
            input -> {
              try {
                assertThat(PemFiles.trustStore(certificate, input).size()).isPositive();
                assertThat(PemFiles.identity(certificate, input, key, input)).isNotEmpty();
              } catch (IllegalArgumentException e) {
                assertThat(e).hasMessageContaining(folder.toString());
              }
            });
  }
}
