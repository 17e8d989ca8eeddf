package io.tailblame.sources.templates;

import io.tailblame.sources.templates.KnownKeys.Loan;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys of one request, and what earlier replies have shown of them. Immutable. */
public final class KeyList {
  /** What came in the last reply that had items, but none for these keys. */
  enum Company {
    /** There has been no such reply. */
    NONE,
    /** Items that show nothing, since the service cuts its replies short, or may have this once. */
    CUT_PAGE,
    /** Items, in a reply that may have been full or had an unusual field. */
    DOUBTFUL_PAGE,
    /** Fewer items than the service can send. */
    SHORT_PAGE,
    /** Only a witness's item. */
    WITNESS
  }

  /**
   * What has been seen of keys that have had no item.
   *
   * @param hadRoom whether they were missing from a reply that cannot have been cut short
   * @param witnesses how many witnesses have gone with them
   * @param lookedWell whether their last reply with no value looked like a success
   */
  record Trail(Company company, boolean hadRoom, int witnesses, boolean lookedWell) {
    static final Trail START = new Trail(Company.NONE, false, 0, false);

    boolean showsServiceWorking() {
      return company != Company.NONE && company != Company.CUT_PAGE;
    }
  }

  final Trail trail;
  final Loan loan;

  /** A reply that is judged once the witnesses alone have shown how a success looks. */
  final @Nullable BatchReply unjudged;

  private final List<WantedKey> keys;

  KeyList(List<WantedKey> keys, Trail trail, Loan loan, @Nullable BatchReply unjudged) {
    this.keys = keys;
    this.trail = trail;
    this.loan = loan;
    this.unjudged = unjudged;
  }

  KeyList(List<WantedKey> keys, Trail trail) {
    this(keys, trail, Loan.NONE, null);
  }

  /** Returns the keys that wait for this request, and fail if it does. There may be none. */
  public List<WantedKey> keys() {
    return keys;
  }

  /** Returns the keys to put in the request. */
  public List<WantedKey> sent() {
    return unjudged == null
        ? Stream.concat(keys.stream(), loan.keys().stream()).toList()
        : loan.keys();
  }

  /** Returns the waiting keys, in lists of at most this size. */
  public List<KeyList> cut(int size) {
    return Stream.iterate(0, from -> from < keys.size(), from -> from + size)
        .map(from -> new KeyList(keys.subList(from, Math.min(keys.size(), from + size)), trail))
        .toList();
  }
}
