package io.tailblame.sources.templates;

import static java.util.stream.Collectors.toSet;

import io.tailblame.data.Value;
import io.tailblame.sources.support.Refusal;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;

/**
 * Gives each key of a request its item of the reply. A source has one, and any thread may call it.
 *
 * <p>A key with no item is "not found" only if nothing else explains its absence:
 *
 * <ul>
 *   <li>It fails if the reply reports an error, or has an item that nobody asked for, which may be
 *       this key in another spelling.
 *   <li>It is asked for again, without the keys that were found, if the service may have stopped at
 *       a page's end, or taken it for another key of the request, as {@code 007} for {@code 7}.
 * </ul>
 */
public final class ItemMatcher {
  /** No service is expected to cut its replies shorter than this without saying so. */
  private static final int LEAST_SILENT_PAGE = 10;

  private static final Pattern IGNORABLE = Pattern.compile("(?<!\\d)0+|[^\\p{L}\\p{N}]");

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

  private final KeyPlaces places;
  private final AtomicInteger mostItems = new AtomicInteger();

  /** The service's own word for success: the status that last came with items. */
  private volatile String goodStatus = "";

  public ItemMatcher(KeyPlaces places) {
    this.places = places;
  }

  /**
   * Answers the keys that a reply settles.
   *
   * @return the keys to ask for again. They are fewer than before, so the requests come to an end.
   * @throws Refusal for every key that is left unanswered
   */
  public List<WantedKey> match(
      List<WantedKey> keys,
      List<ReplyItem> items,
      ReplySigns signs,
      BiConsumer<WantedKey, Value> answers)
      throws Refusal {
    Map<List<String>, List<ReplyItem>> byId = new HashMap<>();
    for (ReplyItem item : items) {
      byId.computeIfAbsent(item.id(), id -> new ArrayList<>(1)).add(item);
    }
    List<WantedKey> absent = new ArrayList<>();
    for (WantedKey key : keys) {
      List<ReplyItem> own = byId.remove(places.idOf(key));
      if (own == null || (signs.hasErrors() && !own.get(0).value().found())) {
        absent.add(key);
      } else if (own.size() == 1 || own.stream().allMatch(own.get(0)::sameAs)) {
        answers.accept(key, own.get(0).value());
      } else {
        key.item().fail("the reply has different items for this key; key_field must be unique");
      }
    }
    boolean mayBeFull = mayBeFullPage(items.size(), signs);
    boolean foundAny = absent.size() < keys.size();
    if (!signs.hasErrors() && items.stream().anyMatch(item -> item.value().found())) {
      goodStatus = signs.unknownStatus();
    }
    if (absent.isEmpty()) {
      return absent;
    }
    if (signs.hasErrors()) {
      throw new Refusal("the reply reports an error, and has no item for this key");
    }
    if (!byId.isEmpty()) {
      throw new Refusal(
          "the reply has no item for this key, but has one that was not asked for; spell keys as"
              + " the service does, and check the request, items and key_field");
    }
    if (!signs.unknownStatus().isEmpty() && !signs.unknownStatus().equals(goodStatus)) {
      throw new Refusal("the reply has no items, and a status or code that may be an error's");
    }
    if (signs.hasMore() && !foundAny) {
      throw new Refusal("the reply has no items, but says that there are more");
    }
    return foundAny && (mayBeFull || signs.hasMore()) ? absent : lookalikes(absent, items, answers);
  }

  /** Notes a reply's length. One that is shorter than an earlier reply was not cut off. */
  private boolean mayBeFullPage(int count, ReplySigns signs) {
    return count >= mostItems.accumulateAndGet(count, Math::max)
        && (count >= LEAST_SILENT_PAGE || signs.isPaged());
  }

  /** Returns the absent keys that look like some item's. The others are not found. */
  private List<WantedKey> lookalikes(
      List<WantedKey> absent, List<ReplyItem> items, BiConsumer<WantedKey, Value> answers) {
    Set<List<String>> found = items.stream().map(item -> blurred(item.id())).collect(toSet());
    List<WantedKey> doubted = new ArrayList<>();
    for (WantedKey key : absent) {
      if (found.contains(blurred(places.idOf(key)))) {
        doubted.add(key);
      } else {
        answers.accept(key, Value.NOT_FOUND);
      }
    }
    return doubted;
  }

  /** Drops what a service may ignore in an id: case, accents, punctuation and leading zeroes. */
  private static List<String> blurred(List<String> id) {
    return id.stream()
        .map(part -> Normalizer.normalize(part, Normalizer.Form.NFKD).toUpperCase(Locale.ROOT))
        .map(part -> IGNORABLE.matcher(part).replaceAll(""))
        .toList();
  }
}
