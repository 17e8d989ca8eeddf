package io.tailblame.shop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.tailblame.Tailblame;
import io.tailblame.allocator.plan.AllocatorSettings;
import io.tailblame.cluster.ControllerNode;
import io.tailblame.cluster.control.ControllerSettings;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Security;
import io.tailblame.engine.Engine;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.springframework.boot.SpringApplication;
import org.springframework.context.ConfigurableApplicationContext;

@Timeout(120)
class ShopTest {
  private final HttpClient client = HttpClient.newHttpClient();

  @Test
  void servesEachRequestAsOnePageAndTakesAControllersPolicy() throws Exception {
    var settings =
        new ControllerSettings(
            "tail-blame", AllocatorSettings.of(MILLISECONDS.toNanos(150)), false);
    try (Network network = new Network(Security.NONE, 1);
        ControllerNode controller =
            new ControllerNode(network, Address.loopback(0), "c", settings);
        ConfigurableApplicationContext shop =
            SpringApplication.run(
                Shop.class,
                "--server.port=0",
                "--tailblame.name=shop",
                "--tailblame.controllers=" + controller.address())) {
      Engine engine = shop.getBean(Tailblame.class).engine();

      assertThat(send(shop, "GET", "/products/1").body())
          .isEqualTo("{\"name\":\"Trowel\",\"cents\":\"2400\",\"related\":[\"Twine\",\"Gloves\"]}");
      assertThat(send(shop, "GET", "/products/9").statusCode()).isEqualTo(404);
      send(shop, "PUT", "/products/1/cents/2000");
      assertThat(send(shop, "GET", "/products/1").body()).contains("2000");
      assertThat(send(shop, "GET", "/checkout/1").body()).isEqualTo("2000");

      while (engine.policy().allocation().shares().isEmpty()
          || engine.measure().pages().sum() < 4) {
        Thread.sleep(50);
      }
      assertThat(engine.policy().allocation().shares())
          .containsOnlyKeys("names", "prices", "related");
      assertThat(engine.measure().pages().sum()).as("the write made no lookup").isEqualTo(4);
    }
  }

  private HttpResponse<String> send(ConfigurableApplicationContext shop, String method, String path)
      throws Exception {
    String port = shop.getEnvironment().getProperty("local.server.port");
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .build();
    return client.send(request, HttpResponse.BodyHandlers.ofString());
  }
}
