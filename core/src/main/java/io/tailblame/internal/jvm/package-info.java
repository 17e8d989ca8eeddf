/** What the cache needs of the JVM and the machine that it runs in. */
@NullMarked
package io.tailblame.internal.jvm;

import org.jspecify.annotations.NullMarked;
