/** What a shop already has. Its services know nothing of the cache. */
@NullMarked
package io.tailblame.shop.estate;

import org.jspecify.annotations.NullMarked;
