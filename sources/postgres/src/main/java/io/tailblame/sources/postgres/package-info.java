/** PostgreSQL as a backend, with logical replication as its change feed. */
@NullMarked
package io.tailblame.sources.postgres;

import org.jspecify.annotations.NullMarked;
