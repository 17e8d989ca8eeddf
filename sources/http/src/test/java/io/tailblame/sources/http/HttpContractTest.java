package io.tailblame.sources.http;

import com.sun.net.httpserver.HttpExchange;
import io.tailblame.source.ChangeFeed;
import io.tailblame.source.Source;
import io.tailblame.sources.support.OpenFeed;
import io.tailblame.sources.testkit.FeedContract;
import io.tailblame.sources.testkit.SourceContract;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AutoClose;

class HttpContractTest implements SourceContract, FeedContract {
  private final Map<String, String> rows = new ConcurrentHashMap<>();
  private final ChangeEndpoint changes = Service.settledLog();
  @AutoClose private final Service service = new Service();
  private final String url = service.on("/rows/", this::serve) + "{key}";
  private final String feedUrl = service.feedOn("/changes", () -> changes);

  @AutoClose private final OpenFeed feed = backend().openFeed();

  private HttpBackend backend() {
    return HttpBackend.at(url).feedUrl(feedUrl).trust404(true);
  }

  private void serve(HttpExchange exchange) throws IOException {
    String key = Service.key(exchange);
    changes.headersFor(key).forEach(exchange.getResponseHeaders()::set);
    String row = rows.get(key);
    Service.reply(exchange, row == null ? 404 : 200, row == null ? "" : row);
  }

  @Override
  public Source openSource() {
    return backend().openSource();
  }

  @Override
  public Source openOtherSource() {
    return backend().header("Tenant", "other").openSource();
  }

  @Override
  public ChangeFeed feed() {
    return feed;
  }

  @Override
  public void write(String key, String value) {
    rows.put(key, value);
    changes.committed(key);
  }

  @Override
  public void delete(String key) {
    rows.remove(key);
    changes.committed(key);
  }

  @Override
  public void stop() {
    service.close();
  }
}
