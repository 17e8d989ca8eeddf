package io.tailblame.cluster.feed;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Transport;
import io.tailblame.internal.memory.LogWindow;
import io.tailblame.source.ChangeFeed;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's part in serving feeds when no relay does. Any thread may call its public methods; its
 * state belongs to its {@link FeedClient}'s thread.
 *
 * <p>Each server tells its peers which feeds it could read. From the peers that it hears, every
 * server {@linkplain Candidate#choose chooses} two or three <em>stand-ins</em> for each feed. There
 * is no election: servers that hear the same peers choose alike, so each side of a split has its
 * own. A server opens a feed only if it has chosen itself, which keeps the readers few whoever
 * asks.
 *
 * <p>A stand-in is a relay for one feed: the same {@link Mirror}, behind the same {@link
 * FeedOffers}. It passes on the feed's own positions and the age of its evidence. So a wrong choice
 * can cost hits, but never a right answer.
 */
public final class StandIns {
  private static final Logger LOG = LoggerFactory.getLogger(StandIns.class);

  /** A server that has just joined knows few peers, and would choose itself for every feed. */
  private static final long SETTLE_NANOS = SECONDS.toNanos(5);

  private static final long REVIEW_NANOS = SECONDS.toNanos(1);
  private static final long HURRIED_NANOS = MILLISECONDS.toNanos(20);

  /** The heap may be an app's. A reader that is further behind is referred to the feed itself. */
  private static final long LOG_BYTES = 32 << 20;

  /** A feed that this server has opened, and what closes it, which may block. */
  public record OpenedFeed(ChangeFeed changes, Runnable closer) {}

  /**
   * What an operator should know of one feed.
   *
   * @param servedByStandIns whether this server gets the feed from stand-ins
   * @param failure why this server cannot read the feed, though it is a stand-in
   */
  public record State(boolean servedByStandIns, @Nullable String failure) {}

  /**
   * A feed that this server could stand in for.
   *
   * @param origin names what the feed connects to, or is empty. Feeds with one origin get the same
   *     stand-ins, which share their logins to it. Other feeds are spread over the fleet.
   * @param readsAlways see {@link io.tailblame.plugin.StandInRule#ALWAYS}
   * @param opener may block
   * @param listener is told of each new state, and must not block
   */
  public record Part(
      String backend,
      String dataset,
      String origin,
      boolean readsAlways,
      Supplier<OpenedFeed> opener,
      Consumer<State> listener) {
    Topic topic() {
      return Topic.of(backend, dataset);
    }
  }

  private final Transport transport;
  private final Routes routes;
  private final LinkHandler client;
  private final Executor blocking;
  private final FeedOffers offers;
  private final LogWindow window = new LogWindow(LOG_BYTES);
  private final Map<String, StandIn> feeds = new LinkedHashMap<>();
  private final Map<StandIn, State> states = new HashMap<>();
  private @Nullable Membership joined;
  private boolean settled;
  private boolean hurried;
  private boolean inUse;

  /** Takes an executor for opening and closing feeds, which must run its tasks in order. */
  public StandIns(FeedClient reader, Executor blocking) {
    this.transport = reader.transport;
    this.routes = reader.routes;
    this.client = reader.handler(/* ofRelays= */ false);
    this.blocking = blocking;
    offers = new FeedOffers(transport);
  }

  /**
   * Starts to rank this server with its peers. Call it once.
   *
   * @param zone names the servers that may be lost together with this one
   * @return the handler for its links with those peers
   */
  public LinkHandler join(String name, String zone) {
    Membership membership = new Membership(new Candidate(name, zone, new long[0]));
    transport.schedule(
        0,
        () -> {
          joined = membership;
          routes.fallBackOn(this);
          keepReviewing();
        });
    transport.schedule(
        SETTLE_NANOS,
        () -> {
          settled = true;
          announce();
        });
    return membership.lanes;
  }

  /** Lets stand-ins serve a feed, and offers to be one. Closing the result undoes both. */
  public Transport.Endpoint add(Part part) {
    StandIn feed = new StandIn(part, transport, blocking, window, this::hurry);
    transport.schedule(
        0,
        () -> {
          feeds.put(part.backend(), feed);
          offers.offer(part.backend(), part.dataset(), feed);
          announce();
        });
    return () -> {
      if (!transport.isClosed()) {
        transport.schedule(0, () -> remove(feed));
      }
    };
  }

  private void remove(StandIn feed) {
    feed.withdraw();
    states.remove(feed);
    if (feeds.remove(feed.part.backend(), feed)) {
      offers.withdraw(feed.part.backend());
      announce();
    }
  }

  private void announce() {
    if (joined != null && settled) {
      joined.lanes.offer(
          feeds.values().stream()
              .mapToLong(feed -> Candidate.offer(feed.part.topic(), feed.part.origin()))
              .sorted()
              .toArray());
    }
  }

  /** Returns whether a feed's stand-ins read it in advance, which a lone candidate does not. */
  boolean readsAlways(String backend) {
    StandIn feed = feeds.get(backend);
    return feed != null
        && feed.readsAlways()
        && joined != null
        && joined.chosenFor(feed).size() > 1;
  }

  /** Returns the lanes to a feed's stand-ins, with the stand-in of this server's zone first. */
  List<Link> linksFor(String backend) {
    StandIn feed = feeds.get(backend);
    Membership fleet = joined;
    if (feed == null || fleet == null) {
      return List.of();
    }
    return fleet.chosenFor(feed).stream()
        .sorted(Comparator.comparing(server -> !server.zone().equals(fleet.self.zone())))
        .map(server -> fleet.lanes.laneTo(server.name()))
        .toList();
  }

  private void keepReviewing() {
    if (!transport.isClosed()) {
      transport.schedule(REVIEW_NANOS, this::keepReviewing);
      feeds.values().forEach(this::review);
      feeds.values().forEach(this::report);
      logUse();
    }
  }

  /** Reviews often, for as long as any poll waits for a feed to open. */
  private void hurry() {
    if (!hurried) {
      hurried = true;
      transport.schedule(0, this::reviewHeld);
    }
  }

  private void reviewHeld() {
    feeds.values().stream().filter(StandIn::holdsPolls).forEach(this::review);
    hurried = feeds.values().stream().anyMatch(StandIn::holdsPolls);
    if (hurried) {
      transport.schedule(HURRIED_NANOS, this::reviewHeld);
    }
  }

  private void review(StandIn feed) {
    Membership fleet = Objects.requireNonNull(joined);
    List<Candidate> chosen = feed.isInDemand() ? fleet.chosenFor(feed) : List.of();
    feed.review(
        chosen.stream().anyMatch(server -> server.name().equals(fleet.self.name())),
        chosen.size() < 2);
  }

  private void report(StandIn feed) {
    String backend = feed.part.backend();
    State now = new State(routes.needsStandIns(backend), feed.failure());
    State before = Objects.requireNonNullElse(states.put(feed, now), new State(false, null));
    if (now.failure() != null && before.failure() == null) {
      LOG.warn("This server cannot stand in for the relays of {}: {}", backend, now.failure());
    }
    if (!now.equals(before)) {
      feed.part.listener().accept(now);
    }
  }

  private void logUse() {
    List<String> served = feeds.keySet().stream().filter(routes::needsStandIns).toList();
    if (!inUse && !served.isEmpty()) {
      LOG.warn(
          "Servers are standing in for the relays, which do not serve the feeds of {}", served);
    } else if (inUse && served.isEmpty()) {
      LOG.info("Stand-ins no longer serve any of this server's feeds");
    }
    inUse = !served.isEmpty();
  }

  /** This server among its peers. It ranks them again only when they, or their silence, change. */
  private final class Membership {
    final Candidate self;
    final PeerLanes lanes;
    private final Map<Topic, List<Candidate>> chosen = new HashMap<>();
    private List<Candidate> candidates = List.of();
    private Set<String> absent = Set.of();

    Membership(Candidate self) {
      this.self = self;
      lanes = new PeerLanes(transport, self, client, offers);
    }

    @SuppressWarnings("ReferenceEquality") // The list is replaced only when it changes.
    List<Candidate> chosenFor(StandIn feed) {
      Set<String> absentNow = routes.absentStandIns();
      if (candidates != lanes.candidates() || !absent.equals(absentNow)) {
        candidates = lanes.candidates();
        absent = absentNow;
        chosen.clear();
      }
      return chosen.computeIfAbsent(
          feed.part.topic(),
          topic ->
              Candidate.choose(
                  candidates.stream().filter(server -> !absent.contains(server.name())).toList(),
                  Candidate.idOf(topic)));
    }
  }
}
