/** The sidecar against Redis, Valkey and memcached, on pages of hits. */
@NullMarked
package io.tailblame.lab.versus;

import org.jspecify.annotations.NullMarked;
