package io.tailblame.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.tailblame.plugin.StandInRule;
import io.tailblame.server.config.BackendConfig;
import io.tailblame.server.config.BackendSecrets;
import io.tailblame.server.config.Connector;
import io.tailblame.server.config.FeedRoute;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.config.Wiring;
import io.tailblame.sources.support.sql.ReplicaSource;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the backends that a process has open in step with the fleet file. Thread-safe. */
final class OpenBackends implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OpenBackends.class);

  private static final long NEW_NANOS = MINUTES.toNanos(1);

  /** A backend of the file, checked in full. */
  record Plan(BackendConfig config, Connector connector, FeedRoute route, StandInRule standIns) {
    boolean opensLike(Plan other) {
      return route == other.route && standIns == other.standIns && config.hasSourceOf(other.config);
    }

    boolean readsLike(Plan other) {
      return route == other.route && connector.dataset().equals(other.connector.dataset());
    }
  }

  /** Puts a backend to use, and gives the wiring whatever undoes that. */
  @FunctionalInterface
  interface Opener {
    void open(Plan plan, Wiring wiring);

    /** Does so in the place of an open backend of that name, which it closes in due course. */
    default void reopen(Plan plan, Wiring wiring, Resources old) {
      old.close();
      open(plan, wiring);
    }
  }

  /** Its secrets are those that it was opened with, and its plan is the latest that fits it. */
  private record Open(Plan plan, BackendSecrets secrets, Resources resources, long sinceNanos) {}

  private final Node node;
  private final Opener opener;
  private final Map<String, Open> open = new LinkedHashMap<>();
  private final Map<String, BackendSecrets> firstSecrets = new HashMap<>();

  /** The file's last plans, of which some may wait for a restart. */
  private Map<String, Plan> lastPlans = Map.of();

  OpenBackends(Node node, Opener opener) {
    this.node = node;
    this.opener = opener;
  }

  /** Checks every backend of {@code fleet}, opening nothing. */
  static Map<String, Plan> plan(Node node, Fleet fleet) {
    Map<String, Plan> plans = new LinkedHashMap<>();
    for (BackendConfig config : fleet.backends().values()) {
      Connector connector = config.connector();
      FeedRoute route = config.route(connector, !fleet.relays().isEmpty());
      if (route == FeedRoute.RELAY && node.fleet().relays().isEmpty()) {
        // The edit lists relays, which this process dials only after a restart.
        route = connector.feed() == FeedRoute.DIRECT ? FeedRoute.DIRECT : FeedRoute.NONE;
      }
      plans.put(config.name(), new Plan(config, connector, route, config.standIns(connector)));
    }
    return plans;
  }

  /**
   * Opens and closes backends to match. An open one takes new secrets, but keeps its source:
   * reopening it would empty it on every server at once, and fetch again the keys that are in
   * flight.
   *
   * @param missedEdits whether a backend may have been removed and added again unseen, which is how
   *     the other processes are given a new source
   */
  synchronized void match(Map<String, Plan> plans, boolean missedEdits) {
    for (Open each : List.copyOf(open.values())) {
      String name = each.plan().config().name();
      Plan plan = plans.get(name);
      if (plan == null) {
        open.remove(name);
        firstSecrets.remove(name);
        each.resources().close();
        LOG.info("Closed backend {}", name);
      } else if (plan.opensLike(each.plan()) && !mayLackSecrets(plan)) {
        unlistReplicas(each, plan);
        takeSecrets(each, plan, plan);
      } else if (missedEdits && !plan.opensLike(each.plan())) {
        LOG.info(
            "Backend {} changed while this process was not looking, so it starts afresh", name);
        reopen(each, plan);
      } else if (wasHalfWritten(each, plan)) {
        LOG.info("The text of backend {} has grown, so it starts afresh from that", name);
        reopen(each, plan);
      } else {
        keepUntilRestart(each, plan);
      }
    }
    lastPlans = plans;
    plans.values().stream()
        .filter(plan -> !open.containsKey(plan.config().name()))
        .forEach(plan -> open(plan, opener));
  }

  /**
   * An edit that waits holds up neither a later change of secrets, nor the removal of a replica.
   */
  private void keepUntilRestart(Open was, Plan now) {
    String name = now.config().name();
    unlistReplicas(was, now);
    if (onlySecretsHaveChanged(was, now)) {
      takeSecrets(was, now, was.plan());
    } else if (!was.secrets().areThoseOf(now.config().secrets())) {
      LOG.warn("The new secrets of {} wait for a restart, with its other changes", name);
    }
    if (was.resources().equals(requireNonNull(open.get(name)).resources())) {
      LOG.warn("The new source or feed of {} takes effect at the next restart", name);
    }
  }

  /** A secret that comes with another change, or is for other data, may not suit what is open. */
  private boolean onlySecretsHaveChanged(Open was, Plan now) {
    Plan last = lastPlans.get(now.config().name());
    return last != null
        && now.opensLike(last)
        && !mayLackSecrets(now)
        && was.secrets().areThoseOf(last.config().secrets())
        && last.readsLike(was.plan())
        && now.config().hasAddressesOf(was.plan().config());
  }

  /**
   * A replica may have been taken off the list for its wrong rows, which a drop would bring back.
   */
  private static void unlistReplicas(Open was, Plan now) {
    List<String> opened = was.plan().config().replicas();
    List<String> listed = now.config().replicas();
    if (!now.readsLike(was.plan()) && areAllOthers(opened, listed)) {
      return; // They are the replicas of other data, and wait with it for a restart.
    }
    IntPredicate stays = place -> isListed(opened.get(place), listed);
    was.resources().ofType(ReplicaSource.class).forEach(source -> source.useOnly(stays));
    long unlisted = IntStream.range(0, opened.size()).filter(stays.negate()).count();
    if (unlisted > 0) {
      LOG.warn(
          "{} of the replicas of {} are no longer listed, and are not read",
          unlisted,
          now.config().name());
    }
  }

  static boolean areAllOthers(List<String> opened, List<String> listed) {
    return !listed.isEmpty() && opened.stream().noneMatch(url -> isListed(url, listed));
  }

  /** A URL's options do not change which replica it leads to. */
  static boolean isListed(String url, List<String> listed) {
    String place = url.split("\\?", 2)[0];
    return listed.stream().anyMatch(each -> each.split("\\?", 2)[0].equals(place));
  }

  /** Half of a file can lack a secret. But one that an edit has added can always be taken back. */
  private boolean mayLackSecrets(Plan plan) {
    BackendSecrets secrets = plan.config().secrets();
    return plan.config().mayBeUnfinished()
        && !secrets.covers(firstSecrets.getOrDefault(plan.config().name(), secrets));
  }

  private void takeSecrets(Open was, Plan now, Plan fitting) {
    String name = now.config().name();
    BackendSecrets edited = now.config().secrets();
    if (!was.secrets().covers(edited)
        || !edited.covers(was.secrets())
        || !was.secrets().inDataset().equals(edited.inDataset())) {
      LOG.info("The new secret of {} may select other data, so it starts afresh", name);
      reopen(was, now);
      return;
    }
    if (was.secrets().follow(edited)) {
      LOG.info("Backend {} has taken its new secret", name);
    }
    // This file may show that the backend's text was whole.
    open.put(name, new Open(fitting, was.secrets(), was.resources(), was.sinceNanos()));
  }

  private void reopen(Open was, Plan now) {
    open.remove(now.config().name());
    open(now, (plan, wiring) -> opener.reopen(plan, wiring, wiring.own(was.resources())));
  }

  /**
   * A file whose writer stalled can be valid, with its last backend cut short. That looks just like
   * an edit in place at the file's end, so an older backend that reads the right data keeps its
   * entries.
   */
  private boolean wasHalfWritten(Open was, Plan now) {
    boolean isNew = node.scheduler().nanos() - was.sinceNanos() < NEW_NANOS;
    return now.config().continues(was.plan().config(), isNew)
        && (isNew || !now.readsLike(was.plan()));
  }

  private void open(Plan plan, Opener how) {
    String name = plan.config().name();
    Resources resources = new Resources();
    try {
      how.open(plan, node.wiring(name, resources));
    } catch (RuntimeException e) {
      resources.close();
      throw e;
    }
    firstSecrets.merge(name, plan.config().secrets(), (was, now) -> now.covers(was) ? was : now);
    open.put(name, new Open(plan, plan.config().secrets(), resources, node.scheduler().nanos()));
  }

  @Override
  public synchronized void close() {
    open.values().forEach(each -> each.resources().close());
    open.clear();
  }
}
