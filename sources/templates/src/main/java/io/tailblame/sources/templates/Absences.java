package io.tailblame.sources.templates;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.data.Value;
import io.tailblame.sources.support.Job.Item;
import io.tailblame.sources.templates.ItemMatcher.Answers;
import io.tailblame.sources.templates.KeyList.Trail;
import io.tailblame.sources.templates.KnownKeys.Loan;
import io.tailblame.sources.templates.UsualEnvelope.Oddity;
import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides what becomes of keys that a reply has no value for. Any thread may call it.
 *
 * <p>A reply with items may have been cut short, so a key is "not found" only by a reply that had
 * room for it. That reply may be an outage's if it has an odd member. Then the key must also be
 * missing beside another key's value, such as a {@linkplain KnownKeys witness's}, in a reply that
 * lacks that member. None of this is proof, so each "not found" is doubtful.
 *
 * <p>Each method answers or fails its keys, or returns the requests that ask for them again.
 */
final class Absences {
  /** A witness may have been deleted, so a second is tried. */
  private static final int MAX_WITNESSES = 2;

  /** A witness that a key can do without is not sent after this part of a fetch's lifetime. */
  private static final int LOOKUP_TIME_DIVISOR = 40;

  /** A refresh has longer, though a lookup may yet join it. */
  private static final int REFRESH_TIME_DIVISOR = 10;

  private static final long TRIALS_APART_NANOS = SECONDS.toNanos(10);

  private static final String ODD_REPLY =
      "the reply has no item for this key, and a member that full replies do not have; if that is"
          + " no failure, declare what marks one with success";

  private static final String UNANSWERED =
      "the reply has no item for this key; if the service leaves out the keys that do not exist,"
          + " end absent with \"or omitted\"";

  private final ReplyRules rules;
  private final KnownKeys known;
  private final UsualEnvelope usual;
  private final Predicate<List<WantedKey>> fitOneRequest;

  /** The most keys that the service has been seen to answer at once. It may ignore any more. */
  private volatile int longest = 1;

  private long nextTrialNanos = Long.MIN_VALUE;

  /** Whether the service has left a key out, with nothing to say that the key is absent. */
  private volatile boolean omitsKeys;

  Absences(
      ReplyRules rules,
      KnownKeys known,
      UsualEnvelope usual,
      Predicate<List<WantedKey>> fitOneRequest) {
    this.rules = rules;
    this.known = known;
    this.usual = usual;
    this.fitOneRequest = fitOneRequest;
  }

  /** Notes a reply's items, and whether an earlier reply had left some of them out. */
  synchronized void noteItems(int count, boolean wereLeftOut) {
    if (count > longest || wereLeftOut) {
      longest = count;
    }
  }

  /** Returns whether a key's last fetch found it absent, at a service that leaves such keys out. */
  boolean wasOmittedBefore(WantedKey key) {
    return omitsKeys && wasAbsent(key);
  }

  private static boolean wasAbsent(WantedKey key) {
    Value held = key.item().batch().held(key.item().index());
    return held != null && !held.found();
  }

  Set<Oddity> odditiesOf(KeyList asked, Reply reply) {
    if (reply.missingList != null && reply.items.isEmpty()) {
      return Set.of(Oddity.NO_LIST);
    }
    return rules.marksSuccess() || rules.omitsAbsentKeys()
        ? Set.of()
        : usual.odditiesOf(asked, reply.envelope.members);
  }

  /** Returns whether a reply has an odd member that speaks of trouble. */
  boolean hasAlarm(KeyList asked, Reply reply) {
    return usual.isKnown() && odditiesOf(asked, reply).stream().anyMatch(usual::speaksOfTrouble);
  }

  /** Takes the keys that a reply left out or gave as null, and how many keys it did answer. */
  List<KeyList> pursue(
      KeyList asked,
      List<WantedKey> omitted,
      List<WantedKey> nulls,
      int answered,
      Reply reply,
      Answers answers) {
    if (rules.omitsAbsentKeys() && reply.missingList == null && !reply.hasMore()) {
      omitted.forEach(key -> answers.give(key, Value.NOT_FOUND, Verdict.ABSENT));
      nulls.forEach(key -> answers.give(key, Value.NOT_FOUND, Verdict.ABSENT));
      return List.of();
    }
    Set<Oddity> odd = odditiesOf(asked, reply);
    boolean works = reply.hasValue();
    Trail before = omitted.size() + nulls.size() == asked.keys().size() ? asked.trail : Trail.START;
    Set<Oddity> beside = works ? odd : before.besideValue();
    boolean hadRoom = answered == 0 && asked.sent().size() <= longest;
    Trail ofOmitted =
        new Trail(beside, hadRoom ? odd : before.withRoom(), before.witnesses(), works);
    Trail ofNulls =
        new Trail(
            beside,
            works && !odd.isEmpty() ? before.withRoom() : odd,
            before.witnesses(),
            /* followsItems= */ false);
    if (!omitted.isEmpty() && reply.mayLeaveKeysOut) {
      omitsKeys = true;
    }
    KeyList leftOut = new KeyList(omitted, ofOmitted);
    List<KeyList> next = new ArrayList<>();
    if (reply.mayLeaveKeysOut) {
      next.addAll(settle(leftOut, reply, !odd.isEmpty(), answers));
    } else {
      next.addAll(hadRoom || omitted.isEmpty() ? leftOut.fail(UNANSWERED) : inShortLists(leftOut));
    }
    next.addAll(settle(new KeyList(nulls, ofNulls), reply, !odd.isEmpty(), answers));
    return next;
  }

  /** Takes keys that a reply lacks, and whether that reply had an odd member. */
  List<KeyList> settle(KeyList absent, Reply reply, boolean isOdd, Answers answers) {
    Trail trail = absent.trail;
    if (absent.keys().isEmpty()) {
      return List.of();
    }
    if (isOdd && trail.besideValue() == null) {
      // Keys that were absent went apart from the keys that could have shown the service at work.
      boolean needsWitness =
          trail.witnesses() > 0 || !absent.keys().stream().allMatch(this::wasOmittedBefore);
      List<KeyList> witnessed =
          needsWitness || hasSpareTime(absent.keys().get(0).item())
              ? withWitness(absent)
              : List.of();
      if (!witnessed.isEmpty()) {
        return witnessed;
      }
      if (needsWitness && !mayDoWithoutWitness(absent, reply)) {
        return absent.fail(reply.missingList == null ? ODD_REPLY : reply.missingList);
      }
    }
    Set<Oddity> withRoom = trail.withRoom();
    if (withRoom == null) {
      return inShortLists(absent);
    }
    if (trail.besideValue() != null
        && trail.besideValue().stream().filter(withRoom::contains).anyMatch(usual::isOdd)) {
      if (usual.isKnown()) {
        return absent.fail(ODD_REPLY);
      }
      // A witness that is asked for alone shows how a full reply looks.
      Loan loan = borrowWitness(absent);
      if (loan != null) {
        return List.of(
            new KeyList(
                absent.keys(), trail.withOneMoreWitness(), loan, /* sendsOnlyLoan= */ true));
      }
    }
    absent.keys().forEach(key -> answers.give(key, Value.NOT_FOUND, Verdict.ABSENT));
    return List.of();
  }

  /** Where no key has ever been found, there may be none, so an odd member proves nothing. */
  private boolean mayDoWithoutWitness(KeyList absent, Reply reply) {
    return reply.missingList == null
        && !known.hasFoundBeside(absent.keys().get(0))
        && (usual.isKnown() || !reply.envelope.hasUnknownStatus());
  }

  private static boolean hasSpareTime(Item item) {
    boolean isRefresh = item.batch().maxAgeNanos() == 0 && !item.batch().hasFreshRead();
    return Clock.SYSTEM.nanos() - item.beganNanos()
        < item.batch().lifetimeNanos() / (isRefresh ? REFRESH_TIME_DIVISOR : LOOKUP_TIME_DIVISOR);
  }

  /** Returns no request if no witness can be sent. A list with no room for one is halved. */
  private List<KeyList> withWitness(KeyList absent) {
    Loan loan = borrowWitness(absent);
    if (loan == null) {
      return List.of();
    }
    KeyList list =
        new KeyList(
            absent.keys(), absent.trail.withOneMoreWitness(), loan, /* sendsOnlyLoan= */ false);
    if (fitOneRequest.test(list.sent())) {
      return List.of(list);
    }
    known.giveBack(loan, key -> true);
    return absent.keys().size() == 1 ? List.of() : absent.halves();
  }

  private @Nullable Loan borrowWitness(KeyList absent) {
    return absent.trail.witnesses() < MAX_WITNESSES
        ? known.lend(absent.keys().get(0), 1, witness -> true)
        : null;
  }

  /** If it takes several lists, one more request tries a longer list of keys that exist. */
  private List<KeyList> inShortLists(KeyList absent) {
    int size = longest;
    List<KeyList> lists = new ArrayList<>(absent.cut(size));
    if (lists.size() > 1) {
      Loan loan =
          known.lend(
              absent.keys().get(0),
              absent.keys().size(),
              all -> all.size() > size && fitOneRequest.test(all) && mayTry());
      if (loan != null) {
        lists.add(new KeyList(List.of(), Trail.START, loan, /* sendsOnlyLoan= */ true));
      }
    }
    return lists;
  }

  private synchronized boolean mayTry() {
    long nowNanos = Clock.SYSTEM.nanos();
    boolean isDue = nowNanos >= nextTrialNanos;
    nextTrialNanos = isDue ? nowNanos + TRIALS_APART_NANOS : nextTrialNanos;
    return isDue;
  }
}
