package io.tailblame.cluster.link;

/**
 * What a link carries. Both ends must give the same name.
 *
 * @param version the newest format that this end knows, from 1. A link uses the older of its two
 *     ends' versions, and marks each frame with it.
 * @param maxFrameBytes the longest frame. A link may also have twice this much waiting to be sent.
 * @param gathered whether frames are so many and small that, when processor time is short, this end
 *     should let them gather for a few milliseconds. Other sockets of the same loop then wait too.
 */
public record Protocol(String name, int version, int maxFrameBytes, boolean gathered) {
  /** Makes a protocol whose frames are read as soon as they come. */
  public Protocol(String name, int version, int maxFrameBytes) {
    this(name, version, maxFrameBytes, false);
  }
}
