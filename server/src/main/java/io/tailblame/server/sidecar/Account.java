package io.tailblame.server.sidecar;

import java.util.concurrent.atomic.AtomicLong;

/** The memory that one connection holds, which counts towards the limit on all {@link Clients}. */
final class Account {
  private final Clients clients;
  private final AtomicLong heldBytes = new AtomicLong();

  /** The part that is in the connection's own buffers. Only its event loop uses this. */
  private long bufferedBytes;

  Account(Clients clients) {
    this.clients = clients;
  }

  /** Any thread may call it. */
  long heldBytes() {
    return heldBytes.get();
  }

  /** Any thread may call it. It may close connections, so the caller must hold no lock. */
  void charge(long deltaBytes) {
    if (deltaBytes != 0) {
      heldBytes.addAndGet(deltaBytes);
      clients.charge(deltaBytes);
    }
  }

  void setBuffered(long bytes) {
    addBuffered(bytes - bufferedBytes);
  }

  void addBuffered(long deltaBytes) {
    bufferedBytes += deltaBytes;
    charge(deltaBytes);
  }
}
