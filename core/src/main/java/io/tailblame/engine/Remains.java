package io.tailblame.engine;

import io.tailblame.data.Key;
import io.tailblame.internal.fetch.Bar;
import java.util.Map;

/**
 * What still holds of a backend that has been removed, in case it is added again.
 *
 * @param outstanding the keys that the backend may be at work on, each with what bars it
 * @param distrustedUntilNanos when its feed may be believed again
 */
record Remains(Map<Key, Bar> outstanding, long distrustedUntilNanos) {
  boolean isOver(long nowNanos) {
    return nowNanos >= distrustedUntilNanos
        && outstanding.values().stream().allMatch(bar -> bar.isOver(nowNanos));
  }
}
