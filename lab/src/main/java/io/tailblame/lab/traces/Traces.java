package io.tailblame.lab.traces;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.tailblame.lab.scenario.BackendSpec;
import io.tailblame.lab.scenario.Scenario;
import io.tailblame.lab.traces.SpanReader.TracedSpan;
import io.tailblame.lab.traces.TracedCall.Purpose;
import io.tailblame.lab.traffic.PageLog;
import io.tailblame.lab.traffic.PageRequest;
import io.tailblame.server.config.ConfigException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An app's pages and backends, as its traces show them. A page is a request that no other request
 * in the file caused. Its lookups are the outermost calls that it makes.
 */
public final class Traces {
  /** This part of the traces only fills the caches. */
  private static final double WARM_UP = 0.5;

  /** After this long with no call, the recording is taken to have stopped. */
  private static final long SILENCE_NANOS = MINUTES.toNanos(10);

  private static final String UNNAMED = "page";

  private record TracedLookup(TracedBackend backend, int id) {}

  private record TracedPage(long startNanos, String kind, List<TracedLookup> lookups) {}

  private final Path file;
  private final Map<String, TracedBackend> backends = new TreeMap<>();
  private final List<TracedPage> pages = new ArrayList<>();
  private final Set<String> instances = new HashSet<>();
  private final int strays;

  /** Reads a file, or returns null if it holds no traces. */
  public static @Nullable Traces read(Path file) {
    Map<String, TracedSpan> spans = new SpanReader(file).read();
    return spans == null ? null : new Traces(file, spans);
  }

  private Traces(Path file, Map<String, TracedSpan> spans) {
    this.file = file;
    IdentityHashMap<TracedSpan, TracedPage> pageOf = new IdentityHashMap<>();
    List<TracedSpan> calls =
        spans.values().stream()
            .filter(span -> span.call() != null)
            .sorted(Comparator.comparingLong(TracedSpan::startNanos))
            .toList();
    List<TracedSpan> kept = withoutStrays(calls);
    strays = calls.size() - kept.size();
    for (TracedSpan span : kept) {
      TracedCall call = requireNonNull(span.call());
      TracedBackend backend = backends.computeIfAbsent(call.backend(), TracedBackend::new);
      TracedSpan request = requestThatMade(span, spans);
      if (call.purpose() == Purpose.WRITE) {
        backend.noteWrite();
      } else if (request != null && call.purpose() == Purpose.NO_KEY) {
        backend.noteKeyless();
      } else if (request != null) {
        TracedPage page = pageOf.computeIfAbsent(request, this::addPage);
        page.lookups().add(new TracedLookup(backend, backend.lookUp(span, call)));
      }
    }
    pages.sort(Comparator.comparingLong(TracedPage::startNanos));
    if (backends.values().stream().noneMatch(TracedBackend::canBeReplayed)) {
      throw new ConfigException(
          "%s: no server span has a read with a key beneath it. See docs/simulate.md. %s"
              .formatted(file, String.join(". ", caveats())));
    }
  }

  /** Keeps the stretch between long silences that has most of the calls, if there is one. */
  private static List<TracedSpan> withoutStrays(List<TracedSpan> calls) {
    for (int first = 0, next = 1; next <= calls.size(); next++) {
      if (next == calls.size()
          || calls.get(next).startNanos() - calls.get(next - 1).startNanos() > SILENCE_NANOS) {
        if (next - first > calls.size() / 2) {
          return calls.subList(first, next);
        }
        first = next;
      }
    }
    return calls;
  }

  private TracedPage addPage(TracedSpan request) {
    TracedPage page = new TracedPage(request.startNanos(), request.pageKind(), new ArrayList<>());
    pages.add(page);
    instances.add(request.instance());
    return page;
  }

  /** Returns null for a call that is part of another call, or of no request. */
  private static @Nullable TracedSpan requestThatMade(
      TracedSpan call, Map<String, TracedSpan> spans) {
    TracedSpan request = null;
    Set<String> passed = new HashSet<>();
    TracedSpan above = spans.get(call.parentId());
    for (; above != null && passed.add(above.parentId()); above = spans.get(above.parentId())) {
      if (above.call() != null) {
        return null;
      }
      request = above.isRequest() ? above : request;
    }
    return request;
  }

  /** Returns what was left out or guessed, a line for each. */
  public List<String> caveats() {
    List<String> caveats = new ArrayList<>();
    if (strays > 0) {
      caveats.add(strays + " calls are left out, since they are long before or after the rest");
    }
    backends.values().forEach(backend -> caveats.addAll(backend.caveats()));
    return caveats;
  }

  /** Returns the text of a scenario with these backends. */
  public String scenario() {
    long nanos = pages.get(pages.size() - 1).startNanos() - pages.get(0).startNanos();
    double seconds = Math.max(1, nanos / 1e9);
    StringBuilder text =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                """
      # Worked out from traces, which do not show the cache's size, the goal or the feeds.
      # Each backend has %.1f times as many workers as it was seen to use at once.
      name: traces
      servers: %d
      cache: 1GB
      goal: 150ms
      deadline: 1500ms
      warmup: %dms
      duration: 24h
      pages_per_second: [[0s, %d]]
      products: {count: 1, zipf: 0}
      backends:
      """,
                TracedBackend.SPARE_WORKERS,
                instances.size(),
                (long) (WARM_UP * nanos / 1e6),
                (long) Math.ceil(pages.size() / seconds)));
    for (TracedBackend backend : backends.values()) {
      if (backend.canBeReplayed()) {
        text.append("  - ").append(backend.describe(pages.size(), seconds)).append('\n');
      }
    }
    return text.append(kinds()).toString();
  }

  /** Lists the kinds that pages name, commonest first. Pages that name none go before all. */
  private String kinds() {
    Map<String, Integer> counts = new TreeMap<>();
    pages.forEach(
        page -> counts.merge(page.kind().isEmpty() ? UNNAMED : page.kind(), 1, Integer::sum));
    if (counts.keySet().equals(Set.of(UNNAMED))) {
      return "";
    }
    return counts.entrySet().stream()
        .sorted(
            Comparator.comparingInt(
                each -> each.getKey().equals(UNNAMED) ? Integer.MIN_VALUE : -each.getValue()))
        .map(
            each ->
                String.format(
                    Locale.ROOT,
                    "  - {name: \"%s\", share: %.4f}\n",
                    each.getKey(),
                    each.getValue() / (double) pages.size()))
        .collect(
            Collectors.joining(
                "", "# Give each kind its goal, priority and optional parts.\npages:\n", ""));
  }

  /** Returns the pages, with their lookups of this scenario's backends. */
  public PageLog pagesFor(Scenario scenario) {
    List<TracedBackend> wanted = scenario.backends().stream().map(this::backendOf).toList();
    List<PageRequest> requests = new ArrayList<>();
    for (TracedPage page : pages) {
      List<TracedLookup> kept =
          page.lookups().stream().filter(lookup -> wanted.contains(lookup.backend())).toList();
      requests.add(
          new PageRequest(
              page.startNanos(),
              -1,
              kindOf(page, scenario),
              0,
              kept.stream().mapToInt(lookup -> wanted.indexOf(lookup.backend())).toArray(),
              kept.stream().mapToLong(TracedLookup::id).toArray()));
    }
    return new PageLog(file, requests, wanted.stream().map(TracedBackend::sizes).toList());
  }

  private int kindOf(TracedPage page, Scenario scenario) {
    try {
      return scenario.kindIndex(page.kind());
    } catch (IllegalArgumentException e) {
      throw new ConfigException(file + ": page.kind: " + e.getMessage());
    }
  }

  private TracedBackend backendOf(BackendSpec spec) {
    TracedBackend backend = backends.get(spec.name().toLowerCase(Locale.ROOT));
    if (backend == null) {
      throw new ConfigException(
          "%s: the traces have no backend '%s'; they have %s"
              .formatted(file, spec.name(), backends.keySet()));
    }
    return backend;
  }
}
