package io.tailblame.internal.watch;

import io.tailblame.data.Key;
import java.util.List;

/**
 * What came of a drop on one server.
 *
 * @param durable false if the fleet has disks, and none took the drop in time
 * @param heardBy the peers that have shown that they have heard it
 * @param respelt what was dropped in place of keys that the backend spells otherwise
 */
public record Dropped(boolean durable, List<String> heardBy, List<Key> respelt) {}
