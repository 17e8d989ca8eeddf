/** An operator's questions, which a controller puts to its servers over their control links. */
@NullMarked
package io.tailblame.cluster.ask;

import org.jspecify.annotations.NullMarked;
