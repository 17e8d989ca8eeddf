/** The threads and key checks that the sources share. */
@NullMarked
package io.tailblame.sources.support;

import org.jspecify.annotations.NullMarked;
