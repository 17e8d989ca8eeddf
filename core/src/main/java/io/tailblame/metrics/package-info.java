/** Micrometer meters. Only an app that uses this package needs Micrometer. */
@NullMarked
package io.tailblame.metrics;

import org.jspecify.annotations.NullMarked;
