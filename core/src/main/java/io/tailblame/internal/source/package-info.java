/** What the sources for an app's own code and for HTTP have in common. */
@NullMarked
package io.tailblame.internal.source;

import org.jspecify.annotations.NullMarked;
