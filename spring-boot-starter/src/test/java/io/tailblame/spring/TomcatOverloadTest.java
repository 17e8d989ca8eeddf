package io.tailblame.spring;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Tailblame;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.coyote.ProtocolHandler;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.ImportAutoConfiguration;
import org.springframework.boot.tomcat.TomcatWebServer;
import org.springframework.boot.tomcat.autoconfigure.servlet.TomcatServletWebServerAutoConfiguration;
import org.springframework.boot.web.server.context.WebServerApplicationContext;
import org.springframework.boot.webmvc.autoconfigure.DispatcherServletAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;

/** A real Tomcat with one thread, which can serve 20 pages a second. */
@Timeout(120)
class TomcatOverloadTest {
  private final HttpClient client = HttpClient.newHttpClient();

  @AutoClose
  private final ConfigurableApplicationContext app =
      SpringApplication.run(
          SlowApp.class,
          "--server.address=127.0.0.1",
          "--server.port=0",
          "--server.tomcat.threads.max=1",
          "--server.tomcat.threads.min-spare=1");

  @RestController
  @ImportAutoConfiguration({
    TailblameAutoConfiguration.class,
    TomcatServletWebServerAutoConfiguration.class,
    DispatcherServletAutoConfiguration.class
  })
  static class SlowApp {
    private final BackendCache<String> numbers;

    SlowApp(Tailblame cache) {
      numbers =
          cache
              .backend("numbers", Codec.utf8())
              .deadline(Duration.ofMillis(1500))
              .build(key -> Integer.valueOf(key).toString());
    }

    @GetMapping("/{key}")
    String page(@PathVariable("key") String key) throws InterruptedException {
      String number = numbers.get(key).orElseThrow();
      MILLISECONDS.sleep(50);
      return number;
    }
  }

  @Test
  void aLastingOverloadHasItsOldestRequestsRefused() throws InterruptedException {
    assertAnOverloadIsShed();
  }

  static List<ExecutorService> appsExecutors() {
    return List.of(Executors.newSingleThreadExecutor(), Executors.newFixedThreadPool(1));
  }

  @ParameterizedTest
  @MethodSource("appsExecutors")
  void aLastingOverloadIsShedThoughTomcatRunsOnTheAppsOwnExecutor(ExecutorService own)
      throws InterruptedException {
    var server =
        (TomcatWebServer) requireNonNull(((WebServerApplicationContext) app).getWebServer());
    ProtocolHandler http = server.getTomcat().getConnector().getProtocolHandler();
    ((ExecutorService) http.getExecutor()).shutdown();
    http.setExecutor(own);
    try {
      assertAnOverloadIsShed();
    } finally {
      own.shutdown();
    }
  }

  private void assertAnOverloadIsShed() throws InterruptedException {
    assertThat(statusOf("0").join()).isEqualTo(200);
    List<CompletableFuture<Integer>> statuses = new ArrayList<>();

    for (int key = 1; key <= 150; key++) {
      statuses.add(statusOf(String.valueOf(key)));
      MILLISECONDS.sleep(20);
    }

    assertThat(statuses).map(CompletableFuture::join).containsOnly(200, 503);
  }

  @Test
  void aBackendsFailureIsLeftToTheContainer() {
    assertThat(statusOf("no-number").join()).isEqualTo(500);
  }

  private CompletableFuture<Integer> statusOf(String key) {
    String port = app.getEnvironment().getProperty("local.server.port");
    var request = HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/" + key));
    return client
        .sendAsync(request.build(), BodyHandlers.discarding())
        .thenApply(HttpResponse::statusCode);
  }
}
