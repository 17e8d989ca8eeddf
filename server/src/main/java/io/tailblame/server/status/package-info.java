/** What each kind of process says about itself: as JSON, as metrics, and as text for people. */
@NullMarked
package io.tailblame.server.status;

import org.jspecify.annotations.NullMarked;
