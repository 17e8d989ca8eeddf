package io.tailblame.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tailblame.sources.testkit.Child;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs examples/storefront as its README does. */
class StorefrontExampleTest {
  private static final Path EXAMPLE = Path.of("../examples/storefront").toAbsolutePath();

  @AutoClose private static final Child SERVICES = new Child();
  @AutoClose private static final Child CACHE = new Child();

  private final HttpClient browser = HttpClient.newHttpClient();
  @AutoClose private final Child storefront = new Child();

  @BeforeAll
  static void start() {
    SERVICES.start(List.of("python3", file("services.py"), "" + SERVICES.port()));
    List<String> command =
        new ArrayList<>(List.of("env", "TAILBLAME_WARM_UP=0s", "SERVICES_PORT=" + SERVICES.port()));
    command.addAll(Child.java(Main.class));
    command.addAll(
        List.of("server", file("fleet.yaml"), "--listen=" + CACHE.port(), "--shared-memory=off"));
    CACHE.start(command);
  }

  /** A busy machine may make any one page thin or late, so each page is awaited. */
  @ParameterizedTest
  @CsvSource({"node, storefront.mjs, 20", "python3, storefront.py, 30"})
  void aStorefrontServesWholeThinMissingAndFailedPages(String runtime, String program, int slow) {
    storefront.start(List.of(runtime, file(program), "" + storefront.port(), "" + CACHE.port()));
    awaitPage("17", "200 Teapot 17 costs 917 cents. See also 18 and 19.");
    awaitPage("5000", "404 No such product");
    awaitPage("13", "503 Try again soon");
    String thin = "200 Teapot %d costs %d cents.".formatted(slow, 900 + slow);
    awaitPage("" + slow, thin);
    awaitPage("" + slow, thin + " See also %d and %d.".formatted(slow + 1, slow + 2));
  }

  private void awaitPage(String product, String expected) {
    URI page = URI.create("http://127.0.0.1:" + storefront.port() + "/" + product);
    await()
        .untilAsserted(
            () -> {
              var reply =
                  browser.send(
                      HttpRequest.newBuilder(page).build(), HttpResponse.BodyHandlers.ofString());
              assertThat(reply.statusCode() + " " + reply.body()).isEqualTo(expected + "\n");
            });
  }

  private static String file(String name) {
    return EXAMPLE.resolve(name).toString();
  }
}
