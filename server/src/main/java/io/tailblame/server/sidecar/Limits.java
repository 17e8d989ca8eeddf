package io.tailblame.server.sidecar;

import java.time.Duration;

/**
 * What clients may make a server hold. Each limit is stated in docs/sidecar.md.
 *
 * @param connections open at once
 * @param replyBytes the values in one reply
 * @param heldBytes the unparsed requests and unsent replies of all connections together
 * @param patience how long a client may take to authenticate, or to read one batch of replies, and
 *     how long a page of several rounds may stay open
 */
public record Limits(int connections, int replyBytes, long heldBytes, Duration patience) {
  public static final int KEYS_PER_COMMAND = 1024;
  public static final int REQUEST_BYTES = 2 << 20;

  /** An inline command, or any command from a client that has yet to authenticate. */
  public static final int SMALL_REQUEST_BYTES = 16 << 10;

  /** Requests from a client that has yet to authenticate. */
  public static final int STRANGER_REQUESTS = 16;

  /** Commands that one connection has running or waiting for their turn to reply. */
  public static final int PIPELINE_DEPTH = 256;

  /** Memory that one connection's waiting replies may take before it starts no more commands. */
  public static final int PIPELINE_BYTES = 8 << 20;

  static Limits standard(int connections) {
    return new Limits(connections, 64 << 20, 192 << 20, Duration.ofSeconds(10));
  }
}
