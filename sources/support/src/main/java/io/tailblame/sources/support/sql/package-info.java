/** What the sources and feeds of SQL databases share. */
@NullMarked
package io.tailblame.sources.support.sql;

import org.jspecify.annotations.NullMarked;
