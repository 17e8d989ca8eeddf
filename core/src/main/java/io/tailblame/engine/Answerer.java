package io.tailblame.engine;

import io.tailblame.data.HeapSink;
import io.tailblame.data.Key;
import io.tailblame.engine.PeerMessage.Ask;
import io.tailblame.engine.PeerMessage.Declined;
import io.tailblame.engine.PeerMessage.Found;
import io.tailblame.engine.PeerMessage.Reply;
import io.tailblame.engine.PeerMessage.Result;
import io.tailblame.internal.freshness.Evidenced;
import io.tailblame.internal.freshness.Lease;
import io.tailblame.internal.freshness.Reading;
import java.util.ArrayList;
import java.util.List;

/**
 * The answering half of the pool, for one ask. It answers from the store or the backend, never from
 * another peer, and whether or not it takes itself for the key's home.
 */
final class Answerer {
  /** Bounds the memory that one reply takes. Hits past it are left to the asker to fetch. */
  private static final int MAX_REPLY_BYTES = 16 << 20;

  private final PeerNetwork network;
  private final String asker;
  private final Ask ask;
  private final long arrivedNanos;
  private final long oldestNanos;

  Answerer(PeerNetwork network, String asker, Ask ask, long arrivedNanos) {
    this.network = network;
    this.asker = asker;
    this.ask = ask;
    this.arrivedNanos = arrivedNanos;
    this.oldestNanos = arrivedNanos - Math.max(0, Math.min(ask.maxAgeNanos(), Lease.NANOS));
  }

  void answerFrom(Engine engine) {
    List<Result> results = new ArrayList<>(ask.wanted().size());
    Dispatch dispatch = new Dispatch();
    HeapSink sink = new HeapSink();
    long replyBytes = 0;
    for (int index = 0; index < ask.wanted().size(); index++) {
      Backend backend = engine.backend(ask.wanted().get(index).backend());
      Key key = ask.wanted().get(index).key();
      if (backend == null
          || !backend.settings.pooled()
          || backend.dataset != ask.wanted().get(index).dataset()
          || key.length() > Key.MAX_BYTES
          || replyBytes > MAX_REPLY_BYTES) {
        results.add(new Declined(index));
        continue;
      }
      Reading entry = backend.freshness.read(key, sink);
      if (entry.satisfies(oldestNanos)) {
        results.add(found(index, entry.vouchFor(sink.value())));
        replyBytes += sink.value().bytes().length;
        backend.recorder.peerLookup(key.hash(), sink.value().sizeBytes());
        if (backend.needsRefresh(entry, arrivedNanos)) {
          backend.flights.refresh(backend, key, true, dispatch);
        }
      } else {
        backend.recorder.peerLookup(key.hash(), -1);
        Waiter waiter = new PeerWaiter(backend, key, index);
        if (!backend.flights.joinForPeer(waiter, arrivedNanos, dispatch)) {
          results.add(new Declined(index));
        }
      }
    }
    network.send(asker, new Reply(ask.id(), results));
    dispatch.run();
  }

  private Found found(int index, Evidenced answer) {
    return new Found(index, answer.value(), arrivedNanos - answer.evidenceNanos(), answer.goodAt());
  }

  private final class PeerWaiter extends Waiter {
    private final int index;

    PeerWaiter(Backend backend, Key key, int index) {
      super(
          backend,
          key,
          Answerer.this.oldestNanos,
          arrivedNanos + backend.settings.deadlineNanos(),
          true);
      this.index = index;
    }

    @Override
    void answer(Evidenced answer, boolean onPeer) {
      reply(found(index, answer));
    }

    @Override
    void fail(LookupException failure) {
      reply(new Declined(index));
    }

    private void reply(Result result) {
      network.send(asker, new Reply(ask.id(), List.of(result)));
    }
  }
}
