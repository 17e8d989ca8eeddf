package io.tailblame.cluster;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.tailblame.cluster.control.ControllerId;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves each newer policy and then applies it, on a thread of its own, so that neither a slow disk
 * nor a large move holds up a lookup. Any thread may call it.
 *
 * <p>Only the newest policy waits its turn. One that cannot be saved is not applied, or a restart
 * would go backwards. Controllers keep offering it, so the server catches up when its disk does.
 */
final class PolicyKeeper implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PolicyKeeper.class);

  private final @Nullable PolicyFile file;
  private final Consumer<Policy> apply;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("tailblame-policy", true));
  private Policy peersHighest = Policy.INITIAL;
  private volatile Consumer<PolicyVersion> listener = version -> {};
  private @Nullable Policy waiting;
  private boolean directed;
  private boolean followsPeers;
  private volatile Policy applied;
  private boolean failing;

  /** Applies the saved policy, if there is one, before it returns. */
  PolicyKeeper(@Nullable PolicyFile file, Consumer<Policy> apply) {
    this.file = file;
    this.apply = apply;
    this.applied = file == null ? Policy.INITIAL : file.load();
    if (applied.version().isAfter(Policy.INITIAL.version())) {
      apply.accept(withoutBudgets(applied));
    }
  }

  /** Budgets are meant for a few seconds. Old ones would hold a healthy backend's fetches back. */
  private static Policy withoutBudgets(Policy old) {
    return new Policy(old.version(), old.allocation().withFetchBudgets(Map.of()));
  }

  /** Tells the listener of each policy that is applied from now on. */
  void onApplied(Consumer<PolicyVersion> listener) {
    this.listener = listener;
  }

  /**
   * Hears of a peer's policy, which counts until a controller has said which is in force. A later
   * one from the issuer of this server's own is taken at once, and any other waits for a controller
   * to have its say. The highest may be from the losing side of a split, but this server may have
   * run it too.
   */
  synchronized void offerFromPeer(Policy policy) {
    if (directed) {
      return;
    }
    peersHighest = policy.version().isAfter(peersHighest.version()) ? policy : peersHighest;
    if (followsPeers
        || ControllerId.issuerOf(policy.version())
            .equals(ControllerId.issuerOf(applied.version()))) {
      offer(withoutBudgets(policy));
    }
  }

  /** Takes its peers' highest policy, unless a controller has spoken, and then runs a task. */
  synchronized void followPeers(Runnable then) {
    if (!directed && !thread.isShutdown()) {
      followsPeers = true;
      offer(withoutBudgets(peersHighest));
      thread.execute(then);
    }
  }

  /**
   * Says that the policy in force has been offered, if this server lacked it. The first time, it
   * runs {@code caughtUp} once that offer has had its turn. Peers still count, since the controller
   * may have heard none of them.
   */
  synchronized void directed(Runnable caughtUp) {
    if (!directed && !thread.isShutdown()) {
      directed = true;
      offer(withoutBudgets(peersHighest));
      thread.execute(caughtUp);
    }
  }

  synchronized void offer(Policy policy) {
    if (thread.isShutdown()) {
      return;
    }
    if (waiting == null) {
      waiting = policy;
      thread.execute(this::saveAndApply);
    } else if (policy.version().isAfter(waiting.version())) {
      waiting = policy;
    }
  }

  private synchronized @Nullable Policy take() {
    Policy next = waiting;
    waiting = null;
    return next;
  }

  private void saveAndApply() {
    Policy next = take();
    if (next == null || !next.version().isAfter(applied.version())) {
      return;
    }
    if (file != null && !save(next, file) && file.isRequired()) {
      return;
    }
    applied = next;
    apply.accept(next);
    listener.accept(next.version());
    LOG.debug("Applied policy {} from {}", next.version().counter(), next.version().controller());
  }

  private boolean save(Policy policy, PolicyFile to) {
    try {
      to.save(policy);
      failing = false;
    } catch (IOException e) {
      if (!failing && to.isRequired()) {
        LOG.error("Staying on the last policy, since a new one cannot be saved: {}", e.toString());
      } else if (!failing) {
        LOG.warn(
            "A restart may bring back an older policy. Give this server a state directory: {}",
            e.toString());
      }
      failing = true;
    }
    return !failing;
  }

  /** Waits a little for a save that has begun. */
  @Override
  public void close() {
    synchronized (this) {
      waiting = null;
      thread.shutdown();
    }
    try {
      if (!thread.awaitTermination(1, TimeUnit.SECONDS)) {
        LOG.warn("A policy is still being saved");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
