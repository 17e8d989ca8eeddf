package io.tailblame.sources.templates;

import io.tailblame.data.Value;
import io.tailblame.source.Dating;
import io.tailblame.sources.support.Refusal;
import io.tailblame.sources.templates.KeyList.Trail;
import io.tailblame.sources.templates.KnownKeys.Loan;
import io.tailblame.sources.templates.Reply.Item;
import java.io.ByteArrayOutputStream;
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

  private static final String FAILURE = "the service reports a failure for this key";
  private static final String UNASKED_ITEM =
      "the reply has no item for this key, but has one that was not asked for; spell keys as"
          + " the service does, and check the request, items and key_field";

  /** Where values go. */
  @FunctionalInterface
  public interface Answers {
    /** Takes a key's value, and the limits that its reply puts on its renewal. */
    void give(WantedKey key, Value value, Dating dating);

    /** Answers or fails a key, as the rules have judged its reply or item. */
    default void give(WantedKey key, Value value, Verdict verdict) {
      switch (verdict) {
        case GOOD -> give(key, value, Dating.CURRENT);
        case DOUBTFUL -> give(key, value, Dating.CURRENT.doubted());
        case ABSENT -> give(key, Value.NOT_FOUND, Dating.CURRENT.doubted());
        case FAILED -> key.item().fail(FAILURE);
      }
    }
  }

  private final KeyPlaces places;
  private final Layout layout;
  private final UsualEnvelope usual = new UsualEnvelope();
  private final Rejections rejections = new Rejections();
  private final KnownKeys known;
  private final Absences absences;

  public ItemMatcher(
      KeyPlaces places, ReplyRules rules, Layout layout, Predicate<List<WantedKey>> fitOneRequest) {
    this.places = places;
    this.layout = layout;
    known = new KnownKeys(places);
    absences = new Absences(rules, known, usual, fitOneRequest);
  }

  public static Refusal tooManyItems() {
    return new Refusal(
        "the reply has over " + MAX_ITEMS + " items; check that the request selects by its keys");
  }

  /**
   * Sends the first requests for these keys. Keys that were absent last time go apart from the
   * others, so that one empty reply settles them. A key that is on loan as a witness goes later.
   */
  public void begin(List<WantedKey> keys, OpenRequests open, Consumer<KeyList> send) {
    List<WantedKey> together = new ArrayList<>();
    List<WantedKey> absentBefore = new ArrayList<>();
    Map<CompletableFuture<?>, List<WantedKey>> waiting = new HashMap<>();
    for (WantedKey key : keys) {
      Loan loan = known.claim(key);
      if (loan != null) {
        waiting.computeIfAbsent(loan.ended(), it -> new ArrayList<>()).add(key);
      } else if (rejections.goesAlone(key)) {
        send.accept(new KeyList(List.of(key), Trail.START));
      } else {
        (absences.wasOmittedBefore(key) ? absentBefore : together).add(key);
      }
    }
    if (!together.isEmpty()) {
      send.accept(new KeyList(together, Trail.START));
    }
    if (!absentBefore.isEmpty()) {
      send.accept(new KeyList(absentBefore, Trail.START));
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

  /** Returns the requests to send in the place of a rejected one, or none if its keys must fail. */
  public List<KeyList> afterRejection(KeyList asked, Rejections.Cause cause) {
    noteRefused(asked);
    return rejections.after(asked, cause);
  }

  /** Returns whether a reply shows that the instance which sent it is working. */
  public boolean looksWell(KeyList asked, Reply reply) {
    return reply.hasValue()
        || (reply.envelope.verdict() == Verdict.GOOD
            && reply.items.stream().noneMatch(item -> item.verdict() == Verdict.FAILED)
            && absences.odditiesOf(asked, reply).isEmpty());
  }

  /**
   * Answers or fails the keys that a reply settles.
   *
   * @return the requests to send next
   * @throws Refusal for every key that is left unanswered
   */
  public List<KeyList> match(KeyList asked, Reply reply, Answers answers) throws Refusal {
    Verdict envelope = reply.envelope.verdict();
    boolean reportsError = envelope != Verdict.GOOD || reply.hidesItems;
    // An error may have taken some of a key's several items, which nothing else would show.
    boolean hasUsableItems = !reply.items.isEmpty() && layout != Layout.MANY_PER_KEY;
    if (envelope == Verdict.FAILED || (reportsError && !hasUsableItems)) {
      // GraphQL gives no items at all if one id cannot be read, or one item cannot be made.
      return halveOrFail(
          asked, Rejections.Cause.ERROR, reply.items.isEmpty(), "the reply reports an error");
    }
    if (layout == Layout.MANY_PER_KEY && (reply.hasMore() || reply.envelope.hasOpenCursor())) {
      return halveOrFail(
          asked,
          Rejections.Cause.REQUEST,
          /* mayHalve= */ true,
          "this key's items fill more than one page of the reply");
    }
    rejections.noteAccepted(asked);
    Map<List<String>, List<Item>> unclaimed = byId(asked, reply);
    Map<String, List<Item>> own = new HashMap<>();
    List<WantedKey> sent = asked.sent();
    for (int index = 0; index < sent.size(); index++) {
      WantedKey key = sent.get(index);
      List<Item> items =
          unclaimed.remove(
              layout == Layout.IN_ORDER ? List.of(Integer.toString(index)) : places.idOf(key));
      if (items != null) {
        own.put(key.text(), items);
      }
    }
    learn(asked, reply, own, reportsError);
    if (asked.sendsOnlyLoan) {
      return absences.settle(
          new KeyList(asked.keys(), asked.trail), reply, /* isOdd= */ false, answers);
    }

    // Nothing in a key's list shows that a fault has taken some of its items.
    boolean isInDoubt =
        reply.envelope.hasExcusedMark()
            || (layout == Layout.MANY_PER_KEY && absences.hasAlarm(asked, reply));
    List<WantedKey> omitted = new ArrayList<>();
    List<WantedKey> nulls = new ArrayList<>();
    for (WantedKey key : asked.keys()) {
      List<Item> items = own.get(key.text());
      if (items == null) {
        omitted.add(key);
      } else if (items.get(0).value().found() || items.get(0).verdict() == Verdict.FAILED) {
        give(key, items, envelope != Verdict.GOOD, isInDoubt, answers);
      } else {
        nulls.add(key);
      }
    }
    if (omitted.isEmpty() && nulls.isEmpty()) {
      return List.of();
    }
    if (reportsError) {
      throw new Refusal("the reply reports an error, and has no item for this key");
    }
    if (!unclaimed.isEmpty() || (own.isEmpty() && reply.hasMore())) {
      String reason =
          unclaimed.isEmpty()
              ? "the reply has no items, but says that there are more"
              : UNASKED_ITEM;
      omitted.forEach(key -> key.item().fail(reason));
      omitted.clear();
    }
    return absences.pursue(asked, omitted, nulls, own.size(), reply, answers);
  }

  private List<KeyList> halveOrFail(
      KeyList asked, Rejections.Cause cause, boolean mayHalve, String reason) throws Refusal {
    List<KeyList> halves = mayHalve ? afterRejection(asked, cause) : List.of();
    if (halves.isEmpty()) {
      throw new Refusal(reason);
    }
    return halves;
  }

  private Map<List<String>, List<Item>> byId(KeyList asked, Reply reply) throws Refusal {
    if (layout == Layout.IN_ORDER
        && reply.missingList == null
        && reply.items.size() != asked.sent().size()) {
      throw new Refusal("with in_order, the reply must have exactly one item for each key");
    }
    Map<List<String>, List<Item>> byId = new HashMap<>();
    for (Item item : reply.items) {
      byId.computeIfAbsent(item.id(), id -> new ArrayList<>(1)).add(item);
    }
    return byId;
  }

  /** Notes what a reply shows of the service, and of the request's witnesses. */
  private void learn(
      KeyList asked, Reply reply, Map<String, List<Item>> own, boolean reportsError) {
    Predicate<WantedKey> hasValue =
        key -> own.containsKey(key.text()) && own.get(key.text()).get(0).isValue();
    if (!own.isEmpty()) {
      absences.noteItems(
          own.size(), asked.trail.followsItems() && asked.keys().stream().anyMatch(hasValue));
    }
    if (!reportsError && asked.sent().stream().allMatch(hasValue)) {
      usual.learn(asked, places.sharedPartsOf(asked.sent().get(0)), reply.envelope.members);
    }
    known.giveBack(asked.loan, hasValue);
  }

  private void give(
      WantedKey key, List<Item> items, boolean besideError, boolean isInDoubt, Answers answers) {
    Item item = layout == Layout.MANY_PER_KEY ? joined(items) : items.get(0);
    if (layout != Layout.MANY_PER_KEY
        && !items.stream()
            .allMatch(it -> Arrays.equals(it.value().bytes(), item.value().bytes()))) {
      key.item()
          .fail(
              "the reply has different items for this key; make key_field unique, or set many_per_key");
    } else if (besideError) {
      answers.give(key, item.value(), item.isValue() ? Verdict.DOUBTFUL : Verdict.FAILED);
    } else {
      if (item.verdict() == Verdict.GOOD) {
        known.add(key);
      }
      answers.give(
          key, item.value(), isInDoubt && item.isValue() ? Verdict.DOUBTFUL : item.verdict());
    }
  }

  /** Returns one key's items as a JSON array, with the worst of their verdicts. */
  private static Item joined(List<Item> items) {
    ByteArrayOutputStream array = new ByteArrayOutputStream();
    Verdict worst = Verdict.GOOD;
    for (Item item : items) {
      array.write(array.size() == 0 ? '[' : ',');
      array.writeBytes(item.value().bytes());
      worst = worst.orWorse(item.verdict());
    }
    array.write(']');
    return new Item(items.get(0).id(), Value.wrap(array.toByteArray()), worst);
  }
}
