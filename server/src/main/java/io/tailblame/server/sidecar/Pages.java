package io.tailblame.server.sidecar;

import io.tailblame.data.Key;
import io.tailblame.data.TraceParent;
import io.tailblame.engine.Backend;
import io.tailblame.engine.BackendSettings;
import io.tailblame.engine.Miss;
import io.tailblame.engine.Page;
import io.tailblame.engine.Round;
import io.tailblame.policy.PageKind;
import io.tailblame.policy.PageKinds;
import io.tailblame.server.sidecar.AdmissionQueue.Service;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs one connection's pages, whatever protocol asks for them. For its event loop only. */
public final class Pages {
  /** A shorter wait in the queue is no sign of overload, and not worth recording. */
  private static final long NOTABLE_WAIT_NANOS = 1_000_000;

  private static final String NOT_LOOKED_UP =
      "OVERLOADED this server is too far behind to look it up";

  private static final String NOT_FETCHED =
      "OVERLOADED this server is too far behind to fetch it in time";

  private final Sidecar sidecar;
  private final ReplyBuffer out;
  private @Nullable Page open;
  private long openedNanos;

  /** Whether the open page's last round was given full service. */
  private boolean underWay;

  private long arrivedNanos;
  private long deadlinesFromNanos;
  private @Nullable AdmissionQueue queue;

  Pages(Sidecar sidecar, ReplyBuffer out) {
    this.sidecar = sidecar;
    this.out = out;
  }

  /** Sets what admits the next request, and when its latency and its deadlines began. */
  void admit(AdmissionQueue queue, long arrivedNanos, long deadlinesFromNanos) {
    this.queue = queue;
    this.arrivedNanos = arrivedNanos;
    this.deadlinesFromNanos = deadlinesFromNanos;
  }

  /**
   * Runs a request's keys as one round. If it names a kind that its page cannot have, this writes
   * nothing, and returns the error.
   */
  public @Nullable String lookUp(PageRequest request, PageWriter writer, Reply reply) {
    Page page = page(request.kind());
    if (page == null) {
      if (open != null) {
        open.fail();
      }
      return wrongKind(request.kind());
    }
    if (open == null) {
      page.traceUnder(request.traceParent());
    }
    Service service = Objects.requireNonNull(queue).service(rankOf(page));
    underWay = open != null && service == Service.FULL;
    if (service == Service.NONE) {
      sidecar.clients().shedPages.increment();
      writer.failPage(NOT_LOOKED_UP);
      fail(page);
    } else {
      run(request, page, writer, reply, service == Service.HITS || sidecar.tooLateToFetch());
    }
    return null;
  }

  private void run(
      PageRequest request, Page page, PageWriter writer, Reply reply, boolean shedding) {
    BackendTable backends = sidecar.backends();
    Targets targets = backends.targets(request);
    boolean fresh = request.fresh();
    if (!fresh) {
      targets.warmIn(sidecar.engine());
    }
    long deadlineNanos = page.kind().deadlineOr(targets.longestDeadlineNanos());
    Round round = beginRound(page, deadlineNanos, request.mayBeThin(), shedding);
    long dueNanos =
        dueNanos(deadlineNanos > 0 ? deadlineNanos : BackendSettings.MAX_DEADLINE_NANOS);
    Lookups lookups = new Lookups(page, open == null, round, writer, deadlinesFromNanos, dueNanos);
    reply.lookups = lookups;
    if (request.streams()) {
      reply.stream();
    }
    out.setRoom(sidecar.limits().replyBytes());
    writer.beginPage();
    boolean anyFailed = false;
    for (int i = 0; i < targets.count(); i++) {
      writer.moveTo(i);
      String error =
          targets.has(i)
              ? lookUp(targets, i, round, fresh, writer, reply)
              : backends.refusal(request, i);
      if (error != null) {
        int index = i;
        lookups.failKey(
            error,
            () ->
                targets.has(index)
                    ? targets.get(index).name()
                    : BackendTable.quote(request, index));
        anyFailed = true;
      }
    }
    if (anyFailed && shedding) {
      sidecar.clients().shedPages.increment();
    }
    if (reply.waiting()) {
      reply.setRoom(out.room());
      round.send(reply::answered);
      if (round.isShed() && !shedding) {
        sidecar.clients().shedPages.increment(); // The link to its peers is full.
      }
      long askedNanos = request.deadlineNanos();
      if (askedNanos > 0 && askedNanos < deadlineNanos) {
        lookups.cutShort(askedNanos, dueNanos(askedNanos));
      }
    } else {
      round.send(() -> {});
      writer.endPage(reply);
      lookups.answered(sidecar.now());
    }
  }

  private Round beginRound(Page page, long deadlineNanos, boolean mayBeThin, boolean shedding) {
    Round round = page.round(deadlineNanos);
    round.askedTogether();
    if (!mayBeThin) {
      round.needAll();
    }
    long waitedNanos = round.beganNanos() - deadlinesFromNanos;
    if (waitedNanos > NOTABLE_WAIT_NANOS) {
      round.shortenDeadlines(waitedNanos);
      page.addOutsideWait(waitedNanos);
    }
    if (shedding) {
      round.shed();
    }
    return round;
  }

  private long dueNanos(long deadlineNanos) {
    return deadlinesFromNanos + Round.lessMargin(deadlineNanos);
  }

  /** Writes a hit, or leaves a gap for a miss. Returns the key's error if it can do neither. */
  private @Nullable String lookUp(
      Targets targets, int index, Round round, boolean fresh, PageWriter writer, Reply reply) {
    Backend backend = targets.backend(index);
    Key key = targets.key(index);
    Miss miss = fresh ? round.lookupFresh(backend, key) : round.lookup(backend, key, writer);
    if (miss == null) {
      return writer.acceptValue() ? null : Lookups.TOO_LARGE;
    }
    if (round.isShed() && !round.isOptional(backend)) {
      return NOT_FETCHED;
    }
    reply.await(miss, targets.get(index), out);
    return null;
  }

  /** Records that a request's keys were refused, with none looked up. */
  public void refused() {
    endIfForgotten();
    fail(open == null ? sidecar.engine().openPage(arrivedNanos) : open);
  }

  private void fail(Page page) {
    page.fail();
    if (open == null) {
      page.close();
    }
  }

  /**
   * Returns the page that {@link #begin} opened, or else one for this request alone. Returns null
   * if the request names a kind that its page cannot have.
   */
  private @Nullable Page page(@Nullable String kindName) {
    endIfForgotten();
    if (open != null) {
      return kindName == null || open.kind().name().equals(kindName) ? open : null;
    }
    PageKinds kinds = sidecar.engine().pageKinds();
    PageKind kind = kindName == null ? kinds.main() : kinds.named(kindName);
    return kind == null ? null : sidecar.engine().openPage(kind, arrivedNanos);
  }

  private void endIfForgotten() {
    if (open != null && sidecar.now() - openedNanos > sidecar.limits().patience().toNanos()) {
      end(0);
    }
  }

  private String wrongKind(@Nullable String name) {
    PageKinds kinds = sidecar.engine().pageKinds();
    if (open != null && name != null && kinds.named(name) != null) {
      return "NOKIND the open page is of kind '%s'; begin it with TB.BEGIN @%s"
          .formatted(open.kind().name(), name);
    }
    sidecar.clients().unknownKinds.increment();
    String listed = kinds.all().stream().map(PageKind::name).collect(Collectors.joining(", "));
    return "NOKIND no kind of page is named '%s'; the fleet file's pages lists %s"
        .formatted(name, listed.isEmpty() ? "none" : listed);
  }

  /** Returns the rank of the next page, asking for the kind that it names only if that matters. */
  int nextRank(Supplier<@Nullable String> kindName) {
    if (open != null) {
      return rankOf(open);
    }
    PageKinds kinds = sidecar.engine().pageKinds();
    String name = kinds.all().size() > 1 ? kindName.get() : null;
    PageKind kind = name == null ? null : kinds.named(name);
    return kind == null ? 0 : kinds.rankOf(kind);
  }

  /** Refusing a later round would waste the earlier ones, so it comes before new pages. */
  private int rankOf(Page page) {
    return underWay && page.rank() == 0 ? 1 : page.rank();
  }

  public boolean inPage() {
    return open != null;
  }

  /** Opens a page of several rounds, or returns why it cannot have that kind. */
  public @Nullable String begin(@Nullable String kind, @Nullable TraceParent parent) {
    end(0);
    open = page(kind);
    if (open == null) {
      return wrongKind(kind);
    }
    open.traceUnder(parent);
    openedNanos = sidecar.now();
    return null;
  }

  /** Ends the page that {@link #begin} opened, if any. None of its rounds may be waiting. */
  public void end(long outsideNanos) {
    if (open != null) {
      if (outsideNanos > 0) {
        open.addOutsideWait(outsideNanos);
      }
      open.close();
      open = null;
      underWay = false;
    }
  }
}
