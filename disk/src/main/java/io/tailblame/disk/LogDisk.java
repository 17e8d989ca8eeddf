package io.tailblame.disk;

import static java.util.stream.Collectors.toCollection;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.disk.DiskUsage.Health;
import io.tailblame.disk.DiskUsage.Origin;
import io.tailblame.time.Scheduler;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Disk} as a circular log.
 *
 * <p>Callers change only the {@link Contents}, which queue each change. The {@link Writer} appends
 * them in that order to the {@link Head} region. A removal is therefore always later in the log
 * than the value that it ends, so the oldest region can be overwritten without bringing anything
 * back. The {@link Janitor} frees that region, once it has queued again the values worth keeping.
 * The {@link Reader} takes one read of the device for a value, and {@link Recovery} reads only each
 * region's {@link Summary}.
 */
final class LogDisk implements Disk {
  private final Log log;
  private final Origin origin;
  private final Contents contents;
  private final Writer writer;
  private final Reader reader;
  private final long generationAtStart;

  private LogDisk(Log log, Recovery.Result recovered) {
    this.log = log;
    origin = recovered.origin();
    contents = recovered.contents();
    writer = new Writer(log, contents, recovered.notes());
    reader = new Reader(log, contents);
    generationAtStart = contents.restart().generation();
    contents.listen(writer);
    writer.changed(true);
  }

  static CompletableFuture<Disk> open(Device device, Scheduler scheduler, DiskSettings settings) {
    Log log = Log.on(device, scheduler, settings);
    CompletableFuture<Disk> opened = new CompletableFuture<>();
    Recovery.run(log, recovered -> new LogDisk(log, recovered).endDisplaced(opened));
    return opened;
  }

  /** No caller has the disk yet, so no change can reach the log ahead of these removals. */
  private void endDisplaced(CompletableFuture<Disk> opened) {
    if (contents.queueDisplaced()) {
      var unused = writer.sync().thenRunAsync(() -> endDisplaced(opened), log.device());
    } else {
      opened.complete(this);
    }
  }

  @Override
  public Set<String> names() {
    return contents.noteIds().stream().map(Notes.Id::shelf).collect(toCollection(TreeSet::new));
  }

  @Override
  public Shelf shelf(String name, Keeper keeper) {
    if (name.length() > Key.MAX_BYTES) {
      throw new IllegalArgumentException("a shelf's name is too long");
    }
    Bin bin = contents.bin(name);
    Bin.Claim claim = new Bin.Claim(name, keeper);
    bin.claim = claim;
    return new OpenShelf(name, claim.name(), bin);
  }

  @Override
  public CompletableFuture<Void> sync() {
    synchronized (contents) {
      return contents.isClosed()
          ? CompletableFuture.failedFuture(new IllegalStateException("the disk is closed"))
          : writer.sync().copy();
    }
  }

  @Override
  public CompletableFuture<Void> sweep() {
    CompletableFuture<Void> done = new CompletableFuture<>();
    log.device().execute(() -> writer.janitor().sweep(done));
    return done;
  }

  @Override
  public double budgetLeft() {
    return log.budget().left();
  }

  @Override
  public long indexBytes() {
    return contents.totals().indexBytes();
  }

  @Override
  public DiskUsage usage() {
    Contents.Totals totals = contents.totals();
    Health writing = writer.health();
    return new DiskUsage(
        origin,
        writing == Health.WORKING && reader.isStalled() ? Health.SLOW : writing,
        log.geometry().sizeBytes(),
        totals.heldBytes(),
        totals.values(),
        totals.indexBytes(),
        reader.reads(),
        reader.failures(),
        writer.writtenBytes(),
        totals.declinedBytes(),
        totals.carriedBytes(),
        contents.restart().generation() - generationAtStart);
  }

  @Override
  public CompletableFuture<Void> close() {
    contents.close();
    return writer.sync().thenRunAsync(log.device()::close, log.device());
  }

  private final class OpenShelf implements Shelf {
    private final String name;
    private final byte[] nameBytes;
    private final Bin bin;

    OpenShelf(String name, byte[] nameBytes, Bin bin) {
      this.name = name;
      this.nameBytes = nameBytes;
      this.bin = bin;
    }

    @Override
    public boolean put(Key key, Value value, byte[] stamp) {
      Objects.checkIndex(stamp.length, MAX_STAMP_BYTES + 1);
      // The queue counts only these bytes, so it must not keep a packed value's original alive.
      Value alone = value.original() == null ? value : value.withEncoding(value.encoding());
      return contents.put(bin, nameBytes, key, new Found(alone, stamp));
    }

    @Override
    public boolean remove(long keyHash) {
      return contents.remove(bin.hashOf(keyHash));
    }

    @Override
    public boolean mayHold(long keyHash) {
      return contents.slot(bin.hashOf(keyHash)) != Slot.NONE;
    }

    @Override
    public boolean read(Key key, Consumer<@Nullable Found> done) {
      return reader.read(bin, nameBytes, key, done);
    }

    @Override
    public void clear() {
      contents.clear(bin);
    }

    @Override
    public long bytes() {
      return contents.bytesOf(bin);
    }

    @Override
    public ByteBuffer note(int topic) {
      return ByteBuffer.wrap(contents.note(new Notes.Id(name, topic)));
    }

    @Override
    public boolean appendToNote(int topic, ByteBuffer bytes) {
      return note(topic, false, bytes);
    }

    @Override
    public boolean replaceNote(int topic, ByteBuffer bytes) {
      return note(topic, true, bytes);
    }

    private boolean note(int topic, boolean replaces, ByteBuffer bytes) {
      byte[] copy = new byte[bytes.remaining()];
      bytes.get(bytes.position(), copy);
      Notes.Id id = new Notes.Id(name, Objects.checkIndex(topic, 256));
      return contents.note(new Entry.Noting(id, replaces, copy));
    }
  }
}
