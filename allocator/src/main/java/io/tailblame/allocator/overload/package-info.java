/** Fetch budgets, which keep an overloaded backend's queue short under any policy. */
@NullMarked
package io.tailblame.allocator.overload;

import org.jspecify.annotations.NullMarked;
