/** The app of {@code bench --embedded}: a process that makes its own pages, and holds its cache. */
@NullMarked
package io.tailblame.lab.app;

import org.jspecify.annotations.NullMarked;
