/** How a jar adds a type of source or feed to the fleet file. See docs/plugins.md. */
@NullMarked
package io.tailblame.plugin;

import org.jspecify.annotations.NullMarked;
