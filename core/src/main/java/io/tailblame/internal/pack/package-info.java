/**
 * Compression. A value is either plain, as its backend gave it, or packed.
 *
 * <p>Unpacking costs about twenty times what copying does, so values are packed only once the store
 * is nearly full, and those that this server's own pages keep reading go back to being plain.
 * {@link io.tailblame.internal.pack.Packer} has the rules. They bear on speed and space alone: an
 * entry changes form only if it still holds the same bytes, and keeps its stamp.
 */
@NullMarked
package io.tailblame.internal.pack;

import org.jspecify.annotations.NullMarked;
