package io.tailblame.internal.peer;

import io.tailblame.data.Key;
import io.tailblame.data.ValueSink;
import io.tailblame.internal.fetch.Dispatch;
import io.tailblame.internal.fetch.Failure;
import io.tailblame.internal.freshness.DiskStop;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.freshness.Reading;
import io.tailblame.internal.stats.Counter;
import io.tailblame.internal.store.Tier;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Names an entry that its receiver should hold. The receiver pulls the value if it lacks it and has
 * room. So no value is sent to a server that has it, and every value's age counts from a request of
 * the server that stores it, however long a frame was on its way.
 *
 * @param uses how many uses the receiver's store should credit it with
 */
record Hint(PooledBackend backend, Key key, int sizeBytes, int uses) {
  static void write(List<Hint> hints, MessageKind kind, Frame frame) {
    frame.begin(kind);
    for (Hint hint : hints) {
      frame
          .putKey(hint.backend.id, hint.key)
          .putInt(hint.sizeBytes)
          .putShort((short) Math.min(hint.uses, Short.MAX_VALUE));
    }
  }

  /** Reads hints, and lines up a pull of those that are not held. */
  static void follow(
      Peer from,
      MessageKind kind,
      ByteBuffer in,
      BackendTable backends,
      Members members,
      PeerClient client,
      long nowNanos) {
    for (int count = 0; in.hasRemaining(); count++) {
      Frame.checkCount(count);
      PooledBackend backend = backends.get(in.getLong());
      Key key = Frame.readKey(in);
      int sizeBytes = Math.max(0, in.getInt());
      int uses = Math.max(0, in.getShort());
      if (backend == null) {
        continue;
      }
      if (members.isTakingOver(key)) {
        backend.recorder.inherited(key.hash(), sizeBytes, Math.max(1, uses));
      }
      Reading held =
          uses > 0
              ? backend.freshness.read(key, ValueSink.DISCARD)
              : backend.freshness.peek(key, ValueSink.DISCARD);
      // A mere copy is pulled again, or it would be valued as one, and never handed on.
      boolean lacked = !backend.isWorthMoving(held, nowNanos) || backend.freshness.holdsCopy(key);
      // One that is held still learns of its uses, if it is about to be asked for in earnest.
      boolean wanted = (uses > 1 || lacked) && backend.freshness.wants(key, sizeBytes, uses);
      DiskStop disk = backend.freshness.disk();
      if (lacked && !disk.mayHold(key) && (wanted || disk.wants(sizeBytes, uses))) {
        client.ask(MessageKind.PULL, from, new Pull(backend, key, kind, nowNanos), nowNanos);
      }
    }
  }

  /** Nobody waits for it, and it never leads to a fetch. */
  private static final class Pull extends Search {
    private final boolean handedOver;

    Pull(PooledBackend backend, Key key, MessageKind hinted, long nowNanos) {
      super(
          backend,
          key,
          nowNanos - (backend.hasFeed ? Lease.NANOS : backend.freshness.leaseNanos()),
          nowNanos + Lease.NANOS);
      handedOver = hinted == MessageKind.TRANSFER;
    }

    @Override
    public boolean isBackground() {
      return true;
    }

    @Override
    protected Evidenced keep(Evidenced arrival) {
      pooled.recorder.count(Counter.TAKEN_FROM_PEERS);
      return handedOver
          ? pooled.freshness.takeOver(key, arrival)
          : pooled.freshness.admit(key, arrival, Lease.FOREVER, Tier.HOME);
    }

    @Override
    public void fetchHere(Dispatch dispatch) {}

    @Override
    public void answer(Evidenced answer, long backendNanos) {}

    @Override
    public void fail(Failure failure) {}
  }
}
