package io.tailblame.server.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.cluster.link.Security;
import io.tailblame.fuzz.Fuzzer;
import java.util.Base64;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AuthorizationFuzzTest {
  private static final String SECRET = "a s\u00e9cret: with a colon";
  private static final String IN_UTF_8 = new String(SECRET.getBytes(UTF_8), ISO_8859_1);
  private static final Security SECURITY = Security.withSecret(SECRET);
  private static final String[] GOOD = {
    "Bearer " + IN_UTF_8, "bearer  " + SECRET, basic(":" + SECRET), basic("anyone:" + SECRET)
  };

  private static String basic(String userAndPassword) {
    return "Basic " + Base64.getEncoder().encodeToString(userAndPassword.getBytes(UTF_8));
  }

  @Test
  void theSecretMayBeATokenInEitherEncodingOrAPassword() {
    assertThat(GOOD).allMatch(header -> Authorization.proves(header, SECURITY));
  }

  @Test
  void aDamagedHeaderIsRefusedUnlessItStillEndsInTheSecret() {
    Fuzzer.ofText(GOOD)
        .splicing(" ", "\t", ":", "=", "==", "Og", "Basic ", "Bearer ", "\u00c3")
        .run(
            input -> {
              String header = new String(input, ISO_8859_1);
              if (Authorization.proves(header, SECURITY)
                  && Stream.of(SECRET, IN_UTF_8).noneMatch(text -> header.endsWith(" " + text))) {
                String lastWord = header.substring(header.lastIndexOf(' ') + 1);
                assertThat(new String(Base64.getDecoder().decode(lastWord), UTF_8))
                    .endsWith(":" + SECRET);
              }
            });
  }
}
