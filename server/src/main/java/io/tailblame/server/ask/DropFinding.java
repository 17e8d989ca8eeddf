package io.tailblame.server.ask;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.tailblame.cluster.ask.Answers;
import io.tailblame.cluster.ask.DropQuestion;
import io.tailblame.internal.watch.Dropped;
import io.tailblame.server.status.Text;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * Who heard a drop, for each backend that it named.
 *
 * @param unasked the listed controllers that run, but did not take the drop. They may have servers
 *     of their own.
 */
public record DropFinding(
    Map<String, Outcome> backends, @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> unasked)
    implements Finding {
  /**
   * One backend's drop.
   *
   * @param dropped false if no server that answered has the backend
   * @param durable false if no disk, or in a fleet with none no peer, took the drop in time
   * @param servers those that heard it, from the controller or from a peer
   * @param respelt what was dropped in place of keys that the backend spells otherwise
   */
  public record Outcome(
      int keys, boolean dropped, boolean durable, Turnout servers, List<String> respelt) {
    private Outcome and(Outcome other) {
      return new Outcome(
          keys,
          dropped || other.dropped,
          (dropped && other.dropped) ? (durable && other.durable) : (durable || other.durable),
          servers.and(other.servers),
          dropped ? respelt : other.respelt);
    }
  }

  /** Adds what another controller found of the same drop. */
  public DropFinding and(DropFinding other) {
    Map<String, Outcome> both = new TreeMap<>(backends);
    other.backends.forEach((backend, outcome) -> both.merge(backend, outcome, Outcome::and));
    return new DropFinding(both, unasked);
  }

  public DropFinding without(List<String> controllers) {
    return new DropFinding(backends, controllers);
  }

  static Outcome notMade(int keys, Set<String> known) {
    Map<String, Answers.Silence> missing = new TreeMap<>();
    known.forEach(server -> missing.put(server, Answers.Silence.NOT_ASKED));
    return new Outcome(keys, false, false, new Turnout(0, missing), List.of());
  }

  /** Combines the answers of the servers that were told to drop, out of all those known. */
  static Outcome outcome(
      DropQuestion question,
      Set<String> known,
      Map<String, Answers.Silence> away,
      List<Answers<Optional<Dropped>>> rounds) {
    Set<String> heard = new HashSet<>();
    Map<String, Answers.Silence> missing = new TreeMap<>();
    List<Dropped> drops = new ArrayList<>();
    for (Answers<Optional<Dropped>> round : rounds) {
      heard.addAll(round.given().keySet());
      missing.putAll(round.missing());
      round.given().values().forEach(answer -> answer.ifPresent(drops::add));
    }
    drops.forEach(drop -> heard.addAll(drop.heardBy()));
    missing.putAll(away);
    missing.keySet().removeAll(heard);
    heard.retainAll(known);
    return new Outcome(
        question.keys().size(),
        !drops.isEmpty(),
        !drops.isEmpty() && drops.stream().allMatch(Dropped::durable),
        new Turnout(heard.size(), missing),
        drops.stream()
            .flatMap(drop -> drop.respelt().stream())
            .distinct()
            .map(key -> new KeyName(question.backend(), key).toString())
            .toList());
  }

  @Override
  public boolean succeeded() {
    return unasked.isEmpty()
        && backends.values().stream()
            .allMatch(it -> it.durable() && it.servers().missing().isEmpty());
  }

  @Override
  public String describe() {
    Text text = new Text();
    backends.forEach((backend, outcome) -> describe(text, KeyName.harmless(backend), outcome));
    if (!unasked.isEmpty()) {
      text.line(
          "The drop did not go through "
              + Turnout.some(unasked)
              + ", whose servers may serve old values. Send it again once every controller that"
              + " the file lists has the file's name, secret and TLS.");
    }
    return text.toString();
  }

  private static void describe(Text text, String backend, Outcome outcome) {
    Turnout servers = outcome.servers();
    if (!outcome.dropped()) {
      servers.addTo(text, "answered");
      text.line(
          "No drop is confirmed: no server that answered has a backend named " + backend + ".");
      return;
    }
    if (!outcome.respelt().isEmpty()) {
      text.line(
          "A Spring cache's keys start with the first argument in braces, so this dropped: "
              + String.join(" ", outcome.respelt()));
    }
    servers.addTo(text, "heard the drop in " + backend);
    if (!servers.missing().isEmpty()) {
      text.line(
          "The others may serve old values until they reach a peer that heard. Send it again to check.");
    }
    if (!outcome.durable()) {
      text.line(
          "No peer or disk that the fleet counts on has the drop, so a crash or a power cut may undo it. Send it again.");
    }
  }
}
