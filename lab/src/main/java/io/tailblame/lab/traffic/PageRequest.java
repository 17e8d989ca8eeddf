package io.tailblame.lab.traffic;

/**
 * One page: when it arrives, where, and what it looks up. Nobody may change the arrays.
 *
 * @param backends the backend of each lookup. There may be no lookup at all.
 * @param ids the {@linkplain Keyspace id} of each lookup's key. A page may ask for one key twice.
 */
@SuppressWarnings("ArrayRecordComponent") // A run makes billions of lookups: no boxing.
public record PageRequest(long arrivalNanos, int server, int[] backends, long[] ids) {
  public int lookups() {
    return ids.length;
  }
}
