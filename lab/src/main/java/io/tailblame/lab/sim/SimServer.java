package io.tailblame.lab.sim;

import io.tailblame.engine.Backend;
import io.tailblame.engine.Engine;
import io.tailblame.engine.Pool;
import io.tailblame.lab.traffic.Seeds;
import io.tailblame.policy.Policy;
import io.tailblame.store.Usage;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One server's place in the fleet: its disk, and whichever run of its process is alive. */
final class SimServer {
  /** One run of the process. */
  @SuppressWarnings("ArrayRecordComponent") // Read for every lookup.
  record Run(Host host, long incarnation, Engine engine, Backend[] backends, @Nullable Pool pool) {}

  final int index;
  final String name;

  private final World world;
  private final SimBackend[] truth;
  private final SimCell cell;
  private final Set<OpenPage> open = new LinkedHashSet<>();
  private Policy saved = Policy.INITIAL;
  private int starts;
  private @Nullable Run run;

  SimServer(World world, int index, SimBackend[] truth, SimCell cell) {
    this.world = world;
    this.index = index;
    this.truth = truth;
    this.cell = cell;
    name = "server-" + index;
  }

  /** Returns the process, or null while it is dead. */
  @Nullable Run run() {
    return run;
  }

  /** Starts the process, with an empty cache and the policy that it last saved. */
  Run start() {
    Host host = new Host(world.time);
    long incarnation = Seeds.derive(world.scenario.seed(), name, starts++);
    Engine engine =
        new Engine(world.setup.stores().apply(world.scenario.cacheBytes()), host, incarnation);
    engine.apply(saved);
    Backend[] backends =
        Arrays.stream(truth)
            .map(backend -> engine.addBackend(backend.settingsFor(host, incarnation)))
            .toArray(Backend[]::new);
    Pool pool =
        world.setup.allocator().pooling()
            ? engine.joinCell(name, (peer, message) -> cell.send(this, peer, message))
            : null;
    Run started = new Run(host, incarnation, engine, backends, pool);
    run = started;
    if (pool != null) {
      pool.setMembers(cell.members());
    }
    audit();
    return started;
  }

  void kill() {
    if (run != null) {
      run.host().kill();
      run = null;
      abandonPages();
    }
  }

  void abandonPages() {
    List.copyOf(open).forEach(OpenPage::abandon);
  }

  void serve(PageSupply.Arrival arrival) {
    OpenPage page = new OpenPage(world, truth, arrival.request(), open);
    Run current = run;
    if (current == null) {
      page.abandon();
    } else if (current.host().running()) {
      page.start(current.engine(), current.backends(), arrival.keys());
    } else {
      current
          .host()
          .at(
              world.nanos(),
              () -> page.start(current.engine(), current.backends(), arrival.keys()));
    }
  }

  void save(Policy policy) {
    saved = policy;
  }

  Map<String, Usage> usage() {
    return run == null ? Map.of() : run.engine().store().usage();
  }

  /** Shows the checker its policy and its shares. */
  void audit() {
    if (run == null) {
      return;
    }
    long targetBytes = 0;
    long heldBytes = 0;
    for (Usage usage : usage().values()) {
      targetBytes += usage.targetBytes();
      heldBytes += usage.heldBytes();
    }
    world.checker.policySeen(index, run.engine().policy().version(), world.nanos());
    world.checker.sharesSeen(
        index, targetBytes, heldBytes, world.scenario.cacheBytes(), world.nanos());
  }
}
