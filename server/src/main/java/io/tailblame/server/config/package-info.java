/** The strict YAML reader, the fleet file, and the hook that adds kinds of backend. */
@NullMarked
package io.tailblame.server.config;

import org.jspecify.annotations.NullMarked;
