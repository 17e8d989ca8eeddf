/** Where entries live: a fixed capacity, split among backends. */
@NullMarked
package io.tailblame.internal.store;

import org.jspecify.annotations.NullMarked;
