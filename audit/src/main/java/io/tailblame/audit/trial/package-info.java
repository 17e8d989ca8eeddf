/**
 * One fleet for each kind of source and feed. {@link io.tailblame.audit.trial.FeedTrial} runs them
 * all alike.
 */
@NullMarked
package io.tailblame.audit.trial;

import org.jspecify.annotations.NullMarked;
