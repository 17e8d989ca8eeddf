/** What the cache needs of the JVM that it shares with an app: memory and threads. */
@NullMarked
package io.tailblame.internal.jvm;

import org.jspecify.annotations.NullMarked;
