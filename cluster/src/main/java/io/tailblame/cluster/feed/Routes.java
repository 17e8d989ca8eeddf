package io.tailblame.cluster.feed;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.Transport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Who may serve each feed to a {@link FeedClient}, and who does now. For one thread.
 *
 * <p>Each feed has one list: the relays in a random order, and then the feed's {@link StandIns}.
 * Asking a stand-in makes it open the feed. So stand-ins that are not reading already join the list
 * only when no relay answers at all, and stay on it for as long as their answers are the best.
 *
 * <p>A stand-in that newcomers have outranked stays last on the list while it serves. They may have
 * opened the feed too late to go on from the reader's position.
 */
final class Routes {
  /** A server that has said nothing for this long after a poll is asked last. */
  static final long SILENT_NANOS = MILLISECONDS.toNanos(150);

  /** A stand-in that is silent for this long gives its place to the next server in rank. */
  private static final long ABSENT_NANOS = MILLISECONDS.toNanos(350);

  private static final long STAND_INS_STAY_NANOS = SECONDS.toNanos(2);

  private record Served(Upstream standIn, long nanos) {}

  private final Transport transport;
  private final List<Upstream> relays = new ArrayList<>();
  private final Map<Link, Upstream> byLink = new LinkedHashMap<>();
  private final Map<Topic, Upstream> current = new HashMap<>();

  /** Which stand-in each backend last needed, and when. */
  private final Map<String, Served> served = new HashMap<>();

  private @Nullable StandIns standIns;

  Routes(Transport transport) {
    this.transport = transport;
  }

  void fallBackOn(StandIns servers) {
    standIns = servers;
  }

  /** Keeps the relays in a random order, so that readers spread over them. */
  void opened(Link link, boolean isRelay) {
    Upstream opened = new Upstream(link, isRelay, transport.nanos());
    byLink.put(link, opened);
    if (isRelay) {
      relays.add(transport.randomBelow(relays.size() + 1), opened);
    }
  }

  Upstream closed(Link link) {
    Upstream closed = requireNonNull(byLink.remove(link));
    relays.remove(closed);
    current.values().removeIf(closed::equals);
    return closed;
  }

  Upstream at(Link link) {
    return requireNonNull(byLink.get(link));
  }

  void flush() {
    long nowNanos = transport.nanos();
    byLink.values().forEach(upstream -> upstream.flush(nowNanos));
  }

  /** Returns those that may be asked for a feed, in order. */
  List<Upstream> list(Topic topic) {
    String backend = topic.backend();
    if (standIns == null
        || !(standIns.readsAlways(backend) || needsStandIns(backend) || noRelayAnswers())) {
      return relays;
    }
    List<Upstream> all = new ArrayList<>(relays);
    standIns.linksFor(backend).forEach(link -> all.add(at(link)));
    Upstream last = lastStandIn(backend);
    if (last != null && !all.contains(last) && byLink.containsKey(last.link) && !isSilent(last)) {
      all.add(last);
    }
    return all;
  }

  /** Returns whether a stand-in has lately given a backend's best answer. */
  boolean needsStandIns(String backend) {
    return lastStandIn(backend) != null;
  }

  private @Nullable Upstream lastStandIn(String backend) {
    Served last = served.get(backend);
    return last != null && transport.nanos() - last.nanos() < STAND_INS_STAY_NANOS
        ? last.standIn()
        : null;
  }

  boolean noRelayAnswers() {
    return relays.stream().allMatch(this::isSilent);
  }

  boolean isSilent(Upstream upstream) {
    return upstream.isSilentSince(transport.nanos() - SILENT_NANOS);
  }

  /** Returns the names of the stand-ins that have long been silent. */
  Set<String> absentStandIns() {
    long sinceNanos = transport.nanos() - ABSENT_NANOS;
    return byLink.values().stream()
        .filter(upstream -> !upstream.isRelay && upstream.isSilentSince(sinceNanos))
        .map(upstream -> upstream.link.remoteName())
        .collect(Collectors.toSet());
  }

  /** Returns where a feed's polls go, or null if there is nobody to ask. */
  @Nullable Upstream of(Topic topic) {
    return current.computeIfAbsent(topic, unrouted -> firstOf(list(unrouted)));
  }

  /** Returns the first that is not silent, or else the first. */
  @Nullable Upstream firstOf(List<Upstream> some) {
    return some.stream()
        .filter(upstream -> !isSilent(upstream))
        .findFirst()
        .orElse(some.isEmpty() ? null : some.get(0));
  }

  void moveTo(Upstream next, Topic topic) {
    current.put(topic, next);
  }

  /** Stays with the server whose answer was passed on, if its link is still open. */
  void servedBy(Link link, Topic topic) {
    Upstream server = byLink.get(link);
    if (server != null) {
      moveTo(server, topic);
      if (!server.isRelay) {
        served.put(topic.backend(), new Served(server, transport.nanos()));
      }
    }
  }

  /** Moves a feed on to the next in its list, if its polls still go to this server. */
  void leave(Upstream server, Topic topic) {
    List<Upstream> listed = list(topic);
    int after = listed.indexOf(server) + 1;
    List<Upstream> inTurn = new ArrayList<>(listed.subList(after, listed.size()));
    inTurn.addAll(listed.subList(0, Math.max(0, after - 1)));
    Upstream next = firstOf(inTurn);
    if (next != null) {
      current.replace(topic, server, next);
    }
  }

  /** Has every feed but these start again at the head of its list. */
  void returnAllBut(Collection<Topic> kept) {
    current.keySet().retainAll(kept);
  }
}
