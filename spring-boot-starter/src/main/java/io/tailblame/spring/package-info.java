/** Wiring for Spring Boot apps: a cache from properties, and one page for each web request. */
@NullMarked
package io.tailblame.spring;

import org.jspecify.annotations.NullMarked;
