package io.tailblame.sources.grpc;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static io.tailblame.sources.testkit.TestCache.letTheBoundPass;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.services.ProtoReflectionService;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.tailblame.sources.support.ClientTls;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Child;
import io.tailblame.sources.testkit.Forwarder;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.SelfSigned;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GrpcConnectionsTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @AutoClose private final PriceServer server = new PriceServer();
  private final int port = server.port();
  private final GrpcBackend backend = at("grpc://127.0.0.1:" + port);

  private static GrpcBackend at(String url) {
    return GrpcBackend.at(url).method("shop.Prices/Get").request("{\"sku\": \"{key}\"}");
  }

  private static String fetch(OpenSource source) {
    return Outcomes.of("a").from(source).get(0);
  }

  private static String fetchOnce(GrpcBackend backend) {
    try (OpenSource source = backend.openSource(host -> new InetAddress[] {LOOPBACK})) {
      return fetch(source);
    }
  }

  @Test
  void aCallThatTheServiceMayStillBeWorkingOnIsLost() {
    try (OpenSource source = backend.openSource()) {
      assertThat(fetch(source)).isEmpty();
      server.handler = (ask, replies) -> {};
      assertThat(Outcomes.of("a").lasting(Duration.ofSeconds(1)).from(source).get(0))
          .startsWith("lost: ");

      Outcomes cutOff = Outcomes.of("b");
      source.fetch(cutOff);
      eventually().until(() -> server.requests.size() == 3);
      server.close();

      assertThat(cutOff.await().get(0)).startsWith("lost: ");
    }
  }

  @Test
  void aServiceThatIsDownAtFirstIsUsedOnceItIsUp() {
    server.close();
    try (OpenSource source = backend.openSource()) {
      assertThat(fetch(source)).startsWith("failed: ").contains("cannot connect to the service");

      try (PriceServer back =
          new PriceServer(
              new InetSocketAddress(LOOPBACK, port), GrpcConnectionsTest::withOldReflection)) {
        eventually().until(() -> fetch(source), String::isEmpty);
      }
    }
  }

  @SuppressWarnings("deprecation") // Many servers still offer only this version.
  private static NettyServerBuilder withOldReflection(NettyServerBuilder builder) {
    return builder.addService(ProtoReflectionService.newInstance());
  }

  @Test
  void aServerWithNoReflectionNeedsADescriptorSet() {
    try (PriceServer plain =
        new PriceServer(new InetSocketAddress(LOOPBACK, 0), builder -> builder)) {
      GrpcBackend blind = at("grpc://127.0.0.1:" + plain.port());

      assertThat(fetchOnce(blind))
          .startsWith("failed: there is no descriptor_set")
          .endsWith("UNIMPLEMENTED");
      assertThat(fetchOnce(blind.descriptorSet(PriceServer.DESCRIPTOR_SET))).isEmpty();
    }
  }

  @Test
  void callsSpreadOverANamesAddressesAndFollowItsChanges() throws IOException {
    InetAddress other = InetAddress.getByAddress(new byte[] {127, 0, 0, 2});
    List<InetAddress> addresses = new CopyOnWriteArrayList<>(List.of(LOOPBACK));
    try (PriceServer second =
            new PriceServer(new InetSocketAddress(other, port), builder -> builder);
        OpenSource source = backend.openSource(host -> addresses.toArray(InetAddress[]::new))) {
      second.replyWith("second".getBytes(UTF_8));
      Supplier<Set<String>> answers =
          () -> Set.copyOf(Outcomes.of("a", "b", "c", "d").from(source));
      assertThat(answers.get()).containsExactly("");

      addresses.add(other);
      eventually().until(answers::get, Set.of("", "second")::equals);
      addresses.remove(LOOPBACK);
      eventually().until(answers::get, Set.of("second")::equals);
    }
  }

  @Test
  void callsFollowABalancersSwitchAndNoneFailsAsConnectionsAreReplaced() throws IOException {
    try (PriceServer successor = new PriceServer();
        Forwarder balancer = new Forwarder(port);
        OpenSource source = at("grpc://127.0.0.1:" + balancer.port()).openSource()) {
      successor.replyWith("new".getBytes(UTF_8));
      assertThat(fetch(source)).isEmpty();
      server.handler =
          (ask, replies) -> {
            eventually()
                .until(
                    () ->
                        !successor.requests.isEmpty()
                            || !PriceServer.field(ask, "sku").equals("slow"));
            PriceServer.send(replies, "old".getBytes(UTF_8));
          };
      Outcomes slow = Outcomes.of("slow");
      source.fetch(slow);
      balancer.moveTo(successor.port());

      assertThat(eventually().until(() -> fetch(source), got -> !got.equals("old")))
          .isEqualTo("new");
      assertThat(slow.await()).containsExactly("old");
    }
  }

  @Test
  void aRotatingTokenIsReadForEachCall() {
    AtomicReference<String> token = new AtomicReference<>("Bearer one");
    try (OpenSource source =
        backend.rotatingHeader("Authorization", "shop", token::get).openSource()) {
      fetch(source);
      token.set("Bearer two");
      fetch(source);
    }

    assertThat(server.headers.getAll(GrpcChannel.headerNamed("authorization")))
        .containsExactly("Bearer two");
  }

  @Test
  void tlsChecksTheServersNameAndShowsOurCertificate(@TempDir Path folder) throws Exception {
    Path pem = folder.resolve("certificate.pem");
    Path key = folder.resolve("key.pem");
    new SelfSigned("DNS:prices,DNS:shop_prices").writePem(pem, key);
    SslContext mutual =
        GrpcSslContexts.forServer(pem.toFile(), key.toFile())
            .trustManager(pem.toFile())
            .clientAuth(ClientAuth.REQUIRE)
            .build();
    try (PriceServer secure =
        new PriceServer(
            new InetSocketAddress(LOOPBACK, 0), builder -> builder.sslContext(mutual))) {
      Function<String, GrpcBackend> named =
          host ->
              at("grpcs://" + host + ":" + secure.port())
                  .descriptorSet(PriceServer.DESCRIPTOR_SET)
                  .tls(ClientTls.of(pem, pem, key));

      for (String host : List.of("prices", "prices.", "shop_prices")) {
        assertThat(fetchOnce(named.apply(host))).as(host).isEmpty();
      }
      for (String host : List.of("stock", "shop_stock")) {
        assertThat(fetchOnce(named.apply(host)))
            .startsWith("failed: ")
            .contains("matching " + host);
      }
      assertThat(fetchOnce(named.apply("prices").tls(ClientTls.JVM)))
          .contains("certification path");
      assertThat(fetchOnce(named.apply("prices").tls(ClientTls.of(pem, null, null))))
          .startsWith("failed: ");
      assertThat(secure.requests).hasSize(3);
    }
  }

  @Test
  void anInstanceThatHasFrozenIsPassedOver() throws IOException {
    InetAddress other = InetAddress.getByAddress(new byte[] {127, 0, 0, 2});
    backend.descriptorSet(PriceServer.DESCRIPTOR_SET);
    try (PriceServer frozen =
            new PriceServer(new InetSocketAddress(other, port), builder -> builder);
        OpenSource source = backend.openSource(host -> new InetAddress[] {LOOPBACK, other})) {
      eventually()
          .until(
              () ->
                  fetch(source).isEmpty()
                      && !frozen.requests.isEmpty()
                      && !server.requests.isEmpty());
      AtomicInteger stuck = new AtomicInteger();
      frozen.handler = (ask, replies) -> stuck.incrementAndGet();

      for (int i = 0; i < 20; i++) {
        int before = stuck.get();
        Outcomes batch = Outcomes.of("a");
        source.fetch(batch);
        eventually().until(() -> batch.ended() || stuck.get() > before);
      }

      assertThat(stuck).hasValueLessThanOrEqualTo(2);
    }
  }

  @Test
  void anInstanceThatFailsAtOnceIsPassedOverUntilItHasRecovered() throws IOException {
    InetAddress other = InetAddress.getByAddress(new byte[] {127, 0, 0, 2});
    backend.descriptorSet(PriceServer.DESCRIPTOR_SET);
    try (PriceServer ill = new PriceServer(new InetSocketAddress(other, port), builder -> builder);
        OpenSource source = backend.openSource(host -> new InetAddress[] {LOOPBACK, other})) {
      eventually()
          .until(
              () ->
                  fetch(source).isEmpty() && !ill.requests.isEmpty() && !server.requests.isEmpty());
      AtomicInteger busy = new AtomicInteger();
      server.handler = (ask, replies) -> busy.incrementAndGet();
      ill.handler = (ask, replies) -> replies.onError(Status.UNAVAILABLE.asException());
      while (busy.get() == 0) {
        Outcomes batch = Outcomes.of("slow");
        source.fetch(batch);
        eventually().until(() -> batch.ended() || busy.get() > 0);
      }
      server.replyWith(new byte[0]);

      assertThat(Stream.generate(() -> fetch(source)).limit(100).filter(String::isEmpty))
          .hasSizeGreaterThan(80);

      ill.replyWith("recovered".getBytes(UTF_8));
      eventually().until(() -> fetch(source), "recovered"::equals);
    }
  }

  @Test
  void anInstanceThatFailsInsideSuccessfulRepliesIsPassedOver() throws IOException {
    InetAddress other = InetAddress.getByAddress(new byte[] {127, 0, 0, 2});
    backend
        .method("shop.Prices/BatchGet")
        .request("{\"skus\": [\"{key...}\"]}")
        .items("prices")
        .keyField("sku")
        .descriptorSet(PriceServer.DESCRIPTOR_SET);
    try (PriceServer ill = new PriceServer(new InetSocketAddress(other, port), builder -> builder);
        OpenSource source = backend.openSource(host -> new InetAddress[] {LOOPBACK, other})) {
      server.replyWith(PriceServer.message("Page", "{'prices':[{'sku':'a'}]}"));
      ill.replyWith(PriceServer.message("Page", "{'errors':['no database']}"));
      eventually()
          .until(
              () ->
                  !fetch(source).isEmpty()
                      && !ill.requests.isEmpty()
                      && !server.requests.isEmpty());

      assertThat(Stream.generate(() -> fetch(source)).limit(100))
          .filteredOn(outcome -> outcome.startsWith("failed: "))
          .hasSizeLessThan(20);
    }
  }

  @Test
  void aConnectionStaysInUseWhileItsSuccessorCannotOpen() throws IOException {
    try (Forwarder full = new Forwarder(port);
        OpenSource source = at("grpc://127.0.0.1:" + full.port()).openSource()) {
      assertThat(fetch(source)).isEmpty();
      full.moveTo(Child.freePort());

      for (int i = 0; i < 6; i++) {
        letTheBoundPass();
        assertThat(fetch(source)).isEmpty();
      }
    }
  }
}
