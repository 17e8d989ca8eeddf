package io.tailblame.sources.http;

import io.tailblame.data.Key;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.KeyPlaces;
import io.tailblame.sources.templates.WantedKey;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * How a service spells the parts that a batch's keys share, such as their locale. Any thread may
 * call it.
 *
 * <p>Items show only the parts that were listed. If the service reads {@code de-de} as {@code
 * de-DE}, its feed never names the key that was asked for. So a spelling counts only once the feed,
 * or a reply's {@code Tailblame-Key}, has used it.
 */
final class Spellings {
  private static final int SLOTS = 1 << 12;

  /** Of a bulk change, only this many keys are looked at. */
  private static final int MAX_SAMPLE = 256;

  private final KeyPlaces places;

  /** Hashes of spellings. Each may be in either of two slots, so that few push another out. */
  private final AtomicLongArray used;

  Spellings(KeyPlaces places) {
    this.places = places;
    used = new AtomicLongArray(places.sharesParts() ? SLOTS : 0);
  }

  /** Notes the keys that the feed has named. */
  void noteAll(List<Key> keys) {
    if (places.sharesParts()) {
      keys.stream().limit(MAX_SAMPLE).forEach(key -> noteEscaped(Protocol.escape(key.toString())));
    }
  }

  /** Notes a key as a header gives it. */
  void noteEscaped(String key) {
    try {
      long hash = hashOf(Protocol.unescape(key));
      if (places.sharesParts() && !holds(hash)) {
        used.set(slot(hash) ^ 1, used.getAndSet(slot(hash), hash));
      }
    } catch (Refusal e) {
      // A key of another form, such as a group's, shows no spelling.
    }
  }

  /** Returns whether the service has spelt this key's shared parts as the key does. */
  boolean confirm(WantedKey key) throws Refusal {
    return !places.sharesParts() || holds(hashOf(key.text()));
  }

  private boolean holds(long hash) {
    return used.get(slot(hash)) == hash || used.get(slot(hash) ^ 1) == hash;
  }

  private long hashOf(String key) throws Refusal {
    return Key.of(String.join("\n", places.sharedPartsOf(key))).hash();
  }

  private static int slot(long hash) {
    return (int) hash & (SLOTS - 2);
  }
}
