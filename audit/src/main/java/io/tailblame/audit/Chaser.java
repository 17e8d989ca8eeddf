package io.tailblame.audit;

import io.tailblame.audit.History.Page;
import io.tailblame.audit.History.Read;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Reads written keys from one server as soon as their old values are illegal. Skewed readers would
 * seldom come to a cold key that a server had fetched ahead, before the next write put it right.
 */
public final class Chaser {
  private static final int MAX_KEYS = 20;

  private record Due(Key key, double at) {}

  private final Client client;
  private final Queue<Due> due = new ConcurrentLinkedQueue<>();

  public Chaser(Client client) {
    this.client = client;
  }

  /** Any thread may call it. */
  public void written(Key key) {
    due.add(new Due(key, History.now() + key.backend().boundMs()));
  }

  /** Reads a page of the keys that have come due, and forgets those that do not fit. */
  public List<Page> read() {
    List<Key> keys = new ArrayList<>();
    for (Due next = due.peek(); next != null && next.at() <= History.now(); next = due.peek()) {
      keys.add(due.remove().key());
    }
    List<Key> latest = keys.subList(Math.max(0, keys.size() - MAX_KEYS), keys.size());
    return latest.isEmpty() ? List.of() : client.read(Read.PLAIN, List.of(latest));
  }
}
