/**
 * An app that embeds a server. It is a subject of the audit, in a process of its own, and the only
 * code here that calls the product.
 */
@NullMarked
package io.tailblame.audit.app;

import org.jspecify.annotations.NullMarked;
