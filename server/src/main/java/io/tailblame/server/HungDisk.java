package io.tailblame.server;

import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.disk.Disk;
import io.tailblame.disk.DiskUsage;
import io.tailblame.disk.DiskUsage.Health;
import io.tailblame.disk.DiskUsage.Origin;
import io.tailblame.disk.Keeper;
import io.tailblame.disk.Shelf;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for a disk that hung as it was opened. It holds nothing, and never syncs. The real
 * disk's old values may yet come back, so the server must not confirm drops as if it had no disk.
 */
final class HungDisk implements Disk, Shelf {
  @Override
  public Set<String> names() {
    return Set.of();
  }

  @Override
  public Shelf shelf(String name, Keeper keeper) {
    return this;
  }

  @Override
  public CompletableFuture<Void> sync() {
    return new CompletableFuture<>();
  }

  @Override
  public CompletableFuture<Void> sweep() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public double budgetLeft() {
    return 0;
  }

  @Override
  public long indexBytes() {
    return 0;
  }

  @Override
  public DiskUsage usage() {
    return new DiskUsage(Origin.NEW, Health.FAILING, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);
  }

  @Override
  public CompletableFuture<Void> close() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public boolean put(Key key, Value value, byte[] stamp) {
    return false;
  }

  @Override
  public boolean remove(long keyHash) {
    return false;
  }

  @Override
  public boolean mayHold(long keyHash) {
    return false;
  }

  @Override
  public boolean read(Key key, Consumer<@Nullable Found> done) {
    return false;
  }

  @Override
  public void clear() {}

  @Override
  public long bytes() {
    return 0;
  }

  @Override
  public ByteBuffer note(int topic) {
    return ByteBuffer.allocate(0);
  }

  @Override
  public boolean appendToNote(int topic, ByteBuffer bytes) {
    return true;
  }

  @Override
  public boolean replaceNote(int topic, ByteBuffer bytes) {
    return true;
  }
}
