package io.tailblame.internal.store;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/**
 * Walks the indexes several times, once for each band of worth. Sorting would need heap for every
 * entry, while a pass reads only 8 bytes of each, in order. An entry that is used meanwhile may
 * rise into a band that has been walked, so a bit for each slot says which have been given out.
 */
final class ArenaScan implements Scan {
  /** The part of all entries that lies in or above each band but the last. */
  private static final double[] BANDS = {1 / 64., 1 / 32., 1 / 16., 1 / 8., 1 / 4., 1 / 2., 3 / 4.};

  private static final int SAMPLED_BUCKETS = 128;
  private static final int BUCKETS_A_STEP = 256;

  private record Sampled(float worth, double entries) {}

  private final List<Cursor> cursors = new ArrayList<>();

  /** The least worth of each band, from the top. */
  private final float[] floors = new float[BANDS.length + 1];

  private int band;
  private int turn;
  private int ended;

  ArenaScan(List<ArenaPartition> partitions) {
    List<Sampled> sample = new ArrayList<>();
    for (ArenaPartition partition : partitions) {
      Cursor cursor = new Cursor(partition);
      cursors.add(cursor);
      cursor.sample(sample);
    }
    sample.sort(Comparator.comparingDouble(Sampled::worth).reversed());
    double all = sample.stream().mapToDouble(Sampled::entries).sum();
    double above = 0;
    int next = 0;
    for (Sampled each : sample) {
      above += each.entries();
      while (next < BANDS.length && above >= BANDS[next] * all) {
        floors[next++] = each.worth();
      }
    }
  }

  @Override
  public boolean done() {
    return band == floors.length || cursors.isEmpty();
  }

  /** The backends take turns, so that a walk which is cut short has served each. */
  @Override
  public List<Entry> next(int most) {
    List<Entry> found = new ArrayList<>();
    if (done()) {
      return found;
    }
    while (cursors.get(turn).position == Index.NONE) {
      turn = (turn + 1) % cursors.size();
    }
    Cursor cursor = cursors.get(turn);
    turn = (turn + 1) % cursors.size();
    cursor.step(floors[band], band == 0 ? Float.POSITIVE_INFINITY : floors[band - 1], most, found);
    if (cursor.position == Index.NONE && ++ended == cursors.size()) {
      band++;
      ended = 0;
      cursors.forEach(each -> each.position = 0);
    }
    return found;
  }

  /** A place in one partition's index. It keeps the rates that it began with, so bands hold. */
  private static final class Cursor {
    final ArenaPartition partition;
    final Index index;
    final float[][] costByTierAndKind;
    final BitSet given = new BitSet();
    long position;

    Cursor(ArenaPartition partition) {
      this.partition = partition;
      index = partition.index;
      costByTierAndKind = new float[][] {partition.costsByKind(0), partition.costsByKind(1)};
    }

    /** Returns a slot's worth, or -1 if it holds no entry. */
    private float worth(long slot) {
      return Slot.isLive(slot)
          ? costByTierAndKind[Slot.tier(slot)][History.kind(Slot.history(slot))]
              * Ranking.perByte(Slot.sizeClass(slot))
          : -1;
    }

    void sample(List<Sampled> sample) {
      synchronized (partition) {
        int buckets = Math.min(index.buckets(), SAMPLED_BUCKETS);
        for (long at = 0; at < Index.start(buckets); at += Long.BYTES) {
          float worth = worth(index.get(at));
          if (worth >= 0) {
            sample.add(new Sampled(worth, index.buckets() / (double) buckets));
          }
        }
      }
    }

    void step(float floor, float ceiling, int most, List<Entry> found) {
      synchronized (partition) {
        long end = Index.start(index.buckets());
        long stop = Math.min(end, position + Index.start(BUCKETS_A_STEP));
        for (; position < stop && found.size() < most; position += Long.BYTES) {
          long slot = index.get(position);
          float worth = worth(slot);
          int number = (int) (position / Long.BYTES);
          // The bit alone will not do, since the slot may have had another entry then.
          if (worth >= floor && (worth < ceiling || !given.get(number))) {
            given.set(number);
            Slab slab = partition.slabs.of(slot);
            int ordinal = Slot.ordinal(slot);
            found.add(
                new Entry(
                    partition.backend,
                    slab.key(ordinal),
                    slab.valueBytes(ordinal),
                    History.uses(Slot.history(slot)),
                    worth));
          }
        }
        position = position < end ? position : Index.NONE;
      }
    }
  }
}
