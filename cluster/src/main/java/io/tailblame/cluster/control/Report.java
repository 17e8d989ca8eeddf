package io.tailblame.cluster.control;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tailblame.cluster.link.Address;
import io.tailblame.internal.stats.Measurements;
import io.tailblame.policy.Policy;
import io.tailblame.policy.PolicyVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a server tells every controller. Any report may be lost, late or out of order.
 *
 * @param sequence grows with each report of one incarnation, from 1, even one that is not sent
 * @param applied the policy that the server runs
 * @param appliedForNanos for at least how long it has
 * @param echoes one for each controller that it has heard lately
 * @param learnedSteps the {@link Learned#steps()} of what it keeps, or 0
 * @param learned what it keeps, if a controller has asked for it
 * @param leaving whether this is its last report
 * @param earlier the few policies before {@code applied}, oldest first: a report may span several
 */
public record Report(
    ServerId server,
    long sequence,
    Policy applied,
    long appliedForNanos,
    List<Echo> echoes,
    Measurements measurements,
    long learnedSteps,
    @Nullable Learned learned,
    boolean leaving,
    List<Applied> earlier) {

  /** Returns about how long its server had run, or less if the fleet reports seldom. */
  long leastUptimeNanos() {
    return (long) ((sequence - 1.0) * Reporter.REPORT_EVERY_NANOS);
  }

  Report withMeasurements(Measurements next) {
    return new Report(
        server,
        sequence,
        applied,
        appliedForNanos,
        echoes,
        next,
        learnedSteps,
        learned,
        leaving,
        earlier);
  }

  /** A policy that the server applied at least this long before the report. */
  public record Applied(PolicyVersion version, long agoNanos) {}

  /**
   * A controller's latest directive, as the server saw it. From it that controller learns the
   * report's age without comparing clocks, and the others learn who leads.
   *
   * @param leads the directive's own, as are {@code tickNanos} and {@code http}
   * @param heldNanos how long the server had held the directive when it made the report
   */
  public record Echo(
      ControllerId controller, int leads, long tickNanos, long heldNanos, @Nullable Address http) {
    /** A claim to lead outlasts one lost directive. */
    private static final long CLAIM_NANOS = MILLISECONDS.toNanos(2500);

    boolean isRecent() {
      return heldNanos <= CLAIM_NANOS;
    }

    boolean showsLeading() {
      return leads > 0 && isRecent();
    }
  }
}
