/** A small shop that shows the Spring Boot starter. */
@NullMarked
package io.tailblame.shop;

import org.jspecify.annotations.NullMarked;
