/**
 * Turns the servers' reports into a policy. It has no clock, thread or socket. {@link
 * io.tailblame.allocator.Allocators} makes an allocator from its name. The packages, each using
 * only those before it, are {@code observe}, {@code model}, {@code plan}, {@code overload} and
 * {@code baseline}.
 */
@NullMarked
package io.tailblame.allocator;

import org.jspecify.annotations.NullMarked;
