/**
 * Spring's cache annotations, with a bound on staleness across instances.
 *
 * <p>Spring Boot or the app makes the manager. If that is one of the {@code PlainKinds}, a {@code
 * ManagerFront} gives out caches of Spring's own classes over tailblame's store. Any other set-up
 * is left as it is, or stops the app at its start.
 *
 * <p>An eviction becomes a row in a change table, inside the transaction of the write, and every
 * instance follows that table. A row that no transaction can carry goes through {@code
 * EvictionQueue}, so the app never fails for it, after a {@code Forewarning} has made a crash
 * harmless. {@code RenewalSurvey} decides at the start which caches can rely on those rows. The
 * others keep an entry for under 2 s.
 *
 * <p>A call to an annotated method passes these layers, from the outside:
 *
 * <ol>
 *   <li>{@code CallScope}, which ends the loads that Spring never reports, as after an exception;
 *   <li>Spring's cache interceptor, which calls {@code TailblameCache};
 *   <li>Spring's transaction;
 *   <li>{@code EarlyEvictions}, which works out the method's evictions before that commits.
 * </ol>
 */
@NullMarked
package io.tailblame.spring.cache;

import org.jspecify.annotations.NullMarked;
