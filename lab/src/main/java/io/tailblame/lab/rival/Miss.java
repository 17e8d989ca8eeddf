package io.tailblame.lab.rival;

import java.util.concurrent.CompletableFuture;

/** An item that is being looked for. Its value is null if the backend has no such key. */
record Miss(Item item, CompletableFuture<byte[]> value) {
  Miss(Item item) {
    this(item, new CompletableFuture<>());
  }
}
