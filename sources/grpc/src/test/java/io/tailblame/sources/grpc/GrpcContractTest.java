package io.tailblame.sources.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.grpc.Status;
import io.tailblame.source.Source;
import io.tailblame.sources.testkit.Outcomes;
import io.tailblame.sources.testkit.SourceContract;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AutoClose;

/** A single key's reply is kept as its bytes, so here a row's text stands for the message. */
class GrpcContractTest implements SourceContract {
  private final Map<Object, String> rows = new ConcurrentHashMap<>();
  @AutoClose private final PriceServer server = new PriceServer();

  GrpcContractTest() {
    server.handler =
        (ask, replies) -> {
          String row = rows.get(PriceServer.field(ask, "sku"));
          if (row == null) {
            replies.onError(Status.NOT_FOUND.asException());
          } else {
            PriceServer.send(replies, row.getBytes(UTF_8));
          }
        };
  }

  private GrpcBackend backend() {
    return GrpcBackend.at("grpc://127.0.0.1:" + server.port())
        .method("shop.Prices/Get")
        .request("{\"sku\": \"{key}\"}");
  }

  @Override
  public String absence() {
    return Outcomes.DOUBTED_ABSENCE;
  }

  @Override
  public Source openSource() {
    return backend().openSource();
  }

  @Override
  public Source openOtherSource() {
    return backend().header("tenant", "other").openSource();
  }

  @Override
  public void write(String key, String value) {
    rows.put(key, value);
  }

  @Override
  public void delete(String key) {
    rows.remove(key);
  }

  @Override
  public void stop() {
    server.close();
  }
}
