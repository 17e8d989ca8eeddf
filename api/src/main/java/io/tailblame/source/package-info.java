/** What a backend must offer: batched fetches and, if it can, a feed of its changes. */
@NullMarked
package io.tailblame.source;

import org.jspecify.annotations.NullMarked;
