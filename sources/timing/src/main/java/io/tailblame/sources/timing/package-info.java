/** What {@code scripts/time-sources} runs. */
@NullMarked
package io.tailblame.sources.timing;

import org.jspecify.annotations.NullMarked;
