/** Which keys to fetch in the background, and how many the backend can spare. */
@NullMarked
package io.tailblame.internal.refresh;

import org.jspecify.annotations.NullMarked;
