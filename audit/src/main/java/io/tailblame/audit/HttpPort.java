package io.tailblame.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A process's status and metrics, as a scraper reads them. Any thread may call it. */
public record HttpPort(int port, Supplier<Access> access) {
  public boolean answers() {
    return !get("/status").isEmpty();
  }

  public boolean leads() {
    return get("/status").contains("\"LEADING\"");
  }

  /** Those above zero. Empty too if it does not answer. */
  public Map<Backend, Double> fetchBudgets() {
    Map<Backend, Double> budgets = meters("tailblame_fleet_fetch_budget");
    budgets.values().removeIf(budget -> budget <= 0);
    return budgets;
  }

  /** Whether a controller has set a budget for a backend, or hears that servers have a price. */
  public boolean holdsBack(Backend backend) {
    String priced =
        "tailblame_fleet_condition_servers\\{cache=\"%s\",condition=\"overloaded\"} [1-9]"
            .formatted(backend.label);
    return fetchBudgets().containsKey(backend)
        || Pattern.compile(priced).matcher(get("/metrics")).find();
  }

  public double meter(String name, Backend backend) {
    return Objects.requireNonNull(meters(name).get(backend), name);
  }

  private Map<Backend, Double> meters(String name) {
    Map<Backend, Double> meters = new EnumMap<>(Backend.class);
    Pattern meter = Pattern.compile(name + "\\{cache=\"(\\w+)\"} (\\S+)");
    for (Matcher line = meter.matcher(get("/metrics")); line.find(); ) {
      meters.put(
          Backend.valueOf(line.group(1).toUpperCase(Locale.ROOT)),
          Double.valueOf(line.group(2).replace("Inf", "Infinity")));
    }
    return meters;
  }

  /** Empty if it does not answer, or refuses. */
  public String get(String path) {
    Access now = access.get();
    try {
      var url = URI.create((now.tls() ? "https" : "http") + "://127.0.0.1:" + port + path).toURL();
      var request = (HttpURLConnection) url.openConnection();
      request.setRequestProperty("Authorization", "Bearer " + now.secret());
      request.setReadTimeout(5000);
      try (var body = request.getInputStream()) {
        return new String(body.readAllBytes(), UTF_8);
      }
    } catch (IOException e) {
      return "";
    }
  }
}
