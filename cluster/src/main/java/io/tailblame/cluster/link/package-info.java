/** The one framed, authenticated transport that every kind of link uses. */
@NullMarked
package io.tailblame.cluster.link;

import org.jspecify.annotations.NullMarked;
