package io.tailblame.internal.stats;

import java.util.Locale;

/**
 * The events that are counted for each backend. Their order is part of the report format.
 *
 * <p>To add one, put it last, and count it with {@link BackendRecorder#count}. It is then in the
 * metrics, in {@code status} and on the dashboard, under its {@link #label}.
 */
public enum Counter {
  /** Lookups by this server's own pages. */
  LOOKUPS,

  /** Lookups answered from this server's memory. */
  HITS,

  /** Lookups of a key whose home is another server. */
  COPY_LOOKUPS,

  /** Lookups that peers sent to this server, as home. */
  HOME_LOOKUPS,

  /** Those of {@link #HOME_LOOKUPS} that were answered from memory. */
  HOME_HITS,

  /** Keys asked of the backend, in the background too. */
  FETCHES,

  /** Fetches that were answered or failed. */
  FETCHES_ENDED,

  FETCH_FAILURES,

  /** The time taken by fetches that did not fail. */
  FETCH_MICROS,

  /** Bytes of values that arrived, from the backend or a peer. */
  FILLED_BYTES,

  /** Misses that waited for a peer alone. */
  HOPS,

  /** The time taken by {@link #HOPS}. */
  HOP_MICROS,

  /** Fetches that began with no lookup waiting. */
  REFRESHES,

  /** Lookups that found an entry past its lease. */
  EXPIRED,

  /** Keys that this server asked their home for. */
  PEER_ASKS,

  /** Those of {@link #PEER_ASKS} that the home answered from memory. */
  PEER_HITS,

  /** Misses that went past a home, because it was silent, declined, failed or was overdue. */
  PEER_BYPASSES,

  FAILED_LOOKUPS,

  /** Times that a gap in the feed discarded every entry. */
  FEED_RESETS,

  /** Those of {@link #REFRESHES} that no hit prompted either. */
  REFETCHES,

  /** Fetches made to see whether the feed omits changes. They count as {@link #REFETCHES} too. */
  SPOT_CHECKS,

  /** Changes that spot checks found and the feed never named. */
  OMITTED_CHANGES,

  /** Values that took the place of an entry lost in a feed's reset. */
  REFILLS,

  /** Entries that came from this server's last process, through shared memory. */
  REATTACHED,

  /** Entries taken from a peer with no lookup waiting: spares, and keys that have moved here. */
  TAKEN_FROM_PEERS,

  /** Entries offered to a new home, because servers changed or a backend gained spares. */
  HANDED_OVER,
  /** Those of {@link #FETCH_FAILURES} that say nothing about the backend's load. */
  FETCH_ERRORS,
  /** Those of {@link #FAILED_LOOKUPS} that say nothing about the backend's load. */
  LOOKUP_ERRORS,
  /** Entries that took the value that their change carried, and so needed no fetch. */
  CARRIED_VALUES,
  // Fetches by their FetchCause, which with REFRESHES add up to FETCHES.
  FIRST_SIGHTING_FETCHES,
  EVICTION_FETCHES,
  CHANGE_FETCHES,
  EXPIRY_FETCHES,
  RETRY_FETCHES,
  FRESH_READ_FETCHES,

  /** An estimate, from a sample of keys, of the misses at home if all backends shared one cache. */
  SHADOW_MISSES,

  /** The same estimate, from the same keys, of the real misses at home. */
  SAMPLED_MISSES,

  /** Those of {@link #HOME_LOOKUPS} that came from another cell. */
  FLEET_HOME_LOOKUPS,

  /** Those of {@link #FLEET_HOME_LOOKUPS} that hit, or joined a fetch in flight. */
  SAVED_BY_FLEET,

  /** The other {@link #HOME_LOOKUPS} that did. */
  SAVED_BY_CELL,

  /** What the values that were packed here took before, and after. */
  BYTES_BEFORE_PACKING,
  BYTES_AFTER_PACKING,

  /** Packed values that could not be unpacked, and so were misses. */
  UNREADABLE_VALUES,

  /** Optional lookups that their pages went without. */
  LEFT_OUT,

  /** Lookups that were refused, so that the backend could serve pages of a higher priority. */
  GAVE_WAY,

  /** The {@link #LOOKUPS} of the minor pages that the store and the miss curves are not told of. */
  OVERLOOKED_LOOKUPS,

  /** The {@link #HOME_LOOKUPS} of those pages. */
  OVERLOOKED_HOME_LOOKUPS,

  /** The {@link #FETCHES} that were made for those pages. */
  OVERLOOKED_FETCHES,

  /**
   * Pages that missed their goal only because they were behind a page that waited for this backend,
   * on a connection that answers in order.
   */
  SLOW_PAGES_ON_SHARED_CONNECTIONS,

  /** Misses, this server's or its peers', that its disk answered. */
  DISK_HITS,

  /** Values that were written to its disk. */
  DISK_WRITES,

  /** The {@link #LOOKUPS} that were fresh reads, less those that are overlooked. */
  FRESH_LOOKUPS,

  /** Those of {@link #LEFT_OUT} for which the backend had no time or room, even by the deadline. */
  UNMET_PARTS;

  private final String label = name().toLowerCase(Locale.ROOT);

  /** Returns its place in a report. */
  @SuppressWarnings("EnumOrdinal") // A change of order is a new report format.
  public int index() {
    return ordinal();
  }

  /** Returns its name for an operator, such as {@code peer_asks}. */
  public String label() {
    return label;
  }

  /** Returns whether it rises in a calm fleet. The others are marked in the fleet's timeline. */
  public boolean isRoutine() {
    return switch (this) {
      case HOME_LOOKUPS,
          HOME_HITS,
          CARRIED_VALUES,
          BYTES_BEFORE_PACKING,
          BYTES_AFTER_PACKING,
          FETCHES,
          FETCH_FAILURES,
          FILLED_BYTES,
          REFRESHES,
          EXPIRED,
          PEER_ASKS,
          PEER_HITS,
          PEER_BYPASSES,
          FAILED_LOOKUPS,
          REFETCHES,
          SPOT_CHECKS,
          TAKEN_FROM_PEERS,
          FIRST_SIGHTING_FETCHES,
          EVICTION_FETCHES,
          CHANGE_FETCHES,
          EXPIRY_FETCHES,
          RETRY_FETCHES,
          FRESH_READ_FETCHES,
          LEFT_OUT,
          SLOW_PAGES_ON_SHARED_CONNECTIONS,
          DISK_HITS,
          DISK_WRITES,
          GAVE_WAY ->
          true;
      default -> !isShown();
    };
  }

  /** Returns false for one that is shown only as part of another figure, such as a hit ratio. */
  public boolean isShown() {
    return switch (this) {
      case LOOKUPS,
          HITS,
          COPY_LOOKUPS,
          FETCHES_ENDED,
          FETCH_MICROS,
          HOPS,
          HOP_MICROS,
          FETCH_ERRORS,
          LOOKUP_ERRORS,
          SHADOW_MISSES,
          SAMPLED_MISSES,
          FLEET_HOME_LOOKUPS,
          SAVED_BY_FLEET,
          SAVED_BY_CELL,
          OVERLOOKED_LOOKUPS,
          OVERLOOKED_HOME_LOOKUPS,
          OVERLOOKED_FETCHES,
          FRESH_LOOKUPS,
          UNMET_PARTS ->
          false;
      default -> true;
    };
  }
}
