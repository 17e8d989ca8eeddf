/** Classes that the JDBC driver makes by their names. They are no part of the API. */
@NullMarked
package io.tailblame.sources.postgres.driver;

import org.jspecify.annotations.NullMarked;
