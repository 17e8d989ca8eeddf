package io.tailblame.sources.templates;

import io.tailblame.data.Value;
import io.tailblame.sources.support.Job.Item;
import io.tailblame.sources.templates.ItemMatcher.Answers;
import io.tailblame.sources.templates.KeyList.Company;
import io.tailblame.sources.templates.KeyList.Trail;
import io.tailblame.sources.templates.KnownKeys.Loan;
import io.tailblame.sources.templates.ReplyHabits.Likeness;
import io.tailblame.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Decides what becomes of keys that a reply has no value for. Any thread may call it.
 *
 * <p>A reply with items may have been cut short, and a reply with none may be an error. So it takes
 * one of each to prove that a key does not exist. If no other key of the request exists, a
 * {@linkplain KnownKeys witness} is sent with the key. With no such proof, a reply that looks like
 * a success gives a "not found" that no feed renews, and any other fails the key.
 *
 * <p>Each method answers or fails its keys, or returns the requests that ask for them again.
 */
final class Absences {
  /** A witness may have been deleted, so a second is tried. */
  private static final int MAX_WITNESSES = 2;

  /** A proof that only earns renewal is not begun after this part of a fetch's lifetime. */
  private static final int LOOKUP_TIME_DIVISOR = 40;

  /** A refresh has longer, though a lookup may yet join it. */
  private static final int REFRESH_TIME_DIVISOR = 10;

  private final ReplyHabits habits;
  private final KnownKeys known;
  private final SlowAbsences slow;
  private final Predicate<List<WantedKey>> fitOneRequest;

  Absences(
      ReplyHabits habits,
      KnownKeys known,
      SlowAbsences slow,
      Predicate<List<WantedKey>> fitOneRequest) {
    this.habits = habits;
    this.known = known;
    this.slow = slow;
    this.fitOneRequest = fitOneRequest;
  }

  /** Takes keys that a reply lacks, though it has a value for another. */
  List<KeyList> besideValues(KeyList absent, BatchReply reply, Answers answers) {
    if (!reply.signs().showsFailure() && (blames(absent, reply) || habits.cannotJudge(reply))) {
      Loan loan = known.lend(absent.keys().get(0), 1, witness -> true);
      if (loan != null) {
        return List.of(new KeyList(absent.keys(), absent.trail, loan, reply));
      }
    }
    return judge(absent, reply, answers);
  }

  /** Does the same, once no more can be learned of how a success looks. */
  List<KeyList> judge(KeyList absent, BatchReply reply, Answers answers) {
    if (blames(absent, reply)) {
      return fail(absent, reply);
    }
    Likeness likeness = habits.likeness(reply.signs());
    Trail before = absent.trail;
    if (before.hadRoom() && (likeness != Likeness.UNEXPLAINED || before.lookedWell())) {
      return notFound(absent, likeness == Likeness.SAME, answers);
    }
    Company company = companyIn(reply, before, likeness);
    return inShortLists(absent.keys(), new Trail(company, false, 0, false));
  }

  /**
   * A new field may be a cursor, or go with an item. So it must come with and without a witness.
   */
  private boolean blames(KeyList absent, BatchReply reply) {
    Likeness likeness = habits.likeness(reply.signs());
    return likeness == Likeness.OTHER_STATUS
        || (likeness == Likeness.UNEXPLAINED
            && absent.trail.hadRoom()
            && absent.trail.witnesses() > 0
            && !absent.trail.lookedWell());
  }

  private Company companyIn(BatchReply reply, Trail before, Likeness likeness) {
    if (habits.cuts() || likeness == Likeness.UNEXPLAINED) {
      return Company.CUT_PAGE;
    }
    if (likeness != Likeness.SAME) {
      return Company.DOUBTFUL_PAGE;
    }
    if (before.witnesses() > 0) {
      return Company.WITNESS;
    }
    return reply.items() < habits.keysAnswered() ? Company.SHORT_PAGE : Company.DOUBTFUL_PAGE;
  }

  /** Takes keys whose reply has no value at all. */
  List<KeyList> alone(KeyList absent, BatchReply reply, Answers answers) {
    if (reply.signs().showsFailure()) {
      return fail(absent, reply);
    }
    Likeness likeness = habits.likeness(reply.signs());
    Trail before = absent.trail;
    Trail trail =
        new Trail(
            before.company(),
            before.hadRoom() || (reply.items() == 0 && reply.asked() <= habits.keysAnswered()),
            before.witnesses(),
            likeness.looksWell());
    boolean isPlain = likeness == Likeness.SAME;
    Item first = absent.keys().get(0).item();
    boolean needsNoProof = isPlain && !first.batch().mayBeRenewed();
    // A key that may earn renewal needs the company of keys that exist.
    boolean mayEarnRenewal = isPlain && !needsNoProof;
    if (reply.items() == 0 && likeness.looksWell() && !mayEarnRenewal && !hasSpareTime(first)) {
      absent.keys().forEach(slow::add);
    }
    if (trail.hadRoom() && trail.showsServiceWorking()) {
      boolean isProved =
          trail.company() == Company.WITNESS || (trail.company() == Company.SHORT_PAGE && isPlain);
      return notFound(absent, isProved || needsNoProof, answers);
    }
    boolean looksWell = likeness.looksWell();
    if (!looksWell || (mayEarnRenewal && hasSpareTime(first))) {
      List<KeyList> witnessed = withWitness(absent.keys(), trail);
      if (!witnessed.isEmpty()) {
        return witnessed;
      }
    }
    if (!looksWell) {
      return fail(absent, reply);
    }
    return trail.hadRoom()
        ? notFound(absent, needsNoProof, answers)
        : inShortLists(absent.keys(), trail);
  }

  private static boolean hasSpareTime(Item item) {
    boolean isRefresh = item.batch().maxAgeNanos() == 0 && !item.batch().hasFreshRead();
    return Clock.SYSTEM.nanos() - item.beganNanos()
        < item.batch().lifetimeNanos() / (isRefresh ? REFRESH_TIME_DIVISOR : LOOKUP_TIME_DIVISOR);
  }

  /** Returns no request if no witness can be sent. A list with no room for one is halved. */
  private List<KeyList> withWitness(List<WantedKey> keys, Trail trail) {
    Loan loan =
        trail.witnesses() < MAX_WITNESSES ? known.lend(keys.get(0), 1, witness -> true) : null;
    if (loan == null) {
      return List.of();
    }
    Trail next =
        new Trail(trail.company(), trail.hadRoom(), trail.witnesses() + 1, trail.lookedWell());
    KeyList list = new KeyList(keys, next, loan, null);
    boolean wouldBeCut = habits.cuts() && keys.size() >= habits.keysAnswered();
    if (!wouldBeCut && fitOneRequest.test(list.sent())) {
      return List.of(list);
    }
    known.giveBack(loan, key -> true);
    return keys.size() == 1 ? List.of() : new KeyList(keys, trail).cut((keys.size() + 1) / 2);
  }

  /**
   * Asks in lists that are no longer than a reply has been, since a service may ignore the rest of
   * a longer one. If that takes several, one more request tries a longer list of known keys.
   */
  private List<KeyList> inShortLists(List<WantedKey> keys, Trail trail) {
    int size = habits.keysAnswered();
    List<KeyList> lists = new ArrayList<>(new KeyList(keys, trail).cut(size));
    if (lists.size() > 1) {
      Loan loan =
          known.lend(
              keys.get(0),
              keys.size(),
              all -> all.size() > size && fitOneRequest.test(all) && habits.tryLength(all.size()));
      if (loan != null) {
        lists.add(new KeyList(List.of(), Trail.START, loan, null));
      }
    }
    return lists;
  }

  private static List<KeyList> notFound(KeyList absent, boolean renewable, Answers answers) {
    absent.keys().forEach(key -> answers.give(key, Value.NOT_FOUND, renewable));
    return List.of();
  }

  private static List<KeyList> fail(KeyList absent, BatchReply reply) {
    absent.keys().forEach(key -> key.item().fail(reply.signs().doubt()));
    return List.of();
  }
}
