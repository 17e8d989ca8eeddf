package io.tailblame.server.status;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import io.micrometer.core.instrument.MeterRegistry;

/** A process at one instant. Its JSON starts with a {@code format}: its kind and version. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "format")
@JsonSubTypes({
  @JsonSubTypes.Type(value = ServerStatus.class, name = "server/1"),
  @JsonSubTypes.Type(value = FleetStatus.class, name = "controller/1"),
  @JsonSubTypes.Type(value = RelayStatus.class, name = "relay/1")
})
public interface Status {
  /** Registers a meter for each figure. */
  void register(MeterRegistry registry);

  /** Returns it as lines for a person to read. */
  String describe();
}
