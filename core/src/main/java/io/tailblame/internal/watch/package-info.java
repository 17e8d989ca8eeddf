/**
 * What a server remembers for an operator's questions: slow pages, busy keys and recent fetches. It
 * holds keys, so none of it is in a report, a metric or a file.
 */
@NullMarked
package io.tailblame.internal.watch;

import org.jspecify.annotations.NullMarked;
