package io.tailblame.audit;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The mixed fleet's kinds of page, in the order of its fleet file. */
public enum Kind {
  /** The command names no kind, so it is of the first kind, but leaves nothing out. */
  UNNAMED(1, PageJudge.DEADLINE_MS, Map.of()),
  /** The first kind, which has the fleet's goal and deadline. */
  PRODUCT(1, PageJudge.DEADLINE_MS, Map.of(Backend.RATES, 80, Backend.PRICES, 150)),
  SEARCH(1, 250, Map.of(Backend.CATALOG, 60, Backend.ORDERS, 120)),
  CHECKOUT(2, 1000, Map.of()),
  CRAWLER(0, PageJudge.DEADLINE_MS, Map.of()),
  /** A request over HTTP that names no kind, and gives a deadline of its own. */
  HURRIED(1, 400, PRODUCT.waitsMs);

  /** What any client can ask for. */
  public static final List<Kind> ASKED = List.of(UNNAMED, PRODUCT, SEARCH, CHECKOUT, CRAWLER);

  private static final List<Kind> NAMED = List.of(PRODUCT, SEARCH, CHECKOUT, CRAWLER);

  /** One of each priority, the least important first. */
  public static final List<Kind> RANKED = List.of(CRAWLER, PRODUCT, CHECKOUT);

  final String label = name().toLowerCase(Locale.ROOT);
  final double deadlineMs;
  private final int priority;

  @SuppressWarnings("ImmutableEnumChecker") // It comes from Map.of.
  private final Map<Backend, Integer> waitsMs;

  Kind(int priority, double deadlineMs, Map<Backend, Integer> waitsMs) {
    this.priority = priority;
    this.deadlineMs = deadlineMs;
    this.waitsMs = waitsMs;
  }

  /** The fleet file's field {@code pages}. */
  public static String setting() {
    return NAMED.stream().map(Kind::entry).collect(joining("", "pages:\n", ""));
  }

  boolean canDoWithout(Backend backend) {
    return waitsMs.containsKey(backend);
  }

  /** The longest that its pages wait for that backend. */
  double waitMs(Backend backend) {
    return canDoWithout(backend) ? waitsMs.getOrDefault(backend, 0) : deadlineMs;
  }

  private String entry() {
    String optional =
        Backend.ALL.stream()
            .filter(this::canDoWithout)
            .map(backend -> "%s: %.0fms".formatted(backend.label, waitMs(backend)))
            .collect(joining(", "));
    String deadline =
        deadlineMs == PageJudge.DEADLINE_MS ? "" : "deadline: %.0fms, ".formatted(deadlineMs);
    return "  - {name: %s, %spriority: %d, optional: {%s}}\n"
        .formatted(label, deadline, priority, optional);
  }
}
