package io.tailblame.source;

import org.jspecify.annotations.Nullable;

/**
 * Fetches values from one backend.
 *
 * <p>A fetch must reflect every write that the backend acknowledged before the fetch began, and
 * every change that its feed has published. A source that may not, as one that reads a replica,
 * must say {@linkplain Dating how fresh} each value is.
 *
 * <p>A source that wraps another must pass every call on, as {@link ForwardingSource} does.
 */
@FunctionalInterface
public interface Source {
  /**
   * Starts to fetch a batch. Any thread may call this, so it must not block. Only a plugin's source
   * may, since it is given threads of its own.
   */
  void fetch(Batch batch);

  /** Returns how much it can fetch at once. The engine calls this once. */
  default Concurrency concurrency() {
    return Concurrency.UNLIMITED;
  }

  /**
   * Describes what decides its values, such as a URL or a query. Servers read from each other only
   * where this is the same, so none takes old values from a peer while an edit is rolled out. Only
   * a hash of it is ever sent. A source that names none is not pooled, and its entries do not
   * outlive a restart.
   */
  default String dataset() {
    return "";
  }

  /**
   * Returns whether feeds in these two different epochs read one history side by side, so that one
   * may renew a value that the other vouched for. Each feed's evidence must then cover every write
   * that reads could see, acknowledged or not. It is asked when a peer sends a value that its feed
   * has vouched for since this server's began.
   */
  default boolean sameHistory(long epoch, long otherEpoch) {
    return false;
  }

  /**
   * Returns whether a value that is known to be good only up to this reading of {@link
   * io.tailblame.time.Clock#SYSTEM} may be from a server that had been replaced by then, as in a
   * failover. It is then no hit, unless the feed has vouched for it since. Lookups call this, so it
   * must be quick.
   */
  default boolean doubts(long evidenceNanos) {
    return false;
  }

  /**
   * Returns the instant before which a value misses no write, if its fetch began at this reading of
   * {@link io.tailblame.time.Clock#SYSTEM}. That is earlier only for a backend that has been seen
   * to lag. It dates each value that comes with no age or position {@linkplain Dating of its own},
   * and a lookup that needs a newer one fails. Lookups call this, so it must be quick.
   */
  default long asOfNanos(long fetchedNanos) {
    return fetchedNanos;
  }

  /**
   * Returns an instant before which a fetch, here or at a peer, may have read a database server
   * that has since restarted or been replaced. No feed renews those values, since a feed that
   * follows something else cannot see a failover. It is the least long if there has been none.
   */
  default long settledNanos() {
    return Long.MIN_VALUE;
  }

  /**
   * Names the run of the database server that its fetches now reach, in words that every process
   * would use. A {@linkplain #pairedWith separate feed} renews no value from another run, though a
   * kept cache or a peer has it. It is null until the run is known, and empty if there is no such
   * server. It is asked at each poll, so it must be quick.
   */
  default @Nullable String serverRun() {
    return "";
  }

  /**
   * Returns an instant before which it has ruled out a failover. A value that no feed vouches for
   * is no hit for a lookup that needs newer evidence than that. Lookups call this, so it must be
   * quick.
   */
  default long checkedNanos() {
    return Long.MAX_VALUE;
  }

  /**
   * Returns when it last ruled out a failover, if its next check is overdue, and otherwise the
   * greatest long. A {@linkplain #isPaired separate feed} vouches for nothing after that instant.
   * The engine asks four times a second, and then asks for {@link #settledNanos}.
   */
  default long uncheckedSinceNanos() {
    return Long.MAX_VALUE;
  }

  /**
   * Returns whether a {@linkplain Batch#isRetry retry} may go to a machine that other fetches
   * avoid, such as a primary. Retries are then made even while no server's fetches are answered.
   */
  default boolean hasFallback() {
    return false;
  }

  /**
   * Returns whether callers act on the exceptions with which it fails keys. No exception crosses
   * the network, so a server whose peer's fetch has failed with one then fetches the key itself.
   */
  default boolean failsWithCauses() {
    return false;
  }

  /**
   * Returns whether its fetches are this process's own work, and so end when the process does.
   * Otherwise a restarted server takes the fetches that it had made to be outstanding still.
   */
  default boolean endsWithProcess() {
    return false;
  }

  /** Returns whether it comes from {@link #pairedWith}. */
  default boolean isPaired() {
    return false;
  }

  /**
   * Returns whether it has lately found that its feed cannot be naming every change. The whole cell
   * then stops believing the feed.
   */
  default boolean distrustsFeed() {
    return false;
  }

  /**
   * Returns an instant until which its feed may omit changes through nobody's fault, as while a
   * service is being replaced. No server of the fleet renews a value from before then. The engine
   * asks four times a second, and tells its peers only while over a second is left.
   */
  default long feedIncompleteUntilNanos() {
    return Long.MIN_VALUE;
  }

  /**
   * Returns the feed through which to renew its values, given the one that was configured. The
   * engine calls this once.
   */
  default ChangeFeed follow(ChangeFeed feed) {
    return feed.of(dataset());
  }

  /**
   * Returns the feed, with a reset in place of each round that is not enough for this source. A
   * {@linkplain #pairedWith pair} calls this, since it does not call {@link #follow}.
   */
  default ChangeFeed screen(ChangeFeed feed) {
    return feed;
  }

  /** Returns a source that fetches as this one does, and whose dataset also has {@code part}. */
  default Source withDatasetPart(String part) {
    return new ForwardingSource(this) {
      @Override
      public String dataset() {
        return inner.dataset() + '\n' + part;
      }
    };
  }

  /**
   * Returns this source, ready for a feed that is not its own: a database's feed, say, for a
   * service in front of that database. The source gets no {@link Batch#notBefore}, so it cannot
   * check its answers against that feed's positions. The feed must name a change only once this
   * source's reads see it, and spell each key as lookups do. It cannot tell when the source has a
   * fault that hides keys, so each "not found" is {@linkplain Dating#doubted doubted}.
   *
   * @param feedDataset describes what the feed follows
   */
  default Source pairedWith(String feedDataset) {
    return PairedSource.of(this, feedDataset);
  }
}
