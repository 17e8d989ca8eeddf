/** Links among the servers of a cell, and who belongs to it. */
@NullMarked
package io.tailblame.cluster.peer;

import org.jspecify.annotations.NullMarked;
