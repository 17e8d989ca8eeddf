package io.tailblame.audit.trial;

import io.tailblame.audit.Child;
import io.tailblame.audit.Fleet.Server;
import io.tailblame.audit.History;
import io.tailblame.audit.History.Effect;
import io.tailblame.audit.History.Fault;
import io.tailblame.audit.History.Fetch;
import io.tailblame.audit.History.Read;
import io.tailblame.audit.Key;
import io.tailblame.audit.Link;
import io.tailblame.audit.Promise;
import io.tailblame.audit.Threads;
import io.tailblame.audit.Threads.Step;
import io.tailblame.audit.Threads.Task;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Loses, pauses and cuts off a whole zone. During each fault the servers that are left all read
 * some keys that none of them holds, to count what the fault costs the backend.
 */
final class ZoneFaults implements Piece {
  private static final int HERD_KEYS = 1000;

  /** A fifth may have met a home that was silent for a moment. */
  private static final double SLACK = 1.2;

  private final Stage stage;
  private final TrialFleet fleet;
  private final OwnFeedService backend;

  ZoneFaults(Stage stage, OwnFeedService backend) {
    this.stage = stage;
    this.backend = backend;
    fleet = stage.fleet;
  }

  @Override
  public List<Task> loneFaults() {
    return List.of(
        this::waitOutTheNewEpoch,
        () -> herd("no fault", fleet.servers, 1),
        () -> dropWhatTheFeedOmits(fleet.servers),
        () -> stop(anyZone(), "STOP", child -> child.signal("STOP"), child -> child.signal("CONT")),
        () -> split(anyZone()),
        () -> isolate(anyZone()),
        () -> stop(anyZone(), "KILL", child -> child.end("KILL"), Child::restart));
  }

  /** Until then an entry lasts under 2 s, so a herd that takes longer must fetch its keys again. */
  private void waitOutTheNewEpoch() {
    Threads.sleep(backend.newEpochAt + OwnFeedService.NEW_EPOCH_MS - History.now());
  }

  private void stop(List<Server> zone, String how, Step<Child> begin, Step<Child> undo)
      throws Exception {
    List<Child> children = zone.stream().map(Server::child).toList();
    record(
        zone,
        how,
        Effect.SERVER_DOWN,
        () -> {
          Threads.forEach(children, begin).run();
          carryOnWithout(zone, how);
          Threads.forEach(children, undo).run();
          Threads.forEach(children, Child::awaitAnswer).run();
        });
  }

  /** The zone still reaches the backend, the relays and the controllers, so no lookup may fail. */
  private void split(List<Server> zone) throws Exception {
    cut(zone, "other zones", border(zone), "both", () -> herds("a split", fleet.servers, 2));
  }

  private void isolate(List<Server> zone) throws Exception {
    List<Link> links = border(zone);
    zone.forEach(server -> links.addAll(server.controllers()));
    zone.forEach(server -> links.addAll(server.relays()));
    // A fetch that was held up on its way would reach the service late, and look like a second one.
    List<Link> toBackend = backend.circuit.from(TrialFleet.names(zone));
    Task herds = () -> carryOnWithout(zone, "isolation");
    record(
        zone,
        "isolated",
        Effect.ISOLATED,
        () ->
            cut(
                zone,
                "the fleet",
                links,
                "both",
                () -> cut(zone, "the backend", toBackend, "replies", herds)));
  }

  /** The drops come before the others can know of the fault. */
  private void carryOnWithout(List<Server> zone, String fault) throws InterruptedException {
    List<Server> dropper = List.of(stage.striker.pick(outside(zone)));
    Thread drops = Threads.start(() -> dropWhatTheFeedOmits(dropper));
    herds("a zone's " + fault, outside(zone), 1);
    drops.join();
  }

  /** Only the drop can tell the other zones of these writes. */
  private void dropWhatTheFeedOmits(List<Server> servers) {
    List<Key> keys = stage.reservedKeys();
    stage.history.omitted.addAll(keys);
    Thread dropper = Thread.currentThread();
    backend.service.omits = key -> Thread.currentThread().equals(dropper);
    for (Key key : keys) {
      stage.writer().write(key);
      stage.drop(key.toString(), servers.get(key.rank() % servers.size()));
    }
    backend.service.omits = key -> false;
  }

  /** At first each zone may fetch for itself. Once the fault is known, only each side may. */
  private void herds(String fault, List<Server> servers, int sides) {
    herd("the start of " + fault, servers, servers.size() / fleet.zone(0).size());
    stage.waitOutAnOutage();
    herd(fault, servers, sides);
  }

  private void herd(String during, List<Server> servers, int mostPerKey) {
    List<Key> keys = stage.unreadKeys(HERD_KEYS);
    double from = History.now();
    stage.read(Read.PLAIN, keys, servers);
    long fetches =
        stage.history.fetches.stream().map(Fetch::key).filter(Set.copyOf(keys)::contains).count();
    String cost =
        "with %s, %d servers fetched each new key %.2f times, in %.0f..%.0f"
            .formatted(during, servers.size(), (double) fetches / HERD_KEYS, from, History.now());
    System.out.println(cost);
    stage.verdict.check(Promise.FLEET_FETCH, fetches <= SLACK * mostPerKey * HERD_KEYS, () -> cost);
  }

  private void record(List<Server> zone, String what, Effect effect, Task fault) throws Exception {
    double from = History.now();
    fault.run();
    for (String name : TrialFleet.names(zone)) {
      stage.history.faults.add(new Fault(name, what, effect, from, History.now()));
      stage.history.faults.add(new Fault(name, "untold", Effect.UNTOLD, from, History.now()));
    }
  }

  private void cut(List<Server> zone, String from, List<Link> links, String what, Task meanwhile)
      throws Exception {
    stage.striker.whileCut(
        TrialFleet.names(zone).toString(), from, links, what, Effect.NONE, meanwhile);
  }

  private List<Link> border(List<Server> zone) {
    List<Link> links = new ArrayList<>(fleet.peerLinks(zone, outside(zone)));
    links.addAll(fleet.peerLinks(outside(zone), zone));
    return links;
  }

  private List<Server> anyZone() {
    return fleet.zone(stage.striker.random.nextInt(TrialFleet.ZONES));
  }

  private List<Server> outside(List<Server> zone) {
    return fleet.servers.stream().filter(server -> !zone.contains(server)).toList();
  }
}
