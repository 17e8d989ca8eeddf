/** What a Java team would pick instead, for {@code bench --rival}. Its libraries do not ship. */
@NullMarked
package io.tailblame.lab.rival;

import org.jspecify.annotations.NullMarked;
