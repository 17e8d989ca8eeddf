package io.tailblame.cluster.control;

import io.tailblame.allocator.Allocators;
import io.tailblame.allocator.observe.Observation;
import io.tailblame.allocator.plan.Allocator;
import io.tailblame.allocator.plan.Decision;
import io.tailblame.policy.Allocation;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An allocator whose learning outlives changes of settings and of controller. One thread at a time.
 */
final class Learner {
  private static final Logger LOG = LoggerFactory.getLogger(Learner.class);

  private ControllerSettings settings;
  private Allocator allocator;
  private long steps;

  Learner(ControllerSettings settings) {
    this.settings = settings;
    this.allocator = Allocators.create(settings.policy(), settings.allocator());
  }

  ControllerSettings settings() {
    return settings;
  }

  void configure(ControllerSettings next) {
    if (next.policy().equals(settings.policy())) {
      allocator.configure(next.allocator());
    } else {
      allocator = Allocators.create(next.policy(), next.allocator());
    }
    settings = next;
  }

  /**
   * A standby that hears few servers counts no step, or its learning would replace the leader's.
   */
  Decision step(Observation observation, Allocation current, Role role) {
    steps += role == Role.LEADING || observation.isMostlyHeard() ? 1 : 0;
    return allocator.step(observation, current);
  }

  long steps() {
    return steps;
  }

  Learned learned(List<Learned.Sighting> servers) {
    return new Learned(settings.policy(), steps, allocator.learned(), servers);
  }

  /** Goes on from what another learned. If that is of no use, this learning supersedes it. */
  void adopt(Learned learned) {
    steps = learned.steps();
    if (learned.allocator().equals(settings.policy())) {
      try {
        allocator.restore(learned.state());
      } catch (IllegalArgumentException e) {
        LOG.warn("Cannot use what the last controller learned: {}", e.getMessage());
      }
    }
  }
}
