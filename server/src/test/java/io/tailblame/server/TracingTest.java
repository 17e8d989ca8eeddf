package io.tailblame.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.opentelemetry.api.GlobalOpenTelemetry;
import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.context.Context;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import io.opentelemetry.sdk.testing.exporter.InMemorySpanExporter;
import io.opentelemetry.sdk.trace.IdGenerator;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.export.SimpleSpanProcessor;
import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.Page;
import io.tailblame.Tailblame;
import io.tailblame.engine.Engine;
import io.tailblame.engine.LookupException;
import io.tailblame.internal.stats.Counter;
import io.tailblame.metrics.CacheTracing;
import io.tailblame.sources.testkit.Child;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class TracingTest {
  @TempDir Path directory;
  @AutoClose private final Resources running = new Resources();
  private final InMemorySpanExporter spans = InMemorySpanExporter.create();
  private final AtomicInteger spansStarted = new AtomicInteger();
  private final OpenTelemetrySdk telemetry =
      OpenTelemetrySdk.builder()
          .setTracerProvider(
              SdkTracerProvider.builder()
                  .setIdGenerator(new CountedIds())
                  .addSpanProcessor(SimpleSpanProcessor.create(spans))
                  .build())
          .buildAndRegisterGlobal();

  private final class CountedIds implements IdGenerator {
    @Override
    public String generateSpanId() {
      spansStarted.incrementAndGet();
      return IdGenerator.random().generateSpanId();
    }

    @Override
    public String generateTraceId() {
      return IdGenerator.random().generateTraceId();
    }
  }

  @AfterEach
  void forgetTheGlobalTelemetry() {
    GlobalOpenTelemetry.resetForTest();
  }

  private Span start(String name) {
    return telemetry.getTracer("app").spanBuilder(name).startSpan();
  }

  private SpanData only(String name) {
    List<SpanData> found =
        spans.getFinishedSpanItems().stream().filter(it -> it.getName().equals(name)).toList();
    assertThat(found).as(name).hasSize(1);
    return found.get(0);
  }

  private Tailblame tracedCache() {
    Tailblame cache = running.own(Tailblame.builder().capacityBytes(1 << 23).build());
    CacheTracing.install(cache.engine(), telemetry);
    return cache;
  }

  private BackendCache<String> backend(Tailblame cache, String name, long millis) {
    return cache
        .backend(name, Codec.utf8())
        .deadline(Duration.ofMillis(1500))
        .build(
            key -> {
              Thread.sleep(millis);
              start("query " + name).end();
              return key.substring(1);
            });
  }

  @Test
  void aPageNamesItsSlowestBackendAndALoadersSpansAreBeneathIt() {
    Tailblame cache = tracedCache();
    BackendCache<String> quick = backend(cache, "quick", 0);
    BackendCache<String> slow = backend(cache, "slow", 700);
    Span request = start("request");

    Context.root()
        .with(request)
        .wrap(
            () -> {
              try (Page page = cache.openPage()) {
                List.of(page.get(quick, "1"), page.get(slow, "1")).forEach(CompletableFuture::join);
              }
            })
        .run();

    SpanData page = only("tailblame page");
    assertThat(page.getParentSpanId()).isEqualTo(request.getSpanContext().getSpanId());
    assertThat(page.getAttributes().get(AttributeKey.stringKey("tailblame.held_up_by")))
        .isEqualTo("slow");
    assertThat(only("fetch slow").getParentSpanId()).isEqualTo(page.getSpanId());
    assertThat(only("query slow").getParentSpanId()).isEqualTo(only("fetch slow").getSpanId());
  }

  @Test
  void theFirstSpansAreStartedBeforeAnyPageAndAreNotExported() {
    tracedCache();

    assertThat(spansStarted).hasPositiveValue();
    assertThat(spans.getFinishedSpanItems()).isEmpty();
  }

  @Test
  void aFailedFetchMarksItsSpanAndItsPages() {
    BackendCache<String> backend = backend(tracedCache(), "a", 0);
    Callable<?> lookup = Context.root().with(start("request")).wrap(() -> backend.get(""));

    assertThatThrownBy(lookup::call).isInstanceOf(LookupException.class);

    assertThat(List.of(only("fetch a"), only("tailblame page")))
        .allMatch(span -> span.getStatus().getStatusCode() == StatusCode.ERROR);
  }

  @Test
  void aLoadForAPageThatIsNotTracedLeavesNoOrphan() {
    assertThat(backend(tracedCache(), "a", 0).get("12")).contains("2");

    assertThat(spans.getFinishedSpanItems()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSidecarsTraceReachesTheBackendThroughAPeer(boolean overHttp) throws IOException {
    Set<String> headers = ConcurrentHashMap.newKeySet();
    HttpServer service =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    service.createContext(
        "/",
        exchange -> {
          headers.add(String.valueOf(exchange.getRequestHeaders().getFirst("traceparent")));
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    service.start();
    running.own(() -> service.stop(0));
    int seed = Child.freePort();
    Path file =
        Files.writeString(
            directory.resolve("fleet.yaml"),
            """
            cache: 16MB
            cells: {default: [%d]}
            backends:
            - {name: a, type: http, source: {url: "http://localhost:%d/{key}"}}
            """
                .formatted(seed, service.getAddress().getPort()));
    Engine peer =
        running
            .own(EmbeddedServer.builder(file, "peer").peerListen("" + seed).open())
            .cache()
            .engine();
    CacheTracing.install(peer, telemetry);
    ServerCommand command = new ServerCommand();
    Main.configure(new CommandLine(command))
        .parseArgs(file.toString(), "--id=s", "--listen=0", "--peer-listen=0", "--trace");
    int port = running.own(command.open()).address().port();
    RawClient client = running.own(new RawClient(port));
    String trace = "0123456789abcdef".repeat(2);

    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              String parent = "00-" + trace + "-00000000000000ff-01";
              String key = "a:" + System.nanoTime();
              if (overHttp) {
                String url = "http://127.0.0.1:" + port + "/v1/page";
                String body = "{\"keys\":[\"" + key + "\"]}";
                Programs.run(
                    "curl",
                    "-s",
                    "--noproxy",
                    "*",
                    "-H",
                    "traceparent: " + parent,
                    "-d",
                    body,
                    url);
              } else {
                client.call("TB.BEGIN", parent);
                client.call("GET", key);
                client.call("TB.END");
              }
              return peer.measure().backends().get("a").count(Counter.FETCHES_ENDED) > 0;
            });

    assertThat(spans.getFinishedSpanItems()).allMatch(span -> span.getTraceId().equals(trace));
    assertThat(headers).isNotEmpty().allMatch(header -> header.startsWith("00-" + trace));
  }
}
