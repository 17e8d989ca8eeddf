package io.tailblame.internal.peer;

import io.tailblame.data.Key;
import io.tailblame.data.ValueSink;
import io.tailblame.internal.disk.DiskShare.Reason;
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
 * @param uses how many uses the receiver's store should credit it with, or {@link #RESERVE}
 */
record Hint(PooledBackend backend, Key key, int sizeBytes, int uses) {
  /** In place of the uses, marks a {@linkplain Redundancy reserve}. */
  static final int RESERVE = -1;

  /** What a value is pulled for. */
  private enum Purpose {
    HANDOVER,
    SPARE,
    RESERVE
  }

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
      int uses = in.getShort();
      if (backend == null) {
        continue;
      }
      Hint hint = new Hint(backend, key, sizeBytes, uses);
      if (uses < 0 ? hint.isWantedOnDisk(Reason.RESERVE) : hint.isWanted(members, nowNanos)) {
        Purpose usual = kind == MessageKind.TRANSFER ? Purpose.HANDOVER : Purpose.SPARE;
        Pull pull = new Pull(backend, key, uses < 0 ? Purpose.RESERVE : usual, nowNanos);
        // A transfer's sender sets the pace, and may be about to stop.
        if (kind == MessageKind.TRANSFER && !client.inflow.isNarrow(nowNanos)) {
          client.ask(MessageKind.PULL, from, pull, nowNanos);
        } else {
          client.pulls.add(from, pull, sizeBytes);
        }
      }
    }
  }

  /** Credits its uses, and returns whether it is lacked and either tier would keep it. */
  private boolean isWanted(Members members, long nowNanos) {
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
    boolean inMemory =
        (uses > 1 || lacked) && backend.freshness.wants(key, sizeBytes, uses, discount(members));
    return lacked
        && (inMemory
            ? !backend.freshness.disk().mayHold(key)
            : isWantedOnDisk(uses > 1 ? Reason.PROVEN : Reason.SPARE));
  }

  /**
   * A store would guess that a spare with next to no uses to show is worth as much as any new
   * entry. Larger counts of uses have been discounted already.
   */
  private int discount(Members members) {
    Peer first = members.homes().of(backend, key).receivers.first(key);
    return uses <= 1 && first != members.self ? Spares.DISCOUNT : 1;
  }

  private boolean isWantedOnDisk(Reason reason) {
    DiskStop disk = backend.freshness.disk();
    return !disk.mayHold(key) && disk.wants(sizeBytes, reason);
  }

  /** Nobody waits for it, and it never leads to a fetch. */
  private static final class Pull extends Search {
    private final Purpose purpose;

    Pull(PooledBackend backend, Key key, Purpose purpose, long nowNanos) {
      super(
          backend,
          key,
          nowNanos - (backend.hasFeed ? Lease.NANOS : backend.freshness.leaseNanos()),
          nowNanos + Lease.NANOS);
      this.purpose = purpose;
    }

    @Override
    public boolean isBackground() {
      return true;
    }

    @Override
    protected Evidenced keep(Evidenced arrival) {
      pooled.recorder.count(Counter.TAKEN_FROM_PEERS);
      return switch (purpose) {
        case HANDOVER -> pooled.freshness.takeOver(key, arrival);
        case SPARE -> pooled.freshness.admitSoon(key, arrival, Tier.HOME);
        case RESERVE -> {
          pooled.freshness.disk().offer(key, arrival, Reason.RESERVE);
          yield arrival;
        }
      };
    }

    @Override
    public void fetchHere(Dispatch dispatch) {}

    @Override
    public void answer(Evidenced answer, long backendNanos) {}

    @Override
    public void fail(Failure failure) {}
  }
}
