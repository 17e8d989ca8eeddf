package io.tailblame.server.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.fuzz.Fuzzer;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Running processes read this file again at each edit, so a half-typed one reaches them. */
class FleetFuzzTest {
  private static final String SECRET = "a-secret-that-no-message-shows";
  private static final String FLEET =
      """
      cache: 1.5GB
      goal: 150ms
      secret: ${SECRET}
      second_secret: ${SECRET}-2
      controllers: [7400, "[::1]:7410"]
      relays: [127.0.0.1:7500]
      cells: {east: [7300]}
      max_connections: 1e3
      backends:
        - name: reviews
          type: http
          floor: 12.5%
          source:
            url: http://127.0.0.1:8080/reviews/{key}?token=${SECRET}
            feed_url: http://127.0.0.1:8080/changes
            headers: {Authorization: "Bearer ${SECRET}"}
        - name: catalog
          type: postgres
          pin: 20%
          source:
            url: jdbc:postgresql://127.0.0.1/shop?password=${SECRET}
            query: SELECT id, name FROM products WHERE id = ANY(?)
            watch: {products: id}
        - {name: stock, type: redis, deadline: 1s, source: {url: "redis://127.0.0.1/0"}}
      """;

  @Test
  void aDamagedFileIsUsableOrRefusedByNameAndShowsNoSecret() {
    Fuzzer.ofText(FLEET)
        .splicing(
            "-",
            "0",
            "e99",
            "99999999999",
            ": ",
            "\n",
            "  ",
            "[",
            "{",
            "\"",
            "\\u",
            "\\U",
            "%",
            "@",
            "&a ",
            "*a",
            "!!int ",
            "!!binary ",
            "? ",
            "|",
            "~",
            "---\n",
            "${SECRET}",
            "]",
            "}",
            ",",
            ">",
            "'",
            "`",
            "#",
            "\t",
            "\0",
            "<")
        .thinnedBy(5)
        .refusingWith(ConfigException.class)
        .allowingBytes(2 << 20)
        .run(
            input -> {
              try {
                use(Fleet.parse(Path.of("fleet.yaml"), input, Map.of("SECRET", SECRET)));
              } catch (ConfigException e) {
                assertThat(e.getMessage()).startsWith("fleet.yaml:").doesNotContain(SECRET);
                throw e;
              }
            });
  }

  private static void use(Fleet fleet) {
    assertThat(fleet.allocatorSettings().goalNanos()).isPositive();
    for (BackendConfig backend : fleet.backends().values()) {
      backend.route(backend.connector(), !fleet.relays().isEmpty());
    }
  }
}
