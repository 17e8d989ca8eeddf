package io.tailblame.cluster.link;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a link carries. Both ends must give the same name.
 *
 * @param version the newest format that this end knows, from 1. A link uses the older of its two
 *     ends' versions, and marks each frame with it.
 * @param maxFrameBytes the longest frame. A link may also have twice this much waiting to be sent.
 * @param carriesValues whether it does, and so must be proved to stay within its fleet
 * @param oldestVersion the oldest format that this end knows
 * @param listeners for a dialler that is unsure of the name, those that it will take from a
 *     listener
 * @param quietVersion the first format in which an idle link is {@linkplain Pulse#quiet quiet}
 */
public record Protocol(
    String name,
    int version,
    int maxFrameBytes,
    boolean carriesValues,
    int oldestVersion,
    @Nullable Predicate<String> listeners,
    int quietVersion) {
  /** Describes a link in any format up to {@code version}. */
  public Protocol(String name, int version, int maxFrameBytes, boolean carriesValues) {
    this(name, version, maxFrameBytes, carriesValues, 1, null, Integer.MAX_VALUE);
  }

  /** Describes a link that carries no values. */
  public Protocol(String name, int version, int maxFrameBytes) {
    this(name, version, maxFrameBytes, false);
  }

  /** Returns the same, but refusing an end that knows only formats before this one. */
  public Protocol since(int oldestVersion) {
    return new Protocol(
        name, version, maxFrameBytes, carriesValues, oldestVersion, listeners, quietVersion);
  }

  /** Returns the same, with idle links that are quiet from this format on. */
  public Protocol quietSince(int quietVersion) {
    return new Protocol(
        name, version, maxFrameBytes, carriesValues, oldestVersion, listeners, quietVersion);
  }

  /** Returns the same, for a dialler that gives the listener's name if that passes this test. */
  public Protocol namedBy(Predicate<String> listeners) {
    return new Protocol(
        name, version, maxFrameBytes, carriesValues, oldestVersion, listeners, quietVersion);
  }
}
