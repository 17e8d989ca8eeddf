package io.tailblame.internal.peer;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tailblame.internal.disk.DiskTier;
import io.tailblame.internal.disk.Lineage;
import io.tailblame.internal.peer.DropLog.Retired;
import io.tailblame.internal.peer.DropLog.Section;
import io.tailblame.internal.peer.DropLog.Stream;
import io.tailblame.internal.store.Note;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Keeps each backend's part of the {@link DropLog} in a note, beside the entries that have heard
 * it. A drop is added once it has been applied, and before anyone is told that it has, so it
 * outlives a crash. The drops of the backends that are not open here are <em>strays</em>, and share
 * one note. A note that has no room ends the {@link Lineage}. Guarded by the pool's lock. A note is
 * a series of records:
 *
 * <pre>
 * clock 8 | runs 4 | {@link DropRun}s | retired streams 4 | id 8 and number 8 for each
 * </pre>
 *
 * <p>The clock only says how much older one record is than another.
 */
final class KeptDrops {
  /** A note is rewritten with at most this much of its backend's latest drops. */
  private static final int MOST_DROP_BYTES = 256 << 10;

  /** That happens once it has doubled, and grown by this much. */
  private static final int LEAST_GROWTH_BYTES = 4 << 10;

  /**
   * A note that takes this many runs in 10 s, from as many streams as only a large fleet has, would
   * be rewritten every few seconds. So it is cut to a quarter of those drops, and grows to its full
   * size in between.
   */
  private static final int MANY_RUNS = 4000;

  private static final int MANY_STREAMS = 256;
  private static final long MANY_RUNS_NANOS = SECONDS.toNanos(10);

  /** An empty record is added this often, so that the next process knows each drop's age. */
  private static final long MARK_EVERY_NANOS = SECONDS.toNanos(1);

  private static final class Kept {
    final Note note;

    /** Gives the sections of the log that it keeps. */
    final Supplier<List<Section>> sections;

    /** It is rewritten once it is longer than this. */
    int fullBytes = LEAST_GROWTH_BYTES;

    /** When it was last rewritten, and the runs that it has taken since. */
    long rewrittenNanos;

    int runs;
    boolean isWhole = true;

    Kept(Note note, Supplier<List<Section>> sections) {
      this.note = note;
      this.sections = sections;
    }
  }

  private final DropLog log;
  private final Lineage lineage;
  private final Map<Long, Kept> byBackend = new HashMap<>();
  private final Kept strays;
  private final Frame frame = new Frame();
  private long markedNanos;

  /** Puts the drops of the backends that are not open in the log, since peers may wait for them. */
  KeptDrops(DropLog log, DiskTier disks, long nowNanos) {
    this.lineage = disks.lineage;
    this.log = log;
    this.strays = new Kept(disks.strayDrops, this::straySections);
    addToLog(Contents.read(strays.note.read(), 0, nowNanos), nowNanos);
    disks.readUnopenedDrops(
        (backend, note) -> {
          if (!PooledBackend.isUntoldDrops(note.remaining())) {
            addToLog(Contents.read(note, PooledBackend.nameIdOf(backend), nowNanos), nowNanos);
          }
        });
    rewrite(strays, nowNanos);
    disks.freeUnopenedDrops(note -> !PooledBackend.isUntoldDrops(note.length()));
  }

  private List<Section> straySections() {
    return log.sections().stream().filter(it -> !byBackend.containsKey(it.backendId)).toList();
  }

  /** Keeps runs that are in the log, and that their backends' entries have heard if open. */
  void add(List<DropRun> runs, long nowNanos) {
    Map<Kept, List<DropRun>> byNote = new LinkedHashMap<>();
    for (DropRun run : runs) {
      Kept kept = byBackend.getOrDefault(run.backendId(), strays);
      if (kept.note != Note.NONE) {
        byNote.computeIfAbsent(kept, unused -> new ArrayList<>()).add(run);
      }
    }
    byNote.forEach((kept, its) -> append(kept, its, nowNanos));
  }

  void tick(long nowNanos) {
    if (nowNanos - markedNanos >= MARK_EVERY_NANOS) {
      mark(nowNanos);
    }
  }

  /** Notes how old the drops now are. */
  void mark(long nowNanos) {
    markedNanos = nowNanos;
    byBackend.values().forEach(kept -> mark(kept, nowNanos));
    mark(strays, nowNanos);
  }

  private void mark(Kept kept, long nowNanos) {
    if (kept.note.length() > 0 || !kept.isWhole) {
      append(kept, List.of(), nowNanos);
    }
  }

  /** Makes strays of the drops of backends that have gone. */
  void retainOnly(BackendTable backends, long nowNanos) {
    List<Long> gone =
        byBackend.keySet().stream().filter(id -> backends.forDrops(id) == null).toList();
    if (!gone.isEmpty()) {
      List<Kept> ended = gone.stream().map(byBackend::remove).toList();
      rewrite(strays, nowNanos);
      ended.forEach(kept -> lineage.noteRecorded(kept, true));
    }
  }

  private void append(Kept kept, List<DropRun> runs, long nowNanos) {
    kept.runs += runs.size();
    if (kept.note != Note.NONE
        && (!kept.isWhole
            || kept.note.length() > kept.fullBytes
            || !kept.note.append(record(runs, List.of(), nowNanos)))) {
      rewrite(kept, nowNanos);
    }
  }

  /** Where room is short it keeps fewer drops, and a server that missed those loses its entries. */
  private void rewrite(Kept kept, long nowNanos) {
    boolean busy =
        kept.runs >= MANY_RUNS
            && kept.sections.get().stream().anyMatch(it -> it.streams.size() >= MANY_STREAMS)
            && (nowNanos - kept.rewrittenNanos) / kept.runs < MANY_RUNS_NANOS / MANY_RUNS;
    int mostBytes = busy ? MOST_DROP_BYTES / 4 : MOST_DROP_BYTES;
    boolean written = false;
    for (int bytes = kept.isWhole ? mostBytes : 0; !written && bytes > 0; bytes /= 16) {
      written = kept.note.replace(summary(kept, bytes, nowNanos));
    }
    if (!written) {
      lineage.noteRecorded(kept, false);
      kept.note.clear(); // There may be no room for two.
      written = kept.note.append(summary(kept, 0, nowNanos));
    }
    kept.isWhole = written;
    kept.fullBytes =
        Math.max(2 * kept.note.length() + LEAST_GROWTH_BYTES, busy ? 2 * MOST_DROP_BYTES : 0);
    kept.rewrittenNanos = nowNanos;
    kept.runs = 0;
    lineage.noteRecorded(kept, written);
  }

  /** Returns a backend's part of the log, for the next pool of this process. */
  byte[] save(PooledBackend backend, long nowNanos) {
    ByteBuffer summary = summary(ownOf(backend), MOST_DROP_BYTES, nowNanos);
    byte[] bytes = new byte[summary.remaining()];
    summary.get(bytes);
    return bytes;
  }

  /** Returns one record of all that has been heard, or no bytes if nothing has. */
  private ByteBuffer summary(Kept kept, int mostDropBytes, long nowNanos) {
    List<Section> sections = kept.sections.get();
    List<DropRun> runs = new ArrayList<>();
    sections.forEach(it -> runs.addAll(it.latest(mostDropBytes / sections.size())));
    // A retired stream's record does not name its backend.
    List<Retired> retired = kept == strays ? List.of() : log.retiredOf(sections.get(0));
    return runs.isEmpty() && retired.isEmpty()
        ? ByteBuffer.allocate(0)
        : record(runs, retired, nowNanos);
  }

  private Kept ownOf(PooledBackend backend) {
    return new Kept(backend.kept.drops(), () -> List.of(log.section(backend.nameId)));
  }

  /** The result lasts until the next call. */
  private ByteBuffer record(List<DropRun> runs, List<Retired> retired, long nowNanos) {
    frame.begin(MessageKind.DROP).clear().putLong(nowNanos).putInt(runs.size());
    runs.forEach(run -> run.write(frame, nowNanos));
    frame.room(Integer.BYTES).putInt(retired.size());
    retired.forEach(it -> frame.room(2 * Long.BYTES).putLong(it.streamId()).putLong(it.newest()));
    return ByteBuffer.wrap(frame.array(), 0, frame.length());
  }

  /**
   * Takes what each tier's note, or {@link #save}, left. It applies the drops of the log that any
   * of them lacks.
   */
  void load(PooledBackend backend, List<ByteBuffer> notes, long nowNanos) {
    List<Contents> tiers =
        notes.stream().map(note -> Contents.read(note, backend.nameId, nowNanos)).toList();
    tiers.forEach(kept -> addToLog(kept, nowNanos));
    tiers.forEach(kept -> catchUp(backend, kept));
  }

  private void catchUp(PooledBackend backend, Contents kept) {
    Map<Long, Long> heard = new HashMap<>();
    kept.retired.forEach(each -> heard.put(each.streamId(), each.newest()));
    kept.runs.forEach(each -> heard.merge(each.streamId(), each.through(), Math::max));
    for (Stream stream : log.section(backend.nameId).streams.all()) {
      stream.after(0).applyTo(backend.freshness, heard.getOrDefault(stream.id, 0L));
    }
    kept.runs.forEach(each -> each.barOldValues(backend.freshness));
  }

  /** Keeps a backend's drops from now on. Its entries must have heard all that the log has. */
  void begin(PooledBackend backend, long nowNanos) {
    Kept kept = ownOf(backend);
    Kept replaced = byBackend.put(backend.nameId, kept);
    rewrite(kept, nowNanos);
    if (replaced != null) {
      lineage.noteRecorded(replaced, true);
    }
    if (strays.note.length() > 0) {
      rewrite(strays, nowNanos);
    }
  }

  private void addToLog(Contents kept, long nowNanos) {
    kept.retired.forEach(log::retire);
    for (DropRun each : kept.runs) {
      if (each.through() > log.heard(each.streamId())) {
        log.add(each, nowNanos);
      }
    }
  }

  /** What all the records of a note hold. */
  private record Contents(List<DropRun> runs, List<Retired> retired) {
    static Contents read(ByteBuffer in, long backendId, long nowNanos) {
      long lastClockNanos = 0;
      for (ByteBuffer ahead = in.duplicate(); ahead.hasRemaining(); ) {
        lastClockNanos = ahead.getLong();
        empty().readRecord(ahead, backendId, nowNanos);
      }
      Contents all = empty();
      while (in.hasRemaining()) {
        all.readRecord(in, backendId, Drop.latestNanos(lastClockNanos - in.getLong(), nowNanos));
      }
      return all;
    }

    private static Contents empty() {
      return new Contents(new ArrayList<>(), new ArrayList<>());
    }

    private void readRecord(ByteBuffer in, long backendId, long writtenNanos) {
      for (int count = in.getInt(); count > 0; count--) {
        runs.add(DropRun.read(in, writtenNanos));
      }
      for (int count = in.getInt(); count > 0; count--) {
        retired.add(new Retired(backendId, in.getLong(), in.getLong()));
      }
    }
  }
}
