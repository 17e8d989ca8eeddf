package io.tailblame.disk;

import static io.tailblame.disk.Device.BLOCK;

/**
 * How a device is divided: one block for the {@link Anchor}, and then a ring of regions. It follows
 * from the size alone, and is part of the format. Regions are numbered on for ever, lap after lap.
 */
record Geometry(long sizeBytes, int regionBytes, int regions) {
  /** A record's place and size are multiples of this. */
  static final int UNIT = 64;

  static Geometry of(long sizeBytes) {
    if (sizeBytes < DiskSettings.MIN_BYTES || sizeBytes > DiskSettings.MAX_BYTES) {
      throw new IllegalArgumentException("a disk must have from 1MB to 2048GB");
    }
    long ring = sizeBytes - BLOCK;
    int regionBytes = (int) Math.max(60 << 10, Math.min(32 << 20, ring / 32)) & -BLOCK;
    return new Geometry(sizeBytes, regionBytes, (int) (ring / regionBytes));
  }

  static int roundUp(int bytes, int multiple) {
    return (bytes + multiple - 1) & -multiple;
  }

  int inRing(long region) {
    return (int) (region % regions);
  }

  long startOf(long region) {
    return BLOCK + (long) inRing(region) * regionBytes;
  }

  /** Returns where in the ring the region is that has this byte. */
  int regionAt(long position) {
    return (int) ((position - BLOCK) / regionBytes);
  }

  /** A new region has room for all the notes and then any one change. */
  int maxNotesBytes() {
    return regionBytes / 3;
  }

  int maxRecordBytes() {
    return Math.min(regionBytes / 3, 4 << 20);
  }
}
