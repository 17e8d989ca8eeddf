/**
 * Checks the promises as a user could: it starts the operator's commands, reads through Jedis, and
 * serves the backends itself. It was written from the manual, and its judges share no code with the
 * product.
 */
@NullMarked
package io.tailblame.audit;

import org.jspecify.annotations.NullMarked;
