package io.tailblame.sources.http;

/** Which {@code ETag}s a source sends back, to ask a service whether a value has changed. */
public enum Revalidation {
  /** Strong tags that are not a row's version number. This is the default. */
  STRONG,

  /** Every tag, for a service in which no two values of a key ever have the same one. */
  ANY,

  /** None, for a service whose tags can miss a write. */
  NONE
}
