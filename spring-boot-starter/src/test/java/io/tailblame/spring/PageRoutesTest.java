package io.tailblame.spring;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import io.tailblame.Codec;
import io.tailblame.Page;
import io.tailblame.PageKind;
import io.tailblame.Tailblame;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.StdIo;
import org.junitpioneer.jupiter.StdOut;
import org.springframework.boot.autoconfigure.AutoConfigurations;
import org.springframework.boot.test.context.runner.WebApplicationContextRunner;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.ApplicationContext;
import org.springframework.mock.web.MockHttpServletRequest;
import org.springframework.mock.web.MockHttpServletResponse;
import org.springframework.web.context.request.async.WebAsyncManager;
import org.springframework.web.context.request.async.WebAsyncUtils;

@Timeout(60)
class PageRoutesTest {
  private final WebApplicationContextRunner bare =
      new WebApplicationContextRunner()
          .withConfiguration(AutoConfigurations.of(TailblameAutoConfiguration.class));
  private final WebApplicationContextRunner shop =
      bare.withPropertyValues(
          "tailblame.capacity=16MB",
          "tailblame.pages[0].name=product",
          "tailblame.pages[0].optional.tips=5ms",
          "tailblame.pages[1].name=checkOut",
          "tailblame.pages[1].goal=300ms",
          "tailblame.pages[1].deadline=1.5s",
          "tailblame.pages[1].optional.reviews.v2=80ms",
          "tailblame.pages[1].priority=2",
          "tailblame.pages[2].name=crawler",
          "tailblame.routes.checkOut=/cart/**, pay",
          "tailblame.routes.crawler=/cart/shared/{id}");

  private static <T> T during(ApplicationContext app, String path, Supplier<T> handler)
      throws Exception {
    var request = new MockHttpServletRequest("GET", "/shop" + path);
    request.setContextPath("/shop");
    AtomicReference<T> result = new AtomicReference<>();
    app.getBean(FilterRegistrationBean.class)
        .getFilter()
        .doFilter(request, new MockHttpServletResponse(), (in, out) -> result.set(handler.get()));
    return result.get();
  }

  private static String kindOf(ApplicationContext app, String path) throws Exception {
    return during(app, path, () -> app.getBean(Tailblame.class).currentPage().orElseThrow().kind());
  }

  @Test
  void theMostSpecificRouteGivesARequestItsKind() {
    shop.run(
        app -> {
          assertThat(kindOf(app, "/cart/17")).isEqualTo("checkOut");
          assertThat(kindOf(app, "/pay;jsessionid=7")).isEqualTo("checkOut");
          assertThat(kindOf(app, "/cart/shared/17")).isEqualTo("crawler");
          assertThat(kindOf(app, "/products/17")).isEqualTo("product");
          assertThat(kindOf(app, "/cart/%zz")).isEqualTo("product");
        });
  }

  @Test
  void propertiesGiveEachFieldOfAKind() {
    shop.run(
        app -> {
          Tailblame cache = app.getBean(Tailblame.class);
          var hung =
              cache.backend("tips", Codec.utf8()).buildAsync(keys -> new CompletableFuture<>());

          assertThat(during(app, "/", () -> hung.getPart("17")).isLeftOut()).isTrue();
          assertThat(cache.engine().pageKinds().named("checkOut"))
              .isEqualTo(
                  new io.tailblame.policy.PageKind(
                      "checkOut",
                      300_000_000,
                      1_500_000_000,
                      2,
                      Map.of("reviews.v2", 80_000_000L)));
        });
  }

  @Test
  void aChooserComesBeforeTheRoutes() {
    PageKindChooser bots = request -> request.getRequestURI().endsWith("bot") ? "crawler" : null;
    shop.withBean(PageKindChooser.class, () -> bots)
        .run(
            app -> {
              assertThat(kindOf(app, "/cart/bot")).isEqualTo("crawler");
              assertThat(kindOf(app, "/cart/17")).isEqualTo("checkOut");
            });
  }

  @Test
  void aRouteWhoseKindHasBeenRemovedIsServedAsTheFirstKind() {
    shop.run(
        app -> {
          app.getBean(Tailblame.class)
              .setPageKinds(List.of(PageKind.of("any", Duration.ofSeconds(1))));

          assertThat(kindOf(app, "/cart/17")).isEqualTo("any");
        });
  }

  @Test
  void routesMayNameTheKindsOfTheFleetFileAndOfProperties(@TempDir Path directory)
      throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("fleet.yaml"),
            """
            cache: 16MB
            backends: [{name: reviews, type: http, source: {url: "http://127.0.0.1:1/{key}"}}]
            pages: [{name: product}, {name: checkout, priority: 2}]
            """);
    bare.withPropertyValues("tailblame.name=a", "tailblame.fleet-file=" + file)
        .withPropertyValues("tailblame.routes.checkout=/cart")
        .withPropertyValues("tailblame.pages[0].name=own", "tailblame.routes.own=/own")
        .run(
            app ->
                assertThat(List.of(kindOf(app, "/"), kindOf(app, "/cart"), kindOf(app, "/own")))
                    .containsExactly("product", "checkout", "own"));
  }

  @ParameterizedTest
  @CsvSource({
    "tailblame.routes.chekout=/x, tailblame.routes.chekout names no kind",
    "tailblame.routes.product=/pay, to both",
    "tailblame.routes.product=/{id, Expected close capture",
    "tailblame.routes.product=/{id, tailblame.routes.product has the pattern",
    "tailblame.routes.product=/a /b, Put commas between",
    "tailblame.pages[0].deadline=1, its deadline with a unit",
    "tailblame.pages[0].optional.tips=80s, at most 1.5 s for tips",
    "tailblame.pages[3].name=product, 'the same name, product'",
    "tailblame.pages[3].goal=1s, needs a name",
    "tailblame.pages[0].deadline=3s, a deadline of 3000 ms",
    "tailblame.pages[0].prioroty=1, prioroty"
  })
  void aMistakeStopsTheApp(String property, String message) {
    shop.withPropertyValues(property)
        .run(app -> assertThat(app).getFailure().hasStackTraceContaining(message));
  }

  @Test
  @StdIo
  void aMisspeltOptionalBackendIsReportedOnceAPageWaits(StdOut log) {
    shop.run(
        app -> {
          var tipps = app.getBean(Tailblame.class).backend("tipps", Codec.utf8());
          var unused = tipps.buildAsync(keys -> new CompletableFuture<>()).getAsync("17");
        });

    assertThat(log.capturedString())
        .contains("optional backend tips, but the backends are [tipps]");
  }

  @Test
  void aCallableThatAControllerReturnsHasItsRoutesKind() {
    shop.run(
        app -> {
          Tailblame cache = app.getBean(Tailblame.class);
          var request = new MockHttpServletRequest("GET", "/pay");
          request.setAsyncSupported(true);
          var response = new MockHttpServletResponse();
          WebAsyncManager async = WebAsyncUtils.getAsyncManager(request);
          async.setAsyncWebRequest(WebAsyncUtils.createAsyncWebRequest(request, response));
          var kind = new CompletableFuture<Optional<String>>();
          Callable<Boolean> task = () -> kind.complete(cache.currentPage().map(Page::kind));

          app.getBean(FilterRegistrationBean.class)
              .getFilter()
              .doFilter(
                  request,
                  response,
                  (in, out) -> assertDoesNotThrow(() -> async.startCallableProcessing(task)));

          assertThat(kind.join()).contains("checkOut");
        });
  }

  @Test
  void aCallableThatOutlastsItsRequestCanStillLookKeysUp() {
    shop.run(
        app -> {
          Tailblame cache = app.getBean(Tailblame.class);
          var echo = cache.backend("echo", Codec.utf8()).build(key -> key);
          eventually().ignoreExceptions().until(() -> echo.get("a").isPresent());
          var request = new MockHttpServletRequest("GET", "/pay");
          request.setAsyncSupported(true);
          var response = new MockHttpServletResponse();
          WebAsyncManager async = WebAsyncUtils.getAsyncManager(request);
          async.setAsyncWebRequest(WebAsyncUtils.createAsyncWebRequest(request, response));
          var began = new CompletableFuture<Boolean>();
          var ended = new CompletableFuture<Boolean>();
          var lookup = new FutureTask<>(() -> ended.join() && echo.get("a").isPresent());
          Callable<Boolean> task =
              () -> {
                began.complete(true);
                lookup.run();
                return true;
              };
          app.getBean(FilterRegistrationBean.class)
              .getFilter()
              .doFilter(
                  request,
                  response,
                  (in, out) -> assertDoesNotThrow(() -> async.startCallableProcessing(task)));
          began.join();

          request.getAsyncContext().complete();
          ended.complete(true);

          assertThat(lookup.get()).isTrue();
        });
  }
}
