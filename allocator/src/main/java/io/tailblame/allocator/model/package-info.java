/** What is learned about each backend, and what its misses are expected to cost the tail. */
@NullMarked
package io.tailblame.allocator.model;

import org.jspecify.annotations.NullMarked;
