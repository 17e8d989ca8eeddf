package io.tailblame.server.sidecar;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.data.Key;
import io.tailblame.engine.Backend;
import io.tailblame.source.Wildcards;

/** A key as a client wrote it, split, and its place among the request's keys. */
public record Target(Backend backend, Key key, int index) {
  /** Returns the key as the client wrote it, to quote in an error. */
  public String name() {
    return backend.name() + ":" + new String(key.toBytes(), UTF_8);
  }

  /** Returns whether it is a plain key that a user of Redis would take for a pattern. */
  public boolean looksLikeGlob() {
    return !Wildcards.isWildcard(key) && name().contains("*");
  }
}
