package io.tailblame.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.tailblame.internal.memory.PackedKeys;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One feed made of several logs that are ordered apart, such as a topic's partitions or a
 * database's shards. Any thread may call it.
 *
 * <p>Its position holds each log's own offset, in the order of their names, and its epoch is a hash
 * of their names and epochs. So every reader of the same logs has the same positions, and a server
 * can move between relays. Its evidence is the oldest of theirs: one log that is silent ends
 * renewal. If a log is added, removed or reset, the whole feed is reset, since nothing says which
 * keys were that log's.
 */
public final class NamedLogs implements ChangeFeed, NonBlocking {
  private static final String OTHER_LOGS = "one of its logs was added, removed or restarted";

  /** The logs' names and epochs, as last seen. */
  private record Lineup(List<String> names, List<Long> epochs) {
    long epoch() {
      HashStream64 hash = Hashing.komihash5_0().hashStream();
      for (int log = 0; log < names.size(); log++) {
        hash.putByteArray(names.get(log).getBytes(UTF_8)).putLong(epochs.get(log));
      }
      return hash.getAsLong();
    }

    boolean has(Position position) {
      return position.logs() == names.size() && position.epoch() == epoch();
    }

    Position partOf(Position whole, int log) {
      return new Position(epochs.get(log), whole.offsetIn(log));
    }
  }

  private final Supplier<? extends Map<String, ? extends ChangeFeed>> logs;

  /** Is shared with its views for datasets. */
  private final AtomicReference<Lineup> known;

  /** Takes what gives the logs by name, at each request. Neither it nor any log may block. */
  public NamedLogs(Supplier<? extends Map<String, ? extends ChangeFeed>> logs) {
    this(logs, new AtomicReference<>(new Lineup(List.of(), List.of())));
  }

  private NamedLogs(
      Supplier<? extends Map<String, ? extends ChangeFeed>> logs, AtomicReference<Lineup> known) {
    this.logs = logs;
    this.known = known;
  }

  @Override
  public CompletableFuture<Changes> changesSince(@Nullable Position since) {
    SortedMap<String, ChangeFeed> byName = new TreeMap<>(logs.get());
    List<String> names = List.copyOf(byName.keySet());
    Lineup lineup = requireNonNull(known.get());
    Position asked =
        since != null && lineup.names().equals(names) && lineup.has(since) ? since : null;
    List<CompletableFuture<Changes>> requests = new ArrayList<>();
    for (ChangeFeed log : byName.values()) {
      requests.add(
          ChangeFeed.ask(log, asked == null ? null : lineup.partOf(asked, requests.size())));
    }
    CompletableFuture<Changes> whole =
        CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new))
            .thenApply(
                done -> {
                  List<Changes> answers = requests.stream().map(CompletableFuture::join).toList();
                  Position to = noteHead(names, answers);
                  return asked == null ? start(since, to) : join(lineup, asked, to, answers);
                });
    var unused =
        whole.whenComplete((changes, failure) -> requests.forEach(each -> each.cancel(false)));
    return whole;
  }

  private Position noteHead(List<String> names, List<Changes> answers) {
    if (answers.stream().anyMatch(answer -> answer.to().logs() > 1)) {
      throw new IllegalStateException("a named log cannot itself have several logs");
    }
    Lineup lineup = new Lineup(names, answers.stream().map(answer -> answer.to().epoch()).toList());
    known.set(lineup);
    return Position.of(lineup.epoch(), names.size(), log -> answers.get(log).to().offset());
  }

  /**
   * A reader that came from another relay stays where it is, and can be served when it asks again.
   */
  private static Changes start(@Nullable Position since, Position head) {
    return since != null && since.epoch() == head.epoch() && since.logs() == head.logs()
        ? new Changes(since, since, List.of(), Changes.NO_EVIDENCE, true)
        : Changes.startAt(head, since == null ? "" : OTHER_LOGS);
  }

  private static Changes join(Lineup lineup, Position since, Position to, List<Changes> answers) {
    for (int log = 0; log < answers.size(); log++) {
      Changes answer = answers.get(log);
      Position asked = lineup.partOf(since, log);
      if (!asked.equals(answer.from()) || !answer.to().covers(asked)) {
        String why =
            answer.reason().isEmpty()
                ? "it cannot go on from this reader's position"
                : answer.reason();
        return Changes.startAt(to, "log " + lineup.names().get(log) + ": " + why);
      }
    }
    return new Changes(
        since,
        to,
        PackedKeys.join(answers.stream().map(answer -> PackedKeys.of(answer.keys())).toList()),
        answers.stream().mapToLong(Changes::ageNanos).max().orElseThrow(),
        answers.stream().anyMatch(Changes::more),
        "",
        answers.stream().anyMatch(Changes::provisional),
        PackedValues.join(answers.stream().map(Changes::values).toList()));
  }

  @Override
  public ChangeFeed of(String dataset) {
    return new NamedLogs(
        () -> {
          Map<String, ChangeFeed> views = new TreeMap<>(logs.get());
          views.replaceAll((name, log) -> log.of(dataset));
          return views;
        },
        known);
  }

  @Override
  public boolean disowns(Position position) {
    Lineup lineup = requireNonNull(known.get());
    if (!lineup.has(position)) {
      return false; // Its epoch already resets such a reader.
    }
    Map<String, ? extends ChangeFeed> byName = logs.get();
    for (int i = 0; i < lineup.names().size(); i++) {
      ChangeFeed log = byName.get(lineup.names().get(i));
      if (log != null && log.disowns(lineup.partOf(position, i))) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean needsItsSource() {
    return logs.get().values().stream().anyMatch(ChangeFeed::needsItsSource);
  }
}
