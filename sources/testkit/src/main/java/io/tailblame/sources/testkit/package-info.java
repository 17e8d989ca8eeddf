/** Throwaway servers, and a cache to put in front of them, for tests and examples. */
@NullMarked
package io.tailblame.sources.testkit;

import org.jspecify.annotations.NullMarked;
