package io.tailblame.sources.grpc;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.grpc.protobuf.services.ProtoReflectionServiceV1;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.ChangeLog;
import io.tailblame.sources.support.OpenSource;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.TestCache;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** How long JSON lasts that was printed by descriptors from reflection. */
class ReflectedJsonTest {
  private static final byte[] PRICE = PriceServer.message("Price", "{'id': 7}");
  private static final byte[] UNKNOWN_FIELD = {9 << 3, 1};

  @AutoClose private final PriceServer server = new PriceServer();
  private final int port = server.port();

  @AutoClose private final OpenSource source = openJson(port);

  private static OpenSource openJson(int port) {
    return GrpcBackend.at("grpc://127.0.0.1:" + port)
        .method("shop.Prices/Get")
        .request("{\"sku\": \"{key}\"}")
        .format(ValueFormat.JSON)
        .openSource();
  }

  private TestCache withQuietFeed() {
    return new TestCache(source, ChangeLog.origin(1, 1 << 20).asSoleWriter());
  }

  @Test
  void anImmutableValueIsKept() {
    try (TestCache cache = new TestCache(source, ChangeFeed.immutable())) {
      cache.awaitRenewal("a");
    }
  }

  @Test
  void jsonThatLeavesAFieldOutIsNotRenewed() {
    try (TestCache cache = withQuietFeed()) {
      cache.awaitRenewal("a");
      server.replyWith(UNKNOWN_FIELD);
      cache.get("b");
      TestCache.letTheBoundPass();

      assertThat(cache.hits("b")).isFalse();
    }
  }

  @Test
  void aFileOfEditionsLosesNeitherAZeroNorADelimitedMessage() {
    String editions =
        TextFormat.printer()
            .printToString(PriceServer.FILE.toProto())
            .replace("\"proto3\"", "\"editions\" edition: EDITION_2023")
            .replace(
                "name: \"since\"",
                "name: \"since\" type: TYPE_MESSAGE options { features { message_encoding: DELIMITED } }");
    byte[] zeroIdAndEmptyGroup = {2 << 3, 0, 3 << 3 | 3, 3 << 3 | 4};
    try (PriceServer modern =
            new PriceServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                it -> it.addService(ProtoReflectionServiceV1.newInstance()),
                PriceServer.describe(editions));
        OpenSource json = openJson(modern.port())) {
      modern.replyWith(zeroIdAndEmptyGroup);

      assertThat(Outcomes.of("a").from(json).get(0))
          .endsWith("{\"id\":\"0\",\"since\":\"1970-01-01T00:00:00Z\"}");
    }
  }

  @Test
  void aFeedRenewsJsonUntilTheDescriptorsChange() {
    server.replyWith(PRICE);
    String renamed =
        TextFormat.printer()
            .printToString(PriceServer.FILE.toProto())
            .replace("\"id\"", "\"number\"");
    try (TestCache cache = withQuietFeed()) {
      cache.awaitRenewal("a");
      server.close();
      try (PriceServer next =
          new PriceServer(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), port),
              it -> it.addService(ProtoReflectionServiceV1.newInstance()),
              PriceServer.describe(renamed))) {
        next.replyWith(UNKNOWN_FIELD);
        cache.get("b");
        next.replyWith(PRICE);
        eventually().until(() -> cache.get("k" + System.nanoTime()).contains("number"));
        TestCache.letTheBoundPass();

        assertThat(cache.get("a")).contains("number");
      }
    }
  }
}
