/**
 * What a server measures: which backend each page waited for, and what more or less space would do
 * for each backend. Everything is kept in cumulative tables of a fixed size.
 */
@NullMarked
package io.tailblame.internal.stats;

import org.jspecify.annotations.NullMarked;
