package io.tailblame.internal.peer;

import io.tailblame.data.Key;
import io.tailblame.internal.fetch.Dispatch;
import java.util.List;

/** What a {@link PooledBackend} and its lookups need of the pool. Any thread may call it. */
public interface Pooling {
  /** Returns whether this server keeps a key for its cell. It takes no lock. */
  boolean isHome(Key key);

  /**
   * Returns whether a server of another cell fetches a key for the fleet, or still may. It takes no
   * lock.
   */
  boolean isOwnedElsewhere(PooledBackend backend, Key key);

  /** Returns whether the link has room for the misses of a page of this rank. It takes no lock. */
  boolean hasRoomFor(int rank);

  /**
   * Sends searches to their keys' homes, as one frame for each. It may return first, so the caller
   * must leave the list alone.
   */
  void ask(List<Search> searches, Dispatch dispatch);

  /**
   * Has a peer make a second fetch for a search that is already waiting for one here. It first
   * waits a little for others, since one fetch can serve all that came before it began.
   */
  void askSecond(Search search);

  /** Has a peer fetch for a search whose fetch here has failed, if the budget of retries allows. */
  void retryAtPeer(Search search);

  /** Soon turns to peers for an overdue search that waits for a fetch here. It takes no lock. */
  void retryIfStuck(Search search);

  /** Notes that the backend's answer has been stored here. */
  void fetched(PooledBackend backend, Key key, int sizeBytes, boolean isUse);

  /** Tells the fleet that a key was dropped here. */
  void dropped(PooledBackend backend, Key key);

  /** See {@link UnreadDrops}. It takes no lock. */
  boolean mayHaveUnreadDrops(long nowNanos);

  /** See {@link UnreadDrops#wokeLately}. It takes no lock. */
  boolean wokeLately(long nowNanos);

  /** Returns a backend's drops, for whichever pool it joins after this one has closed. */
  byte[] saveDrops(PooledBackend backend);

  /** Tells the cell of a backend's spot checks. */
  void shareSpotChecks(PooledBackend backend);
}
