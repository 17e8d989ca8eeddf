package io.tailblame.server.ask;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.tailblame.cluster.ask.Answers;
import io.tailblame.cluster.ask.Asker;
import io.tailblame.cluster.ask.DropQuestion;
import io.tailblame.cluster.ask.HotQuestion;
import io.tailblame.cluster.ask.KeyQuestion;
import io.tailblame.cluster.ask.SlowQuestion;
import io.tailblame.cluster.control.Role;
import io.tailblame.cluster.control.Status;
import io.tailblame.data.Key;
import io.tailblame.internal.watch.KeyRates;
import io.tailblame.policy.PageKinds;
import io.tailblame.server.net.HttpPort;
import io.tailblame.server.status.Json;
import io.tailblame.server.status.Sizing;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns each {@link Request} into questions for a controller's servers. Any thread may call it. */
public final class FleetQuestions {
  /**
   * The most pages that all the servers together are asked for, unless that leaves each under 5.
   */
  private static final int MAX_PAGES = 5000;

  /** A key that no server has among its very busiest may still be among the fleet's. */
  private static final int CANDIDATES_A_ROW = 3;

  // A drop waits 3.5 s for a controller that has just started. Its two rounds may take 6 s more.
  private static final int LISTENING_POLLS = 35;
  private static final long POLL_MILLIS = 100;

  private final Asker asker;
  private final Supplier<Map<String, Answers.Silence>> unlinked;
  private final Consumer<DropQuestion> remember;
  private final Supplier<Status> status;
  private final Supplier<Sizing> sizing;

  public FleetQuestions(
      Asker asker,
      Supplier<Map<String, Answers.Silence>> unlinked,
      Consumer<DropQuestion> remember,
      Supplier<Status> status,
      Supplier<Sizing> sizing) {
    this.sizing = sizing;
    this.asker = asker;
    this.unlinked = unlinked;
    this.remember = remember;
    this.status = status;
  }

  public void route(HttpPort http) {
    accept(http, Request.Drop.PATH, Request.Drop.class, this::drop);
    accept(http, Request.Explain.PATH, Request.Explain.class, this::explain);
    accept(http, Request.Slow.PATH, Request.Slow.class, this::slow);
    accept(http, Request.Hot.PATH, Request.Hot.class, this::hot);
    accept(http, Request.Plan.PATH, Request.Plan.class, this::plan);
  }

  private static <R extends Request> void accept(
      HttpPort http,
      String path,
      Class<R> type,
      Function<R, CompletionStage<? extends Finding>> how) {
    http.accept(path, json -> how.apply(read(json, type)).thenApply(Json::write));
  }

  private static <R extends Request> R read(String json, Class<R> type) {
    try {
      return Optional.ofNullable(Json.read(json, type))
          .orElseThrow(() -> new IllegalArgumentException("send a JSON object"));
    } catch (JsonProcessingException e) {
      throw e.getCause() instanceof IllegalArgumentException refusal
          ? refusal
          : new IllegalArgumentException(
              "that is not this question's JSON: " + e.getOriginalMessage(), e);
    }
  }

  /** Returns the servers that it knows of, whether or not it hears them. */
  private Set<String> servers() {
    Set<String> servers = new TreeSet<>(asker.linked());
    status.get().servers().forEach(server -> servers.add(server.id().name()));
    return servers;
  }

  CompletableFuture<DropFinding> drop(Request.Drop request) {
    Map<String, List<Key>> keys = new TreeMap<>();
    for (String text : request.keys()) {
      KeyName name = KeyName.parse(text);
      keys.computeIfAbsent(name.backend(), unused -> new ArrayList<>()).add(name.key());
    }
    Map<String, CompletableFuture<DropFinding.Outcome>> drops = new TreeMap<>();
    CompletableFuture<Boolean> known = knowsTheFleet(LISTENING_POLLS);
    keys.forEach(
        (backend, its) ->
            drops.put(
                backend,
                known.thenComposeAsync(
                    knows ->
                        knows
                            ? drop(new DropQuestion(backend, its))
                            : completedFuture(DropFinding.notMade(its.size(), servers())))));
    return CompletableFuture.allOf(drops.values().toArray(CompletableFuture<?>[]::new))
        .thenApply(
            done -> {
              Map<String, DropFinding.Outcome> outcomes = new TreeMap<>();
              drops.forEach((backend, drop) -> outcomes.put(backend, drop.join()));
              return new DropFinding(outcomes, List.of());
            });
  }

  /** A controller that is still listening may have heard only some of the servers. */
  private CompletableFuture<Boolean> knowsTheFleet(int pollsLeft) {
    boolean knows = status.get().role() != Role.LISTENING;
    return knows || pollsLeft == 0
        ? completedFuture(knows)
        : completedFuture(pollsLeft - 1)
            .thenComposeAsync(
                this::knowsTheFleet, CompletableFuture.delayedExecutor(POLL_MILLIS, MILLISECONDS));
  }

  /**
   * One server makes the drop, and its peers hear of it as they would of an app's. That reaches
   * older releases too. Only the servers that it cannot vouch for are then told themselves.
   */
  private CompletableFuture<DropFinding.Outcome> drop(DropQuestion question) {
    remember.accept(question);
    Map<String, Answers.Silence> away = unlinked.get();
    Set<String> known = servers();
    away.keySet().removeAll(known);
    known.addAll(away.keySet());
    List<String> first =
        status.get().servers().stream()
            .sorted(comparingLong(Status.Server::ageNanos))
            .map(server -> server.id().name())
            .filter(asker::canAsk)
            .limit(1)
            .toList();
    return asker
        .ask(question, first)
        .thenCompose(
            one -> {
              Set<String> rest = new HashSet<>(known);
              rest.removeAll(one.given().keySet());
              one.given()
                  .values()
                  .forEach(it -> it.ifPresent(drop -> drop.heardBy().forEach(rest::remove)));
              return asker
                  .ask(question, rest)
                  .thenApply(two -> DropFinding.outcome(question, known, away, List.of(one, two)));
            });
  }

  CompletableFuture<KeyFinding> explain(Request.Explain request) {
    KeyName name = KeyName.parse(request.key());
    Map<String, String> cells = new HashMap<>();
    status.get().servers().forEach(server -> cells.put(server.id().name(), server.id().cell()));
    return asker
        .ask(new KeyQuestion(name.backend(), name.key()), servers())
        .thenApply(answers -> KeyFinding.of(name, answers, cells));
  }

  CompletableFuture<SlowFinding> slow(Request.Slow request) {
    Set<String> servers = servers();
    int each = Math.min(request.rows(), Math.max(5, MAX_PAGES / Math.max(1, servers.size())));
    var question = new SlowQuestion(reported(request.backend()), listed(request.kind()), each);
    return asker
        .ask(question, servers)
        .thenApply(answers -> SlowFinding.of(answers, request.rows()));
  }

  /**
   * Each server names its busiest keys, and is then asked about the best of everyone's. A sum of
   * the first lists alone would be short by each server whose list a key just missed.
   */
  CompletableFuture<HotFinding> hot(Request.Hot request) {
    String backend = reported(request.backend());
    int rows = request.rows();
    return asker
        .ask(new HotQuestion(backend, rows, Set.of()), servers())
        .thenCompose(
            tops -> {
              Set<KeyRates.Id> candidates =
                  KeyRates.topOfEach(HotFinding.sum(tops.given().values()), CANDIDATES_A_ROW * rows)
                      .stream()
                      .map(KeyRates::id)
                      .collect(toSet());
              return asker
                  .ask(new HotQuestion(backend, 0, candidates), tops.given().keySet())
                  .thenApply(
                      rates -> {
                        Map<String, Answers.Silence> missing = new TreeMap<>(tops.missing());
                        missing.putAll(rates.missing());
                        return HotFinding.of(
                            new Turnout(rates.given().size(), missing),
                            HotFinding.sum(rates.given().values()),
                            rows);
                      });
            });
  }

  /** The servers' reports have all that this needs. */
  CompletableFuture<PlanFinding> plan(Request.Plan request) {
    return completedFuture(PlanFinding.of(sizing.get(), request));
  }

  private String listed(@Nullable String kind) {
    if (kind != null
        && !kind.equals(PageKinds.NONE.main().name())
        && !status.get().recent().kinds().containsKey(kind)) {
      throw new IllegalArgumentException(
          "no server lists a kind of page named " + KeyName.harmless(kind));
    }
    return requireNonNullElse(kind, "");
  }

  /** Refuses a misspelt backend, which would otherwise seem to have no trouble. */
  private String reported(@Nullable String backend) {
    Set<String> names = status.get().recent().backends().keySet();
    if (backend != null && !names.isEmpty() && !names.contains(backend)) {
      throw new IllegalArgumentException(
          "no server reports a backend named " + KeyName.harmless(backend));
    }
    return requireNonNullElse(backend, "");
  }
}
