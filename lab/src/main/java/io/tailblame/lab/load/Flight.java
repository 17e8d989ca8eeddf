package io.tailblame.lab.load;

import io.tailblame.lab.traffic.PageRequest;
import java.util.Arrays;

/**
 * A page that has been sent to a server, and the versions that it has got. For one thread at a
 * time.
 */
final class Flight {
  /** Stands for the version of a lookup that got none. */
  static final long NONE = -1;

  final PageRequest page;

  /** Not the page's own, if that one refused the connection. */
  final int server;

  final long sentNanos;
  final long[] versions;

  /** When the last of its values came. */
  long arrivedNanos;

  /** The lookups that got a value, right or wrong. */
  int answered;

  /** The optional lookups that the server said it had left out. */
  int leftOut;

  /** Whether the server said that the page failed as a whole. */
  boolean refused;

  /** Whether its client has scored the page or sent it again. Guarded by this flight. */
  boolean settled;

  Flight(PageRequest page, int server, long sentNanos) {
    this.page = page;
    this.server = server;
    this.sentNanos = sentNanos;
    this.versions = new long[page.lookups()];
    Arrays.fill(versions, NONE);
  }

  /** Returns how many of its lookups have failed, if it gets no more. */
  int failedLookups() {
    return refused ? page.lookups() : page.lookups() - answered - leftOut;
  }

  /** Passes on a lookup that got a version. */
  void report(int lookup, Outcomes to) {
    to.read(
        server,
        page.kind(),
        page.backends()[lookup],
        page.ids()[lookup],
        versions[lookup],
        sentNanos,
        arrivedNanos);
  }
}
