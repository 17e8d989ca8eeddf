package io.tailblame.internal.stats;

/** The histograms that are kept for each backend. Their order is part of the report format. */
public enum Series {
  /** Pages that this backend held up the longest, by the page's latency. */
  BLOCKED(LatencyScale.BUCKETS),

  /** Pages that something else held up longer, by how long this backend would have anyway. */
  ALSO_BLOCKED(LatencyScale.BUCKETS),

  /** Fetches that did not fail, by latency. */
  FETCH_LATENCY(LatencyScale.BUCKETS),

  /** Estimated lookups of keys at home here, by the key's {@link HeatScale heat} just before. */
  HOME_USES(HeatScale.CLASSES),

  /** The same for keys whose home is elsewhere. */
  COPY_USES(HeatScale.CLASSES),

  /** Not cumulative: the estimated bytes of all remembered home keys, cached or not, by heat. */
  HOME_BYTES(HeatScale.CLASSES),

  /** Not cumulative: the same for keys whose home is elsewhere. */
  COPY_BYTES(HeatScale.CLASSES);

  private final int length;

  Series(int length) {
    this.length = length;
  }

  public int length() {
    return length;
  }

  /** Returns whether this counts events, and not how things stand. */
  public boolean isCumulative() {
    return this != HOME_BYTES && this != COPY_BYTES;
  }

  /** Returns its place in a report. */
  @SuppressWarnings("EnumOrdinal") // A change of order is a new report format.
  public int index() {
    return ordinal();
  }
}
