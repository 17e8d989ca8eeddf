/** What only the driver calls. */
@NullMarked
package io.tailblame.sources.mysql.internal;

import org.jspecify.annotations.NullMarked;
