package io.tailblame.audit;

import java.util.List;
import java.util.Locale;

/** The audited fleet's backends: one for each way of being kept fresh. */
enum Backend {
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
  MEDIA(64, 7_500_000);

  static final List<Backend> ALL = List.of(values());

  /** Those that are read and written throughout. */
  static final List<Backend> STEADY = List.of(CATALOG, ACCOUNTS, RATES, STOCK, PRICES, ORDERS);

  final int keys;
  final int meanBytes;
  final String label = name().toLowerCase(Locale.ROOT);

  Backend(int keys, int meanBytes) {
    this.keys = keys;
    this.meanBytes = meanBytes;
  }

  boolean isRedis() {
    return this == STOCK || this == PRICES;
  }

  boolean isHttp() {
    return !isRedis() && this != ORDERS;
  }

  /** The target of the faults that hit it. */
  String host() {
    return isHttp() ? label : isRedis() ? "redis" : "postgres";
  }
}
