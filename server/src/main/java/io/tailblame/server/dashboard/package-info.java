/** Pictures of a fleet over time: the controller's live page, and the same as a saved report. */
@NullMarked
package io.tailblame.server.dashboard;

import org.jspecify.annotations.NullMarked;
