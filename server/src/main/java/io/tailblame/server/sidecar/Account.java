package io.tailblame.server.sidecar;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The memory that one socket holds, with all its streams. That counts towards the limit on all
 * {@link Clients} once the socket has given the secret, and until then towards its loop's {@link
 * StrangerBudget}.
 */
final class Account {
  private final Connection socket;
  private final Clients clients;
  private final StrangerBudget strangers;
  private final AtomicLong heldBytes = new AtomicLong();

  /** A stranger has no misses, so only its own loop charges it. */
  private volatile boolean trusted;

  Account(Connection socket, Loop loop) {
    this.socket = socket;
    this.clients = socket.sidecar().clients();
    this.strangers = loop.strangers();
    this.trusted = !socket.sidecar().security().hasSecret();
  }

  boolean isTrusted() {
    return trusted;
  }

  /** Notes that the socket has given the secret. For its loop only. */
  void trust() {
    trusted = true;
    strangers.hold(socket, 0);
    clients.trust(socket);
    clients.charge(heldBytes.get());
  }

  /** Returns what counts towards the limit on all clients. Any thread may call it. */
  long heldBytes() {
    return trusted ? heldBytes.get() : 0;
  }

  /** Any thread may call it. It may close connections, so the caller must hold no lock. */
  void charge(long deltaBytes) {
    if (deltaBytes == 0) {
      return;
    }
    long totalBytes = heldBytes.addAndGet(deltaBytes);
    if (trusted) {
      clients.charge(deltaBytes);
    } else {
      strangers.hold(socket, totalBytes);
    }
  }
}
