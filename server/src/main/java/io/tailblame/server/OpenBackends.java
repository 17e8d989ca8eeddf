package io.tailblame.server;

import io.tailblame.server.config.BackendConfig;
import io.tailblame.server.config.Connector;
import io.tailblame.server.config.FeedRoute;
import io.tailblame.server.config.Fleet;
import io.tailblame.server.config.Wiring;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the backends that a process has open in step with the fleet file. Thread-safe. */
final class OpenBackends implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(OpenBackends.class);

  /** A backend of the file, checked in full. */
  record Plan(BackendConfig config, Connector connector, FeedRoute route) {}

  /** Puts a backend to use, and gives the wiring whatever undoes that. */
  @FunctionalInterface
  interface Opener {
    void open(Plan plan, Wiring wiring);
  }

  private record Open(Plan plan, Resources resources) {}

  private final Node node;
  private final Opener opener;
  private final Map<String, Open> open = new LinkedHashMap<>();

  OpenBackends(Node node, Opener opener) {
    this.node = node;
    this.opener = opener;
  }

  /** Checks every backend of {@code fleet}, opening nothing. */
  static Map<String, Plan> plan(Node node, Fleet fleet) {
    Map<String, Plan> plans = new LinkedHashMap<>();
    for (BackendConfig config : fleet.backends().values()) {
      Connector connector = config.connector();
      FeedRoute route = config.route(connector, !node.fleet().relays().isEmpty());
      plans.put(config.name(), new Plan(config, connector, route));
    }
    return plans;
  }

  /**
   * Opens and closes backends to match. An open one keeps its source: reopening it would empty it
   * on every server at once, and fetch again the keys that are in flight.
   */
  synchronized void match(Map<String, Plan> plans) {
    for (Open each : List.copyOf(open.values())) {
      BackendConfig was = each.plan().config();
      Plan plan = plans.get(was.name());
      if (plan == null) {
        open.remove(was.name());
        each.resources().close();
        LOG.info("Closed backend {}", was.name());
      } else if (plan.route() != each.plan().route() || !plan.config().hasSourceOf(was)) {
        LOG.warn("The new source or feed of {} takes effect at the next restart", was.name());
      }
    }
    plans.values().stream()
        .filter(plan -> !open.containsKey(plan.config().name()))
        .forEach(this::open);
  }

  private void open(Plan plan) {
    String name = plan.config().name();
    Resources resources = new Resources();
    try {
      opener.open(plan, node.wiring(name, resources));
    } catch (RuntimeException e) {
      resources.close();
      throw e;
    }
    open.put(name, new Open(plan, resources));
  }

  @Override
  public synchronized void close() {
    open.values().forEach(each -> each.resources().close());
    open.clear();
  }
}
