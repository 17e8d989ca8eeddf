package io.tailblame.disk;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The regions that the log has, from the tail to the head. It belongs to the worker, but any thread
 * may ask for a seal or an age.
 */
final class Ring {
  private final Geometry geometry;
  private final AtomicReferenceArray<Seal> seals;
  private final byte[][] ends;

  /** The oldest region that the index may point into. */
  long tail;

  /** The newest region with a frame, or one less than the tail. */
  private volatile long head = -1;

  Ring(Geometry geometry) {
    this.geometry = geometry;
    seals = new AtomicReferenceArray<>(geometry.regions());
    ends = new byte[geometry.regions()][];
  }

  long head() {
    return head;
  }

  boolean isEmpty() {
    return head < tail;
  }

  boolean isFull() {
    return head - tail + 1 == geometry.regions();
  }

  void startAt(long region) {
    tail = region;
    head = region - 1;
  }

  /** Records that the log now ends in this region, with a frame that has this tag. */
  void extend(long region, Seal seal, byte[] end) {
    seals.set(geometry.inRing(region), seal);
    ends[geometry.inRing(region)] = end;
    head = region;
  }

  /** Returns the tag of a region's last frame. */
  byte[] endOf(long region) {
    return ends[geometry.inRing(region)];
  }

  Seal sealAt(long position) {
    return Objects.requireNonNull(seals.get(geometry.regionAt(position)));
  }

  /** Returns how many regions the log has gone on since it wrote this byte. */
  int ageAt(long position) {
    return Math.floorMod(head + 1 - geometry.regionAt(position), geometry.regions());
  }
}
