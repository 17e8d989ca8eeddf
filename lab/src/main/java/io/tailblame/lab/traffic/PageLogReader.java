package io.tailblame.lab.traffic;

import com.fasterxml.jackson.databind.JsonNode;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.server.config.ConfigException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Reads one page log, once. Lines may be out of order, since logs are usually written as pages end,
 * and may have further fields, which are ignored.
 */
final class PageLogReader {
  private static final long MAX_LOOKUPS = 200_000_000;
  private static final long MAX_KEYS = 50_000_000;

  /** The year 2223. Milliseconds since 1970 are far beyond it, and so cannot pass for seconds. */
  private static final BigDecimal MAX_SECONDS = BigDecimal.valueOf(8_000_000_000L);

  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder()
          .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
          .parseLenient()
          .appendOffset("+HH", "Z")
          .toFormatter(Locale.ROOT);

  private final Path file;
  private final Scenario scenario;
  private final JsonLines lines;
  private final List<String> backends;
  private final List<Map<String, Integer>> ids = new ArrayList<>();
  private final List<List<Integer>> sizes = new ArrayList<>();
  private long lookups;
  private long keys;

  PageLogReader(Path file, Scenario scenario) {
    this.file = file;
    this.scenario = scenario;
    lines = new JsonLines(file);
    backends = scenario.backends().stream().map(spec -> fold(spec.name())).toList();
    for (int backend = 0; backend < backends.size(); backend++) {
      ids.add(new HashMap<>());
      sizes.add(new ArrayList<>());
    }
  }

  PageLog read() {
    List<PageRequest> pages = new ArrayList<>();
    lines.readWhile(page -> pages.add(page(page)));
    if (pages.isEmpty()) {
      throw new ConfigException(file + ": the log has no pages");
    }
    pages.sort(Comparator.comparingLong(PageRequest::arrivalNanos));
    return new PageLog(file, pages, sizes);
  }

  private PageRequest page(JsonNode page) {
    JsonNode list = field(page, "lookups");
    if (!list.isArray()) {
      throw error("lookups: write a list of objects, each with a backend, a key and a size");
    }
    lookups += Math.max(1, list.size());
    if (lookups > MAX_LOOKUPS) {
      throw error("the log is over the limit of " + MAX_LOOKUPS + " lookups; cut it here");
    }
    int[] backendOf = new int[list.size()];
    long[] idOf = new long[list.size()];
    for (int i = 0; i < list.size(); i++) {
      String backend = field(list.get(i), "backend").asText();
      backendOf[i] = backends.indexOf(fold(backend));
      if (backendOf[i] < 0) {
        throw error("backend: the scenario has no '" + backend + "'; it has " + backends);
      }
      idOf[i] = id(backendOf[i], list.get(i));
    }
    return new PageRequest(nanos(field(page, "time")), -1, kind(page), 0, backendOf, idOf);
  }

  private int kind(JsonNode page) {
    try {
      return scenario.kindIndex(page.path("kind").asText(""));
    } catch (IllegalArgumentException e) {
      throw error("kind: " + e.getMessage());
    }
  }

  /** A key keeps the size that it first had. */
  private int id(int backend, JsonNode lookup) {
    JsonNode key = field(lookup, "key");
    if (key.isContainerNode() || key.asText().length() > Key.MAX_BYTES) {
      throw error("key: write a string or a number, of up to " + Key.MAX_BYTES + " characters");
    }
    JsonNode size = field(lookup, "size");
    if (!size.canConvertToExactIntegral()
        || size.doubleValue() < 0
        || size.doubleValue() > Value.MAX_BYTES) {
      throw error(
          "size: cannot use "
              + size
              + "; write a number, with no quotes, from 0 to "
              + Value.MAX_BYTES);
    }
    Integer known = ids.get(backend).putIfAbsent(key.asText(), sizes.get(backend).size() + 1);
    if (known != null) {
      return known;
    }
    if (++keys > MAX_KEYS) {
      throw error("the log is over the limit of " + MAX_KEYS + " distinct keys; cut it here");
    }
    sizes.get(backend).add(Math.max(1, size.intValue()));
    return sizes.get(backend).size();
  }

  private long nanos(JsonNode time) {
    String fix = "; write seconds as a number, or a time such as \"2025-11-28T09:30:00.125Z\"";
    try {
      BigDecimal seconds = time.isNumber() ? time.decimalValue() : seconds(time.asText());
      if (seconds.signum() < 0 || seconds.compareTo(MAX_SECONDS) > 0 || seconds.scale() > 30) {
        throw error("time: " + time + " is out of range" + fix);
      }
      return seconds.movePointRight(9).longValue();
    } catch (DateTimeParseException e) {
      throw error("time: cannot use " + time + fix);
    }
  }

  private static BigDecimal seconds(String text) {
    Instant instant = OffsetDateTime.parse(text.strip().replace(' ', 'T'), TIME).toInstant();
    return BigDecimal.valueOf(instant.getEpochSecond())
        .add(BigDecimal.valueOf(instant.getNano(), 9));
  }

  private static String fold(String backend) {
    return backend.strip().toLowerCase(Locale.ROOT);
  }

  private JsonNode field(JsonNode object, String name) {
    if (!object.hasNonNull(name)) {
      throw error(name + ": missing; add it");
    }
    return object.get(name);
  }

  private ConfigException error(String problem) {
    return lines.error(problem);
  }
}
