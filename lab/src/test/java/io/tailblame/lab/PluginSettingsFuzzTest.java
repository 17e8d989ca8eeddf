package io.tailblame.lab;

import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.fuzz.Fuzzer;
import io.tailblame.server.config.ConfigException;
import io.tailblame.server.config.Fleet;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Damages the settings of the plugged-in types. Only this module has them all. */
class PluginSettingsFuzzTest {
  private static final String SECRET = "a-secret-that-no-message-shows";
  private static final String FLEET =
      """
      cache: 1GB
      goal: 150ms
      backends:
        - name: prices
          type: http
          max_staleness: 5s
          source:
            url: http://127.0.0.1/prices?skus={sku...}&locale={locale}
            key: "{sku}:{locale}"
            items: data.prices
            key_field: sku
            oauth: {token_url: "https://127.0.0.1/token", client_id: shop, client_secret: "${file:secret}"}
          feed: {type: kafka, brokers: "127.0.0.1:9092", proof: service, topics: {prices: $value.sku}}
        - name: stock
          type: grpc
          feed: immutable
          source: {url: "grpc://127.0.0.1:50051", method: shop.Stock/Get, request: '{"sku": "{key}"}'}
        - name: catalog
          type: mysql
          source:
            url: jdbc:mysql://127.0.0.1/shop?sslMode=verify-full
            user: cache
            password: ${file:secret}
            table: products
            key: id
            columns: [name, cents]
            change_table: catalog_changes
            replicas: ["jdbc:mysql://127.0.0.2:3307/shop"]
      """;

  @Test
  void aDamagedFleetFileIsReadOrRefusedByNameAndShowsNoSecret(@TempDir Path folder)
      throws Exception {
    Files.writeString(folder.resolve("secret"), SECRET);
    Path file = folder.resolve("fleet.yaml");
    Fuzzer.ofText(FLEET)
        .splicing(
            "-",
            "0",
            "99999999999",
            ":",
            ",",
            ".",
            "/",
            "?",
            "&",
            "=",
            "%",
            "@",
            "[",
            "{",
            "}",
            "$",
            "*",
            "~",
            "${file:secret}")
        .refusingWith(ConfigException.class)
        .allowingBytes(4 << 20)
        .thinnedBy(5)
        .run(
            input -> {
              try {
                assertThat(Fleet.read(Files.write(file, input)).backends()).isNotEmpty();
              } catch (ConfigException e) {
                assertThat(e.getMessage()).startsWith(file + ":").doesNotContain(SECRET);
                throw e;
              }
            });
  }
}
