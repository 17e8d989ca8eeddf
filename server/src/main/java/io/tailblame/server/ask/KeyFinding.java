package io.tailblame.server.ask;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import io.tailblame.cluster.ask.Answers;
import io.tailblame.data.Key;
import io.tailblame.internal.watch.FetchLog;
import io.tailblame.internal.watch.KeyState;
import io.tailblame.server.config.Units;
import io.tailblame.server.status.Text;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What the fleet knows of one key.
 *
 * @param lastFetch the latest fetch that any server remembers
 * @param views by server, for those that have the backend
 */
public record KeyFinding(
    String key, Turnout servers, @Nullable LastFetch lastFetch, Map<String, View> views)
    implements Finding {
  private static final int ROWS_SHOWN = 20;

  /** Where a lookup on some server would get its value. */
  public enum Source {
    MEMORY,
    DISK,
    PEER,
    BACKEND,
    /** It would ask a home that did not answer. */
    UNKNOWN
  }

  public record LastFetch(String server, String cause, double secondsAgo) {}

  /**
   * The key on one server.
   *
   * @param memoryBytes what its entry takes, or null if memory has none
   * @param notFound whether that entry says that the backend has no such key
   * @param evidenceAgeSeconds how long ago that entry was last known to be current, if it ever was
   * @param missCause why a lookup would miss in memory, or null if it would hit
   */
  public record View(
      KeyState.Place place,
      @Nullable Integer memoryBytes,
      boolean notFound,
      @Nullable Double evidenceAgeSeconds,
      boolean renewedByFeed,
      boolean onDisk,
      boolean fetching,
      @Nullable String missCause,
      Source wouldComeFrom) {}

  /** Takes the servers' answers, and each server's cell. */
  static KeyFinding of(
      KeyName key, Answers<Optional<KeyState>> answers, Map<String, String> cells) {
    Map<String, KeyState> states = new TreeMap<>();
    answers.given().forEach((server, state) -> state.ifPresent(it -> states.put(server, it)));
    Map<String, Source> byCell = sourcesByCell(states, cells, answers.missing().isEmpty());
    Source unplaced = answers.missing().isEmpty() ? Source.BACKEND : Source.UNKNOWN;
    Map<String, View> views = new TreeMap<>();
    LastFetch last = null;
    for (var each : states.entrySet()) {
      KeyState state = each.getValue();
      Source beyond = byCell.getOrDefault(cells.getOrDefault(each.getKey(), ""), unplaced);
      views.put(each.getKey(), view(state, beyond));
      FetchLog.Fetch fetch = state.lastFetch();
      if (fetch != null && (last == null || fetch.agoNanos() / 1e9 < last.secondsAgo())) {
        last = new LastFetch(each.getKey(), label(fetch.cause()), fetch.agoNanos() / 1e9);
      }
    }
    Key spelt = states.values().stream().map(KeyState::key).findFirst().orElse(key.key());
    return new KeyFinding(
        new KeyName(key.backend(), spelt).toString(), Turnout.of(answers), last, views);
  }

  /** Follows a miss from each cell that has a home, to that home and on to the fleet's. */
  private static Map<String, Source> sourcesByCell(
      Map<String, KeyState> states, Map<String, String> cells, boolean allAnswered) {
    List<KeyState> homes =
        states.values().stream().filter(it -> it.place() == KeyState.Place.HOME).toList();
    Source ofFleet =
        homes.stream().anyMatch(KeyFinding::canServe)
            ? Source.PEER
            : homes.isEmpty() && !allAnswered ? Source.UNKNOWN : Source.BACKEND;
    Map<String, Source> sources = new HashMap<>();
    states.forEach(
        (server, state) -> {
          boolean last = state.place() == KeyState.Place.HOME;
          if (last || state.place() == KeyState.Place.CELL_HOME) {
            sources.put(
                cells.getOrDefault(server, ""),
                canServe(state) ? Source.PEER : last ? Source.BACKEND : ofFleet);
          }
        });
    return sources;
  }

  private static boolean canServe(KeyState state) {
    return state.wouldHit() || state.onDisk();
  }

  private static View view(KeyState state, Source beyond) {
    KeyState.Entry entry = state.entry();
    boolean asksPeer =
        state.place() == KeyState.Place.AWAY || state.place() == KeyState.Place.CELL_HOME;
    return new View(
        state.place(),
        entry == null ? null : entry.sizeBytes(),
        entry != null && !entry.found(),
        entry == null || entry.evidenceAgeNanos() < 0 ? null : entry.evidenceAgeNanos() / 1e9,
        entry != null && entry.renewed(),
        state.onDisk(),
        state.fetching(),
        state.wouldHit() ? null : label(state.missCause()),
        state.wouldHit()
            ? Source.MEMORY
            : state.skipsCaches()
                ? Source.BACKEND
                : state.onDisk() ? Source.DISK : asksPeer ? beyond : Source.BACKEND);
  }

  private static String label(String constant) {
    return constant.toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  @Override
  public boolean succeeded() {
    return !views.isEmpty();
  }

  @Override
  public String describe() {
    Text text = new Text();
    if (views.isEmpty()) {
      text.line("No server that answered has the backend of " + key + ".");
    } else {
      text.line("A lookup of " + key + " would now " + outlook() + ".");
      text.line(
          lastFetch == null
              ? "No server that answered remembers fetching it."
              : "It was last fetched %s ago by %s. The cause was %s."
                  .formatted(
                      Text.duration(lastFetch.secondsAgo()),
                      lastFetch.server(),
                      explained(lastFetch.cause())));
      if (lastFetch != null && views.values().stream().noneMatch(KeyFinding::holds)) {
        text.line(
            "None holds it: that fetch failed, its value is too large to cache, or it has since been evicted or dropped.");
      }
      addTable(text.line(""));
    }
    return servers.addTo(text, "answered").toString();
  }

  private String outlook() {
    Map<Source, Long> counts = new EnumMap<>(Source.class);
    views.values().forEach(view -> counts.merge(view.wouldComeFrom(), 1L, Long::sum));
    return counts.entrySet().stream()
        .map(
            it ->
                "%s on %d server%s"
                    .formatted(doing(it.getKey()), it.getValue(), it.getValue() == 1 ? "" : "s"))
        .collect(joining(", and "));
  }

  private static String doing(Source source) {
    return switch (source) {
      case MEMORY -> "hit";
      case DISK -> "read the disk";
      case PEER -> "be served by its home";
      case BACKEND -> "need a fetch";
      case UNKNOWN -> "ask a home that did not answer";
    };
  }

  private static String explained(String cause) {
    return cause
        + switch (cause) {
          case "first sighting" -> ": that server had no entry, and remembered none";
          case "eviction" -> ": that server had evicted or dropped it, or had no room for it";
          case "change" -> ": its feed or a drop had named it";
          case "expiry" -> ": no feed had renewed its entry";
          case "refresh" -> ": it was fetched ahead, with no lookup waiting";
          case "retry" -> ": its home, or an earlier fetch, had given no value in time";
          case "fresh read" -> ": a lookup skipped the cache, or followed a drop on that server";
          default -> "";
        };
  }

  /** Lists the homes first, and leaves out the servers that have nothing to do with the key. */
  private void addTable(Text text) {
    List<String> involved =
        views.entrySet().stream()
            .filter(it -> isInvolved(it.getValue()))
            .sorted(comparing((Map.Entry<String, View> it) -> it.getValue().place()).reversed())
            .map(Map.Entry::getKey)
            .toList();
    text.rowEndingIn(
        "a lookup would", "server", "role", "memory", "evidence age", "feed renews", "disk");
    for (String server : involved.subList(0, Math.min(ROWS_SHOWN, involved.size()))) {
      addRow(text, server, requireNonNull(views.get(server)));
    }
    if (involved.size() > ROWS_SHOWN) {
      text.line("and " + (involved.size() - ROWS_SHOWN) + " more, which --json lists");
    }
    text.line("");
  }

  private static boolean holds(View view) {
    return view.memoryBytes() != null || view.onDisk() || view.fetching();
  }

  private static boolean isInvolved(View view) {
    return view.place() != KeyState.Place.AWAY || holds(view);
  }

  private static void addRow(Text text, String server, View view) {
    Integer bytes = view.memoryBytes();
    Double age = view.evidenceAgeSeconds();
    text.rowEndingIn(
        doing(view.wouldComeFrom())
            + (view.missCause() == null
                ? ""
                : " (" + view.missCause().replace("eviction", "eviction or drop") + ")")
            + (view.fetching() ? "; a fetch is under way" : ""),
        server,
        view.place() == KeyState.Place.AWAY ? "copy" : label(view.place().name()),
        bytes == null ? Text.NO_DATA : view.notFound() ? "not found" : Units.formatSize(bytes),
        age == null ? Text.NO_DATA : Text.duration(age),
        bytes == null ? Text.NO_DATA : view.renewedByFeed() ? "yes" : "no",
        view.onDisk() ? "yes" : Text.NO_DATA);
  }
}
