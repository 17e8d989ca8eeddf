/** Values on a local disk, which outlast a power cut. Start at {@link io.tailblame.disk.Disk}. */
@NullMarked
package io.tailblame.disk;

import org.jspecify.annotations.NullMarked;
