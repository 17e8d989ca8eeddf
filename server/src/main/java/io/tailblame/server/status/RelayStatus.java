package io.tailblame.server.status;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.Map;

/** A relay, with the age of its evidence for each backend. */
public record RelayStatus(String id, Map<String, Double> feedAgeSeconds) implements Status {
  @Override
  public void register(MeterRegistry registry) {
    feedAgeSeconds.forEach(
        (name, age) -> new Meters(registry).backend(name).gauge("tailblame.feed.age.seconds", age));
  }

  @Override
  public String describe() {
    Text text = new Text().line("relay " + id).line("").row("backend", "feed age");
    feedAgeSeconds.forEach((name, age) -> text.row(name, Text.feed(age)));
    return text.toString();
  }
}
