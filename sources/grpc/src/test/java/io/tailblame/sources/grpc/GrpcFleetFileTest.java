package io.tailblame.sources.grpc;

import static io.tailblame.sources.testkit.TestCache.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tailblame.BackendCache;
import io.tailblame.Codec;
import io.tailblame.server.EmbeddedServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GrpcFleetFileTest {
  private static final String FLEET =
      """
      cache: 16MB
      deadline: 1.5s
      backends:
        - name: prices
          type: grpc
          source:
            url: grpc://127.0.0.1:PORT
            method: shop.Prices/BatchGet
            descriptor_set: prices.pb
            key: "{sku}:{locale}"
            request: '{"skus": ["{sku...}"], "locale": "{locale}"}'
            items: prices
            key_field: sku
            format: json
            headers: {Authorization: "Bearer ${file:token}"}
      """;

  @TempDir private Path folder;
  @AutoClose private final PriceServer service = new PriceServer();

  private EmbeddedServer open(String fleet) throws IOException {
    Files.write(folder.resolve("prices.pb"), PriceServer.DESCRIPTOR_SET);
    Files.writeString(folder.resolve("token"), "t1\n");
    Path file =
        Files.writeString(folder.resolve("fleet.yaml"), fleet.replace("PORT", "" + service.port()));
    return EmbeddedServer.builder(file, "a").open();
  }

  @Test
  void aFleetFileAloneServesAMethod() throws IOException {
    service.replyWith(PriceServer.message("Page", "{'prices': [{'sku': 'a'}]}"));
    try (EmbeddedServer server = open(FLEET)) {
      BackendCache<String> prices = server.cache().existingBackend("prices", Codec.utf8());

      eventually()
          .ignoreExceptions()
          .until(() -> prices.get("a:de"), Optional.of("{\"sku\":\"a\"}")::equals);
    }
    assertThat(service.requests).containsOnly("{'skus':['a'],'locale':'de'}");
    assertThat(service.headers.get(GrpcChannel.headerNamed("authorization")))
        .isEqualTo("Bearer t1");
  }

  @ParameterizedTest
  @CsvSource({
    "grpc://, http://, write the URL as grpc://",
    "prices.pb, gone.pb, cannot read",
    "prices.pb, fleet.yaml, --descriptor_set_out",
    "key_field: sku, key_field: code, shop.Price has no field code"
  })
  void aMistakeIsNamedWhenTheFileIsRead(String right, String wrong, String words) {
    assertThatThrownBy(() -> open(FLEET.replace(right, wrong)))
        .hasMessageContaining("fleet.yaml:")
        .hasMessageContaining(words);
  }
}
