package io.tailblame.lab.fleet;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;

/**
 * What an app is told. A cache may use the layout's sizes and addresses, and this server's {@link
 * Layout#link} and {@link Layout#admin} ports, but must not look at the scenario's events or keys.
 *
 * @param cache which cache it embeds
 * @param threads its part of the processors
 * @param folder holds its {@code fleet.yaml} and its {@code data} directory
 */
public record AppPlan(
    String cache, Layout layout, int server, boolean pooled, int threads, String folder) {
  /** Stands for the digest of a load plan: apps get theirs from the driver, so it cannot differ. */
  public static final long DIGEST = 0;

  public static AppPlan read(Path file) throws IOException {
    return new ObjectMapper().readValue(file.toFile(), AppPlan.class);
  }

  void write(Path file) throws IOException {
    new ObjectMapper().writeValue(file.toFile(), this);
  }

  public Node node() {
    return Node.server(server);
  }

  public Path fleetFile() {
    return Path.of(folder, ProcessFleet.FLEET_FILE);
  }

  public Path dataDirectory() {
    return Path.of(folder, ProcessFleet.DATA);
  }
}
