package io.tailblame.lab.fleet;

import org.jspecify.annotations.Nullable;

/**
 * The connections of one kind that one node opens to another.
 *
 * @param from who dials, or null for any server: a server advertises one address to all its peers
 */
public record Link(Kind kind, @Nullable Node from, Node to) {
  /** What a link carries. */
  public enum Kind {
    /** Pages, from the driver to a server. */
    CLIENT,

    /** Fetches, from a server to a backend. */
    FETCH,

    /** Changes, asked of a backend or a relay. */
    FEED,

    /** Reports and policies, between a server and a controller. */
    CONTROL,

    /** Pooled lookups, between servers. */
    PEER
  }
}
