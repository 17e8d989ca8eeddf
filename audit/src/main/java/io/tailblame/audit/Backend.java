package io.tailblame.audit;

import java.util.List;
import java.util.Locale;

/** The mixed fleet's backends, one for each way of being kept fresh, and then the trials'. */
public enum Backend {
  /** HTTP with a batch endpoint, and a feed through the relays. */
  CATALOG(20_000, 4096),
  /** HTTP with a direct feed, and {@code pool: false}. */
  ACCOUNTS(5_000, 1024),
  /** HTTP with no feed and no batches. */
  RATES(200, 64),
  /** Redis, with a feed through the relays. */
  STOCK(10_000, 2048),
  /** The same Redis under another prefix, with a direct feed. */
  PRICES(10_000, 256),
  /** PostgreSQL, with a feed through the relays. */
  ORDERS(10_000, 256),
  /** HTTP with no feed, and values of up to 15 MB that are never written. */
  MEDIA(64, 7_500_000),
  /** The one backend of most trials. From here on, values are JSON. */
  ITEMS(120_000, 40),
  /** Its keys are in groups of four, which are written together. */
  GROUPED(120_000, 40),
  /** It has a longer {@code max_staleness}. */
  LAX(120_000, 40),
  /** No value changes. The keys past the warm ones are written once. */
  IMMUTABLE(120_000, 40);

  /** A trial caches this many keys at its start. The rest are spare. */
  public static final int WARM_KEYS = 100_000;

  public static final List<Backend> ALL = List.of(values());

  /** Those that are read and written throughout. */
  public static final List<Backend> STEADY =
      List.of(CATALOG, ACCOUNTS, RATES, STOCK, PRICES, ORDERS);

  public final int keys;
  final int meanBytes;
  public final String label = name().toLowerCase(Locale.ROOT);

  Backend(int keys, int meanBytes) {
    this.keys = keys;
    this.meanBytes = meanBytes;
  }

  public boolean isRedis() {
    return this == STOCK || this == PRICES;
  }

  public boolean isHttp() {
    return !isRedis() && this != ORDERS && !isOnTrial();
  }

  boolean isOnTrial() {
    return compareTo(ITEMS) >= 0;
  }

  /** How long a replaced value may be served. */
  public double boundMs() {
    return this == LAX ? 5000 : PageJudge.STALE_MS;
  }

  /** The target of the faults that hit it. */
  public String host() {
    return isRedis() ? "redis" : this == ORDERS ? "postgres" : label;
  }
}
