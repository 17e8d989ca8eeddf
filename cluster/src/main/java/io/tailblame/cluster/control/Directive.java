package io.tailblame.cluster.control;

import io.tailblame.cluster.link.Address;
import io.tailblame.policy.Policy;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a controller tells a server, once a second. Any directive may be lost, late or out of order.
 *
 * @param leads how many servers run the controller's policies, and at least 1, if it leads;
 *     otherwise 0
 * @param tickNanos the controller's clock, for the server to echo
 * @param reportEveryNanos how often the controller wants a report
 * @param policy the one in force, if the server seems to lack it
 * @param learned something for the server to keep
 * @param wantsLearned whether the server should hand over what it keeps
 * @param cell servers of the same cell; empty in most directives
 * @param http where the controller serves its dashboard, if it leads
 * @param informed whether the controller knows the policy in force, so that a server which is sent
 *     none is not behind
 */
public record Directive(
    ControllerId controller,
    int leads,
    long tickNanos,
    long reportEveryNanos,
    @Nullable Policy policy,
    @Nullable Learned learned,
    boolean wantsLearned,
    List<ServerId> cell,
    @Nullable Address http,
    boolean informed) {}
