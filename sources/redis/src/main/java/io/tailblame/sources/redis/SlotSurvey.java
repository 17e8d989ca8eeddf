package io.tailblame.sources.redis;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.tailblame.source.Fault;
import io.tailblame.sources.redis.SlotMap.Claim;
import io.tailblame.sources.redis.SlotMap.ClusterNode;
import io.tailblame.sources.support.Refusal;
import io.tailblame.time.Clock;
import io.tailblame.time.Tasks;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Protocol.Command;

/**
 * Keeps asking every node of a cluster for its slots. Any thread may call it.
 *
 * <p>Each survey also logs in at the configured address, and starts afresh if that leads to another
 * cluster. If that login is slow, a later survey acts on it. If it fails, the survey goes on with
 * the nodes that it knows.
 */
final class SlotSurvey implements AutoCloseable {
  /** Once enough nodes have answered, a survey ends at the first silence of this length. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(30);

  private static final long LOGIN_PATIENCE_NANOS = MILLISECONDS.toNanos(300);
  private static final long RETRY_MILLIS = 100;

  /** What one address said, which is nothing if it failed. */
  private record Answer(List<Claim> claims, boolean isFromSeed) {}

  private final RedisLogin seed;
  private final long periodMillis;
  private final Predicate<SlotMap> isEnough;
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Tasks.daemons("tailblame-slots"));
  private final Semaphore hurry = new Semaphore(0);
  private final AtomicReference<CompletableFuture<SlotMap>> next =
      new AtomicReference<>(new CompletableFuture<>());
  private volatile @Nullable SlotMap latest;
  private volatile long lostPrimaryNanos = Long.MIN_VALUE;
  private volatile String problem = "the cluster has not answered yet";

  // Only the surveying thread touches these.
  private final Informant atSeed;
  private final PerNode<Informant> informants;
  private Set<String> primaries = Set.of();

  private SlotSurvey(RedisLogin seed, long periodMillis, Predicate<SlotMap> isEnough) {
    this.seed = seed;
    this.periodMillis = periodMillis;
    this.isEnough = isEnough;
    atSeed = new Informant(null);
    informants = new PerNode<>(Informant::new, Informant::hangUp);
  }

  static SlotSurvey start(RedisLogin seed, long periodMillis, Predicate<SlotMap> isEnough) {
    SlotSurvey survey = new SlotSurvey(seed, periodMillis, isEnough);
    survey.threads.execute(survey::run);
    return survey;
  }

  /** Returns the last map that enough nodes gave, however old. */
  @Nullable SlotMap latest() {
    return latest;
  }

  /** Returns when a survey last found that a primary was one no more, or the least long. */
  long lostPrimaryNanos() {
    return lostPrimaryNanos;
  }

  /** Returns why the last survey that failed did so. */
  String problem() {
    return problem;
  }

  /** Returns the outcome of a survey that begins after this call, and soon. */
  CompletableFuture<SlotMap> next() {
    CompletableFuture<SlotMap> outcome = requireNonNull(next.get());
    hurry.release();
    return outcome;
  }

  private void run() {
    try {
      while (true) {
        hurry.drainPermits();
        CompletableFuture<SlotMap> outcome = next.getAndSet(new CompletableFuture<>());
        try {
          SlotMap map = survey(/* mayRepeat= */ true);
          SlotMap before = latest;
          if (before != null && map.hasLostAPrimaryOf(before)) {
            lostPrimaryNanos = Clock.SYSTEM.nanos();
          }
          latest = map;
          outcome.complete(map);
          var unused = hurry.tryAcquire(periodMillis, MILLISECONDS);
        } catch (Refusal e) {
          problem = Refusal.reasonFor(e);
          outcome.completeExceptionally(e);
          Thread.sleep(RETRY_MILLIS);
        }
      }
    } catch (InterruptedException | RejectedExecutionException closed) {
      informants.close();
    }
  }

  private SlotMap survey(boolean mayRepeat) throws InterruptedException, Refusal {
    long beganNanos = Clock.SYSTEM.nanos();
    Hearing late = newHearing(beganNanos);
    late.add(atSeed.lastAnswer.getAndSet(List.of()), /* isFromSeed= */ true);
    if (late.seedHasMoved()) {
      adopt(late.map());
    }
    BlockingQueue<Answer> answers = new LinkedBlockingQueue<>();
    Set<ClusterNode> known = informants.open().keySet();
    boolean askedSeed = atSeed.ask(answers);
    int asked = askedSeed ? 1 : 0;
    for (Informant informant : informants.open().values()) {
      asked += informant.ask(answers) ? 1 : 0;
    }
    Hearing hearing = newHearing(beganNanos);
    while (asked > 0 && !hearing.seedHasMoved()) {
      Answer answer = answers.poll(PATIENCE_NANOS, NANOSECONDS);
      if (answer == null) {
        boolean waitsForSeed =
            askedSeed
                && atSeed.isAwaited()
                && Clock.SYSTEM.nanos() - beganNanos < LOGIN_PATIENCE_NANOS;
        if (!waitsForSeed && hearing.hasAnyOfOurs() && isEnough.test(hearing.map())) {
          break;
        }
      } else {
        hearing.add(answer.claims(), answer.isFromSeed());
        asked--;
      }
    }
    SlotMap map = hearing.map();
    adopt(map);
    if (isEnough.test(map)) {
      return map;
    }
    if (mayRepeat && !known.containsAll(informants.open().keySet())) {
      return survey(/* mayRepeat= */ false);
    }
    throw new Refusal(Fault.UNREACHED, "too few of the cluster's primaries answer: " + aFailure());
  }

  private Hearing newHearing(long beganNanos) {
    Set<String> members =
        informants.open().keySet().stream().map(ClusterNode::id).collect(Collectors.toSet());
    return new Hearing(beganNanos, members, primaries);
  }

  /** Takes a map's nodes as those to ask. */
  private void adopt(SlotMap map) {
    if (!map.primaryIds().isEmpty()) {
      primaries = map.primaryIds();
      informants.keep(map.nodes());
    }
  }

  private String aFailure() {
    return Stream.concat(informants.open().values().stream(), Stream.of(atSeed))
        .map(informant -> informant.failure)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(seed + " knows of no node that has slots");
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }

  /** One address, which is asked one question at a time. */
  private final class Informant {
    private final @Nullable ClusterNode node;
    private final RedisLogin login;

    /** Kept in case it came after its survey had ended. */
    private final AtomicReference<List<Claim>> lastAnswer = new AtomicReference<>(List.of());

    private volatile boolean busy;
    private volatile boolean gone;
    private volatile @Nullable Connection connection;
    private volatile @Nullable String failure;

    /** Takes null for the configured address. */
    Informant(@Nullable ClusterNode node) {
      this.node = node;
      this.login = node == null ? seed : seed.at(node);
    }

    boolean isAwaited() {
      return busy && failure == null;
    }

    /** Returns whether an answer will come. A failure gives an empty one. */
    boolean ask(Queue<Answer> answers) {
      if (busy) {
        return false;
      }
      busy = true;
      threads.execute(
          () -> {
            List<Claim> answer = List.of();
            try {
              answer = read();
              failure = null;
            } catch (Refusal | RuntimeException e) {
              failure = login + ": " + Refusal.reasonFor(e);
            } finally {
              if (answer.isEmpty() || gone || login.nodeId == null) {
                disconnect();
              }
              lastAnswer.set(node == null ? answer : List.of());
              busy = false;
              answers.add(new Answer(answer, login.nodeId == null));
            }
          });
      return true;
    }

    private List<Claim> read() throws Refusal {
      Connection open = connection;
      if (open == null) {
        open = login.open(Connection::new);
        connection = open;
        login.requireItsNode(open);
      }
      open.sendCommand(Command.CLUSTER, "NODES");
      return SlotMap.parse(open.getBulkReply(), login.address.host()).stream()
          .map(
              claim ->
                  claim.own() && node != null && node.id().equals(claim.node().id())
                      ? claim.reachedAs(node)
                      : claim)
          .toList();
    }

    void hangUp() {
      gone = true;
      disconnect();
    }

    private void disconnect() {
      Connection open = connection;
      connection = null;
      if (open != null) {
        Primary.closeQuietly(open);
      }
    }
  }
}
