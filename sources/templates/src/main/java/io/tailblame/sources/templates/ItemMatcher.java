package io.tailblame.sources.templates;

import io.tailblame.data.Value;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.KeyList.Company;
import io.tailblame.sources.templates.KeyList.Trail;
import io.tailblame.sources.templates.KnownKeys.Loan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Gives each key of a request its item of the reply. A source has one, and any thread may call it.
 *
 * <p>A key with no item fails if the reply reports an error, or has an item that nobody asked for,
 * which may be this key in another spelling. Otherwise {@link Absences} decides.
 */
public final class ItemMatcher {
  /** A reply may have this many items. Millions of small ones would fill the heap. */
  public static final int MAX_ITEMS = 50_000;

  private static final String UNASKED_ITEM =
      "the reply has no item for this key, but has one that was not asked for; spell keys as"
          + " the service does, and check the request, items and key_field";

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

  /** Where values go. */
  @FunctionalInterface
  public interface Answers {
    /** Takes a key's value, which a feed may keep alive only if it is {@code renewable}. */
    void give(WantedKey key, Value value, boolean renewable);
  }

  private final KeyPlaces places;
  private final ReplyHabits habits = new ReplyHabits();
  private final SlowAbsences slow = new SlowAbsences();
  private final KnownKeys known;
  private final Absences absences;

  public ItemMatcher(KeyPlaces places, Predicate<List<WantedKey>> fitOneRequest) {
    this.places = places;
    known = new KnownKeys(places);
    absences = new Absences(habits, known, slow, fitOneRequest);
  }

  public static Refusal tooManyItems() {
    return new Refusal(
        "the reply has over " + MAX_ITEMS + " items; check that the request selects by its keys");
  }

  /** Sends the first request for these keys. A key that another request has borrowed goes later. */
  public void begin(List<WantedKey> keys, OpenRequests open, Consumer<KeyList> send) {
    List<WantedKey> free = new ArrayList<>();
    List<WantedKey> apart = new ArrayList<>();
    Map<CompletableFuture<?>, List<WantedKey>> waiting = new HashMap<>();
    for (WantedKey key : keys) {
      Loan loan = known.claim(key);
      if (loan == null) {
        (slow.contains(key) ? apart : free).add(key);
      } else {
        waiting.computeIfAbsent(loan.ended(), it -> new ArrayList<>()).add(key);
      }
    }
    for (List<WantedKey> list : List.of(free, apart)) {
      if (!list.isEmpty()) {
        send.accept(new KeyList(list, Trail.START));
      }
    }
    waiting.forEach(
        (loanEnded, lent) -> {
          open.began();
          var unused =
              loanEnded
                  .thenRun(() -> send.accept(new KeyList(lent, Trail.START)))
                  .thenRun(open::ended);
        });
  }

  /** Notes that a request has failed, and that the service is not at work on it. */
  public void noteRefused(KeyList asked) {
    known.giveBack(asked.loan, key -> true);
  }

  /**
   * Answers or fails the keys that a reply settles.
   *
   * @return the requests to send next
   * @throws Refusal for every key that is left unanswered
   */
  public List<KeyList> match(
      KeyList asked, List<ReplyItem> items, ReplySigns signs, Answers answers) throws Refusal {
    Map<List<String>, List<ReplyItem>> byId = new HashMap<>();
    for (ReplyItem item : items) {
      byId.computeIfAbsent(item.id(), id -> new ArrayList<>(1)).add(item);
    }
    BatchReply reply = learn(asked, byId, signs);
    if (asked.unjudged != null) {
      return absences.judge(asked, asked.unjudged, answers);
    }
    List<WantedKey> absent = new ArrayList<>();
    List<WantedKey> nulls = new ArrayList<>();
    for (WantedKey key : asked.keys()) {
      List<ReplyItem> own = byId.get(places.idOf(key));
      if (own == null) {
        absent.add(key);
      } else if (own.size() > 1 && !own.stream().allMatch(own.get(0)::sameAs)) {
        key.item().fail("the reply has different items for this key; key_field must be unique");
      } else if (own.get(0).value().found()) {
        known.add(key);
        slow.remove(key);
        answers.give(key, own.get(0).value(), /* renewable= */ true);
      } else {
        nulls.add(key);
      }
    }
    if (absent.isEmpty() && nulls.isEmpty()) {
      return List.of();
    }
    if (signs.hasErrors()) {
      throw new Refusal(signs.doubt());
    }
    Trail trail = absent.size() + nulls.size() == asked.keys().size() ? asked.trail : Trail.START;
    List<KeyList> next = new ArrayList<>();
    if (byId.size() > reply.items()) {
      absent.forEach(key -> key.item().fail(UNASKED_ITEM));
    } else if (items.isEmpty() && signs.hasMore()) {
      absent.forEach(
          key -> key.item().fail("the reply has no items, but says that there are more"));
    } else {
      next.addAll(pursue(new KeyList(absent, trail), reply, answers));
    }
    Trail ofNulls =
        new Trail(trail.company(), /* hadRoom= */ true, trail.witnesses(), trail.lookedWell());
    next.addAll(pursue(new KeyList(nulls, ofNulls), reply, answers));
    return next;
  }

  /** Returns whether a reply shows that the instance which sent it is working. */
  public boolean looksWell(List<ReplyItem> items, ReplySigns signs) {
    return items.stream().anyMatch(item -> item.value().found())
        || habits.likeness(signs).looksWell();
  }

  private List<KeyList> pursue(KeyList absent, BatchReply reply, Answers answers) {
    if (absent.keys().isEmpty()) {
      return List.of();
    }
    return reply.foundAny()
        ? absences.besideValues(absent, reply, answers)
        : absences.alone(absent, reply, answers);
  }

  /** Notes what a reply shows of the service, and of the request's witnesses. */
  private BatchReply learn(
      KeyList asked, Map<List<String>, List<ReplyItem>> byId, ReplySigns signs) {
    Predicate<WantedKey> hasItem = key -> byId.containsKey(places.idOf(key));
    Predicate<WantedKey> hasValue =
        key ->
            byId.getOrDefault(places.idOf(key), List.of()).stream()
                .anyMatch(it -> it.value().found());
    List<WantedKey> sent = asked.sent();
    signs.excuseWordsOf(sent.stream().flatMap(key -> key.parts().values().stream()));
    places.sharedPartsOf(sent.get(0)).forEach(signs::forgetEchoOf);
    int answered = (int) sent.stream().filter(hasItem).count();
    long found = sent.stream().filter(hasValue).count();
    if (answered > 0) {
      habits.noteItems(
          answered,
          asked.trail.company() != Company.NONE && asked.keys().stream().anyMatch(hasItem));
    }
    if (found == sent.size() && !signs.showsFailure()) {
      habits.noteSuccess(signs);
    }
    known.giveBack(asked.loan, hasValue);
    return new BatchReply(sent.size(), answered, found > 0, signs);
  }
}
