package io.tailblame.sources.templates;

import io.tailblame.data.Value;
import io.tailblame.sources.support.Refusal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives each key of a request its item of the reply. A source has one, and any thread may call it.
 *
 * <p>A key with no item is "not found" only if nothing else explains its absence:
 *
 * <ul>
 *   <li>It fails if the reply may report an error, or has an item that nobody asked for, which may
 *       be this key in another spelling.
 *   <li>It is asked for again if the reply had other items, since any reply may have been cut
 *       short. So it is if the request was longer than the service is known to read.
 * </ul>
 *
 * <p>Even so, a feed may renew that "not found" only if nothing in it was guessed.
 */
public final class ItemMatcher {
  /** A reply may have this many items. Millions of small ones would fill the heap. */
  public static final int MAX_ITEMS = 50_000;

  /**
   * One item of a reply.
   *
   * @param id its name in a map, or its key fields as text
   * @param value "not found" if the service gave a null
   */
  public record ReplyItem(List<String> id, Value value) {
    boolean sameAs(ReplyItem other) {
      return Arrays.equals(value.bytes(), other.value.bytes());
    }
  }

  /**
   * The keys of one request.
   *
   * @param wereLeftOut whether an earlier reply had no item for them
   */
  public record KeyList(List<WantedKey> keys, boolean wereLeftOut) {
    /** Returns the same keys, in lists of at most this size. */
    public List<KeyList> cut(int size) {
      List<KeyList> lists = new ArrayList<>();
      for (int from = 0; from < keys.size(); from += size) {
        lists.add(new KeyList(keys.subList(from, Math.min(keys.size(), from + size)), wereLeftOut));
      }
      return lists;
    }
  }

  /** Where values go. */
  @FunctionalInterface
  public interface Answers {
    /** Takes a key's value, which a feed may keep alive only if it is {@code renewable}. */
    void give(WantedKey key, Value value, boolean renewable);
  }

  private final KeyPlaces places;
  private final ReplyHabits habits = new ReplyHabits();

  public ItemMatcher(KeyPlaces places) {
    this.places = places;
  }

  public static Refusal tooManyItems() {
    return new Refusal(
        "the reply has over " + MAX_ITEMS + " items; check that the request selects by its keys");
  }

  /**
   * Answers the keys that a reply settles.
   *
   * @return the requests to send next. Each is shorter than this one, so they come to an end.
   * @throws Refusal for every key that is left unanswered
   */
  public List<KeyList> match(
      KeyList asked, List<ReplyItem> items, ReplySigns signs, Answers answers) throws Refusal {
    Map<List<String>, List<ReplyItem>> byId = new HashMap<>();
    for (ReplyItem item : items) {
      byId.computeIfAbsent(item.id(), id -> new ArrayList<>(1)).add(item);
    }
    learn(asked, byId, signs);
    List<WantedKey> absent = new ArrayList<>();
    List<WantedKey> nulls = new ArrayList<>();
    for (WantedKey key : asked.keys()) {
      List<ReplyItem> own = byId.remove(places.idOf(key));
      if (own == null) {
        absent.add(key);
      } else if (own.size() > 1 && !own.stream().allMatch(own.get(0)::sameAs)) {
        key.item().fail("the reply has different items for this key; key_field must be unique");
      } else if (own.get(0).value().found()) {
        answers.give(key, own.get(0).value(), /* renewable= */ true);
      } else {
        nulls.add(key);
      }
    }
    if (!absent.isEmpty() || !nulls.isEmpty()) {
      requireSuccess(signs);
    }
    nulls.forEach(key -> answers.give(key, Value.NOT_FOUND, signs.isUnderstood()));
    if (absent.isEmpty()) {
      return List.of();
    }
    if (!byId.isEmpty()) {
      throw new Refusal(
          "the reply has no item for this key, but has one that was not asked for; spell keys as"
              + " the service does, and check the request, items and key_field");
    }
    if (items.isEmpty() && signs.hasMore()) {
      throw new Refusal("the reply has no items, but says that there are more");
    }
    int keysRead = habits.keysRead();
    if (!items.isEmpty() || absent.size() > keysRead) {
      return new KeyList(absent, /* wereLeftOut= */ true).cut(keysRead);
    }
    boolean renewable = signs.isUnderstood() && absent.size() <= habits.keysAnswered();
    absent.forEach(key -> answers.give(key, Value.NOT_FOUND, renewable));
    return List.of();
  }

  private void learn(KeyList asked, Map<List<String>, List<ReplyItem>> byId, ReplySigns signs) {
    int answered = 0;
    int found = 0;
    int lastPlace = 0;
    for (int i = 0; i < asked.keys().size(); i++) {
      List<ReplyItem> own = byId.get(places.idOf(asked.keys().get(i)));
      if (own != null) {
        answered++;
        found += own.get(0).value().found() ? 1 : 0;
        lastPlace = i + 1;
      }
    }
    if (answered > 0) {
      habits.noteItems(answered, lastPlace, asked.wereLeftOut());
    }
    if (found == asked.keys().size() && !signs.hasErrors()) {
      habits.noteFull(signs);
    }
  }

  private void requireSuccess(ReplySigns signs) throws Refusal {
    if (signs.hasErrors()) {
      throw new Refusal("the reply reports an error, and has no item for this key");
    }
    if (!habits.succeeded(signs)) {
      throw new Refusal(
          "the reply has no item for this key, and a status or code that may be an error's");
    }
  }
}
