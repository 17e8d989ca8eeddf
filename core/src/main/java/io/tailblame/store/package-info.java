/** Where entries live: a fixed capacity, split among backends. */
@NullMarked
package io.tailblame.store;

import org.jspecify.annotations.NullMarked;
