package io.tailblame.audit;

import static java.util.Comparator.comparingDouble;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import io.tailblame.audit.History.Admission;
import io.tailblame.audit.History.Attachment;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Fault;
import io.tailblame.audit.History.Fence;
import io.tailblame.audit.History.Fetch;
import io.tailblame.audit.History.Footprint;
import io.tailblame.audit.History.Info;
import io.tailblame.audit.History.Relink;
import io.tailblame.audit.History.Reread;
import io.tailblame.audit.History.Traffic;
import io.tailblame.audit.History.Use;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Judges what each server said in INFO, and what it asked of the HTTP backends. */
public final class ServerJudge {
  public static final int MAX_FETCHES = 64;

  /** The promised 5 s, and one period of reading INFO. */
  private static final double TAKEOVER_MS = 5000 + Callers.INFO_PERIOD_MS;

  private static final long BEYOND_CACHE_BYTES = 1536L << 20;

  private static final Set<Effect> OUT_OF_REACH =
      Set.of(Effect.SERVER_DOWN, Effect.DISK_LOST, Effect.UNHEARD, Effect.ISOLATED);

  private final History history;
  private final Verdict verdict;

  private ServerJudge(History history, Verdict verdict) {
    this.history = history;
    this.verdict = verdict;
  }

  public static void judge(History history, Verdict verdict) {
    var judge = new ServerJudge(history, verdict);
    history.infos.forEach(judge::capacity);
    history.rereads.forEach(reread -> judge.feed(Promise.FEEDS_RETURN, reread));
    history.revivals.forEach(reread -> judge.feed(Promise.ENTRIES_KEPT, reread));
    history.handovers.forEach(judge::handover);
    history.attachments.forEach(judge::attachment);
    judge.hub();
    history.admissions.forEach(judge::admission);
    history.relinks.forEach(judge::relink);
    history.fences.forEach(judge::fence);
    history.footprints.forEach(judge::memory);
    history.fetches.stream().filter(fetch -> fetch.key().isUnread()).forEach(judge::fetchedAhead);
    judge.policySpread();
    List<Fault> leadersLost =
        history.faults.stream().filter(fault -> fault.effect() == Effect.LEADER_DOWN).toList();
    leadersLost.forEach(judge::standsBy);
    for (List<Info> infos : history.infos.stream().collect(groupingBy(Info::server)).values()) {
      judge.policyOrder(infos);
      leadersLost.forEach(fault -> judge.takeover(fault, infos));
    }
    history.fetches.stream()
        .sorted(comparingDouble(Fetch::arrived))
        .collect(groupingBy(fetch -> List.of(fetch.process(), fetch.key().backend())))
        .values()
        .forEach(judge::fetches);
  }

  private void capacity(Info info) {
    long targets = info.uses().values().stream().mapToLong(Use::targetBytes).sum();
    long held = info.uses().values().stream().mapToLong(Use::heldBytes).sum();
    verdict.check(
        Promise.CAPACITY, Math.max(targets, held) <= info.capacityBytes(), info::toString);
  }

  private void fence(Fence fence) {
    for (Info info : infosBetween(fence.from(), fence.to())) {
      verdict.check(Promise.BOUNDS, fence.bounds().hold(info), () -> fence + " at " + info);
    }
  }

  private void memory(Footprint footprint) {
    long beyond = footprint.peakBytes() - footprint.capacityBytes();
    verdict.check(Promise.MEMORY, beyond <= BEYOND_CACHE_BYTES, footprint::toString);
  }

  /**
   * Only a feed can have kept those entries alive. A tenth may have been evicted. One that was lost
   * counts even if a peer made up for it.
   */
  private void feed(Promise promise, Reread reread) {
    long missed = Math.max(reread.held() - reread.hits(), reread.expired());
    verdict.check(
        promise, Math.max(missed, reread.fetched()) <= reread.keys() / 10, reread::toString);
  }

  private void handover(Reread reread) {
    verdict.check(Promise.HANDED_OVER, reread.fetched() <= reread.keys() / 10, reread::toString);
  }

  private void attachment(Attachment attachment) {
    boolean reattached = attachment.entries() > 0;
    verdict.check(
        Promise.REATTACHED, reattached == attachment.restart().reattaches(), attachment::toString);
  }

  /** With no hub, a server's port would carry about a ninth, and at most a sixth. */
  private void hub() {
    for (Traffic traffic : history.traffic) {
      long all = traffic.bytes().stream().mapToLong(Long::longValue).sum();
      verdict.check(Promise.HUB, traffic.most() > all / 4, traffic::toString);
    }
  }

  private void admission(Admission admission) {
    verdict.check(
        Promise.ADMITTED, admission.admitted() == admission.welcome(), admission::toString);
  }

  private void relink(Relink relink) {
    verdict.check(Promise.RELINKED, relink.open() > 0 && relink.closed() == 0, relink::toString);
  }

  /** Two policies with one counter may come in either order, but only once. */
  private void policyOrder(List<Info> infos) {
    Set<String> left = new HashSet<>();
    for (int i = 1; i < infos.size(); i++) {
      Info before = infos.get(i - 1);
      Info after = infos.get(i);
      if (suffered(after.server(), before.arrived(), after.arrived(), Set.of(Effect.DISK_LOST))) {
        left.clear();
        continue;
      }
      verdict.check(
          Promise.POLICY_ORDER,
          after.counter() >= before.counter() && !left.contains(after.policy()),
          () -> before + " then " + after);
      if (!after.policy().equals(before.policy())) {
        left.add(before.policy());
      }
    }
  }

  private void policySpread() {
    List<Info> infos = history.infos.stream().sorted(comparingDouble(Info::arrived)).toList();
    int passed = 0;
    long highest = 0;
    for (Info info : infos) {
      double since = info.arrived() - TAKEOVER_MS;
      while (infos.get(passed).arrived() < since) {
        highest = Math.max(highest, infos.get(passed++).counter());
      }
      boolean controllerHit =
          history.faults.stream()
              .anyMatch(f -> hitsAController(f) && f.overlaps(since, info.arrived()));
      if (!controllerHit && !suffered(info.server(), since, info.arrived(), OUT_OF_REACH)) {
        long due = highest;
        verdict.check(Promise.POLICY_SPREAD, info.counter() >= due, () -> due + " not at " + info);
      }
    }
  }

  private void takeover(Fault fault, List<Info> infos) {
    String server = infos.get(0).server();
    double due = fault.from() + TAKEOVER_MS;
    if (!suffered(server, fault.from(), due, OUT_OF_REACH)) {
      double taken =
          infos.stream()
              .filter(info -> info.arrived() >= fault.from() && info.counter() > 0)
              .filter(info -> !info.isFrom(fault.target()))
              .mapToDouble(Info::arrived)
              .findFirst()
              .orElse(Double.POSITIVE_INFINITY);
      verdict.check(
          Promise.TAKEOVER,
          taken <= due,
          () -> "%s took %.0f ms after %s".formatted(server, taken - fault.from(), fault));
    }
  }

  /**
   * Until a controller is next hit, the old leader issues nothing above what its successor had
   * reached. Its older policies may still turn up, from a disk or a healed link.
   */
  private void standsBy(Fault fault) {
    double until =
        history.faults.stream()
            .filter(f -> hitsAController(f) && f.from() >= fault.to())
            .mapToDouble(Fault::from)
            .min()
            .orElse(Double.POSITIVE_INFINITY);
    infosBetween(fault.from(), fault.to()).stream()
        .max(comparingLong(Info::counter))
        .filter(newest -> !newest.isFrom(fault.target()))
        .ifPresent(
            successor -> {
              Optional<Info> usurped =
                  infosBetween(fault.to(), until).stream()
                      .filter(i -> i.isFrom(fault.target()) && i.counter() > successor.counter())
                      .findFirst();
              verdict.check(
                  Promise.STANDS_BY, usurped.isEmpty(), () -> usurped + " after " + fault);
            });
  }

  private List<Info> infosBetween(double from, double to) {
    return history.infos.stream().filter(i -> i.arrived() >= from && i.arrived() <= to).toList();
  }

  /** Takes one process's fetches from one backend, in order of arrival. */
  private void fetches(List<Fetch> fetches) {
    List<Fetch> open = new ArrayList<>();
    for (Fetch fetch : fetches) {
      open.removeIf(other -> other.ended() <= fetch.arrived());
      List<Fetch> twins = open.stream().filter(other -> other.key().equals(fetch.key())).toList();
      verdict.check(Promise.ONE_FETCH, twins.isEmpty(), () -> fetch + " during " + twins);
      open.add(fetch);
      verdict.check(
          Promise.FETCH_CAP, open.size() <= MAX_FETCHES, () -> open.size() + " with " + fetch);
    }
  }

  private void fetchedAhead(Fetch fetch) {
    boolean off =
        history.faults.stream()
            .filter(f -> f.effect() == Effect.REFRESH_OFF || f.effect() == Effect.REFRESH_ON)
            .filter(f -> fetch.server().equals(f.target()) && f.from() <= fetch.arrived())
            .max(comparingDouble(Fault::from))
            .filter(f -> f.effect() == Effect.REFRESH_OFF && f.to() < fetch.arrived())
            .isPresent();
    verdict.check(Promise.NO_REFRESH, !off, fetch::toString);
  }

  private static boolean hitsAController(Fault fault) {
    return fault.effect() == Effect.LEADER_DOWN || fault.target().startsWith("controller");
  }

  private boolean suffered(String server, double from, double to, Set<Effect> effects) {
    return history.faults.stream()
        .anyMatch(
            f -> f.target().equals(server) && effects.contains(f.effect()) && f.overlaps(from, to));
  }
}
