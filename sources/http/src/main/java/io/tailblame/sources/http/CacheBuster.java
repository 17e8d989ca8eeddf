package io.tailblame.sources.http;

/**
 * When to add a random query parameter to each fetch, so that no cache on the way can answer it.
 * Some caches, nginx among them, ignore {@code Cache-Control: no-cache}.
 */
public enum CacheBuster {
  /** From the first answer whose headers show a proxy that can cache. This is the default. */
  AUTO,

  /** For a cache that leaves no trace in the headers. */
  ALWAYS,

  /** For a service that rejects unknown parameters, behind a proxy that is known not to cache. */
  NEVER
}
