/**
 * The operator's questions as a controller serves them: each request, and the finding that it makes
 * of its servers' answers, as JSON and as text.
 */
@NullMarked
package io.tailblame.server.ask;

import org.jspecify.annotations.NullMarked;
