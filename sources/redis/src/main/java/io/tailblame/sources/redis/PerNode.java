package io.tailblame.sources.redis;

import io.tailblame.sources.redis.SlotMap.ClusterNode;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;

/** Something that is open for each node of a changing set. Neither step may block. Thread-safe. */
final class PerNode<T> implements AutoCloseable {
  private final Function<ClusterNode, T> opener;
  private final Consumer<T> closer;
  private Map<ClusterNode, T> open = Map.of();
  private boolean closed;

  PerNode(Function<ClusterNode, T> opener, Consumer<T> closer) {
    this.opener = opener;
    this.closer = closer;
  }

  synchronized Map<ClusterNode, T> open() {
    return open;
  }

  /** Opens what these nodes lack, and closes what others have. */
  synchronized Map<ClusterNode, T> keep(Collection<ClusterNode> nodes) {
    if (closed || (nodes.size() == open.size() && open.keySet().containsAll(nodes))) {
      return open;
    }
    Map<ClusterNode, T> left = new HashMap<>(open);
    Map<ClusterNode, T> kept = new HashMap<>();
    for (ClusterNode node : nodes) {
      T had = left.remove(node);
      kept.put(node, had == null ? opener.apply(node) : had);
    }
    left.values().forEach(closer);
    open = kept;
    return kept;
  }

  @Override
  public synchronized void close() {
    var unused = keep(List.of());
    closed = true;
  }
}
