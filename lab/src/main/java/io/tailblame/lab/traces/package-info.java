/** Works out pages and backends from OpenTelemetry traces. */
@NullMarked
package io.tailblame.lab.traces;

import org.jspecify.annotations.NullMarked;
