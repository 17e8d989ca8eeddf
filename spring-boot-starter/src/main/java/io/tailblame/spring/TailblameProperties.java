package io.tailblame.spring;

import io.tailblame.PageKind;
import io.tailblame.spring.cache.CacheableProperties;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.springframework.boot.context.properties.ConfigurationProperties;
import org.springframework.boot.context.properties.bind.DefaultValue;
import org.springframework.boot.convert.DurationStyle;
import org.springframework.util.unit.DataSize;

/**
 * The properties under {@code tailblame}. A misspelt one stops the app from starting.
 *
 * @param capacity the cache's memory, which is outside the heap: by default the fleet file's, or
 *     64MB
 * @param fleetFile the file that the fleet's relays and controllers read. It gives the backends,
 *     addresses and secrets, and needs tailblame-server.
 * @param fleetName the fleet's name, as the {@code fleet} field of its file gives it
 * @param name this server's name, unique in the fleet and the same after a restart. Setting it
 *     joins the fleet.
 * @param controllers the addresses of the fleet's controllers
 * @param relays the addresses of the fleet's relays
 * @param stateDirectory where to keep the last policy
 * @param sharedMemory the tmpfs in which a named server's cache outlives a clean stop, or off
 * @param secret the fleet's shared secret, which any address off loopback needs
 * @param secondSecret one more that is accepted, while the fleet changes its secret
 * @param tls turns on TLS for every link
 * @param cell turns on pooling
 * @param zone this server's zone, which its cell stays within
 * @param trace whether pages and fetches have spans in OpenTelemetry
 * @param pages the kinds of page, after any in the fleet file. The first is that of a request with
 *     no route.
 * @param routes the path patterns of each kind of page, by its name
 * @param cacheable how Spring's cache annotations are served
 */
@ConfigurationProperties(prefix = "tailblame", ignoreUnknownFields = false)
public record TailblameProperties(
    @Nullable DataSize capacity,
    @Nullable Path fleetFile,
    @Nullable String fleetName,
    @Nullable String name,
    @DefaultValue List<String> controllers,
    @DefaultValue List<String> relays,
    @Nullable Path stateDirectory,
    @Nullable String sharedMemory,
    @Nullable String secret,
    @Nullable String secondSecret,
    @Nullable TlsFiles tls,
    @Nullable Cell cell,
    @Nullable String zone,
    boolean trace,
    @DefaultValue List<Kind> pages,
    @DefaultValue Map<String, List<String>> routes,
    @DefaultValue CacheableProperties cacheable) {

  public TailblameProperties {
    if (name == null
        && (fleetFile != null || !controllers.isEmpty() || !relays.isEmpty() || cell != null)) {
      throw new IllegalArgumentException(
          "set tailblame.name, which a server needs to join a fleet");
    }
    boolean hasAddresses =
        !controllers.isEmpty() || !relays.isEmpty() || (cell != null && !cell.seeds().isEmpty());
    // A secret may be here by chance: Spring binds TAILBLAME_SECRET, which the file often names.
    if (fleetFile != null && (hasAddresses || fleetName != null || tls != null)) {
      throw new IllegalArgumentException(
          "with tailblame.fleet-file, set the fleet's name, controllers, relays, cell seeds and"
              + " TLS in that file alone");
    }
    Set<String> kinds = new HashSet<>();
    for (Kind kind : pages) {
      if (!kinds.add(kind.name())) {
        throw new IllegalArgumentException(
            "tailblame.pages has two kinds with the same name, " + kind.name());
      }
    }
  }

  /**
   * One {@link PageKind}, with the fields that it has in a fleet file.
   *
   * @param name what {@code tailblame.routes} calls it
   * @param goal the target for the p99 of its latency
   * @param deadline replaces the deadline of each backend that it looks up
   * @param priority higher for a kind that matters more
   * @param optional the backends that it can do without, and how long it waits for each
   */
  public record Kind(
      @DefaultValue("") String name,
      @DefaultValue("150ms") String goal,
      @Nullable String deadline,
      int priority,
      @DefaultValue Map<String, String> optional) {
    /** Spring's own durations have no fractions, take 1 for 1 ms, and cut a map's key at a dot. */
    private static final Pattern DURATION = Pattern.compile("(\\d{1,6}(?:\\.\\d{1,6})?) ?(ms|s|m)");

    PageKind toKind() {
      PageKind kind = PageKind.of(name, duration("goal", goal)).priority(priority);
      for (Map.Entry<String, String> part : optional.entrySet()) {
        kind = kind.optional(part.getKey(), duration("optional." + part.getKey(), part.getValue()));
      }
      return deadline == null ? kind : kind.deadline(duration("deadline", deadline));
    }

    private Duration duration(String field, String text) {
      Matcher parts = DURATION.matcher(text.strip());
      if (!parts.matches()) {
        throw new IllegalArgumentException(
            "page %s: write its %s with a unit, as in 80ms or 1.5s".formatted(name, field));
      }
      long unitNanos = DurationStyle.SIMPLE.parse("1" + parts.group(2)).toNanos();
      return Duration.ofNanos(Math.round(Double.parseDouble(parts.group(1)) * unitNanos));
    }
  }

  /** PEM files: this server's certificate and key, and the certificates that it trusts. */
  public record TlsFiles(Path certificate, Path key, Path trust) {}

  /**
   * This server's place in a pool.
   *
   * @param name only servers that give the same one read from each other
   * @param listen where to take their requests
   * @param advertise where they should dial, if that differs
   * @param seeds some of their addresses; controllers supply the rest
   */
  public record Cell(
      @Nullable String name,
      @Nullable String listen,
      @Nullable String advertise,
      @DefaultValue List<String> seeds) {}

  /** Leaves out the secrets. */
  @Override
  public String toString() {
    return "TailblameProperties[name=" + name + ", capacity=" + capacity + "]";
  }
}
