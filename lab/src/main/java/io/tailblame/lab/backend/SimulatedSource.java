package io.tailblame.lab.backend;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Dialer;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Wire;
import io.tailblame.data.Value;
import io.tailblame.source.Batch;
import io.tailblame.source.Fault;
import io.tailblame.source.NonBlocking;
import io.tailblame.source.Source;
import io.tailblame.time.Clock;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Fetches from one simulated backend, over one link. Any thread may call it. */
public final class SimulatedSource implements Source, NonBlocking, AutoCloseable {
  /** Tells this run of this process from every other, for the count of duplicate fetches. */
  private static final long SENDER = new SecureRandom().nextLong();

  private static final int HEADING_BYTES = 32;
  private static final int USUAL_KEY_BYTES = 16;

  /** Only the link's thread counts answers. */
  private static final class Sent {
    final Batch batch;
    int unanswered;

    Sent(Batch batch) {
      this.batch = batch;
      this.unanswered = batch.keys().size();
    }
  }

  private final Map<Integer, Sent> sent = new ConcurrentHashMap<>();
  private final AtomicInteger lastNumber = new AtomicInteger();
  private final Dialer dialer;
  private volatile @Nullable Link link;

  public SimulatedSource(Network network, Address address, String server) {
    dialer =
        network.dial(
            network.firstLoop(), List.of(address), Messages.PROTOCOL, server, new Answers());
  }

  @Override
  public String dataset() {
    return "simulated";
  }

  @Override
  public void fetch(Batch batch) {
    int number = lastNumber.incrementAndGet();
    sent.put(number, new Sent(batch));
    batch.onExpiry(() -> sent.remove(number));
    Link current = link;
    int expectedBytes = HEADING_BYTES + USUAL_KEY_BYTES * batch.keys().size();
    if (current == null || !current.send(expectedBytes, out -> write(number, batch, out))) {
      sent.remove(number);
      batch.failAll(Fault.UNREACHED, "not connected to the backend");
    }
  }

  private static void write(int number, Batch batch, ByteBuf out) {
    out.writeByte(Messages.FETCH).writeLong(SENDER).writeLong(Clock.SYSTEM.nanos());
    out.writeLong(batch.lifetimeNanos()).writeInt(number);
    batch.keys().forEach(key -> Wire.writeKey(out, key));
  }

  @Override
  public void close() {
    dialer.close();
  }

  private final class Answers implements LinkHandler {
    @Override
    public void opened(Link opened) {
      link = opened;
    }

    @Override
    public void received(Link from, ByteBuf frame) {
      byte type = frame.readByte();
      int number = frame.readInt();
      int place = frame.readInt();
      Sent waiting = sent.get(number);
      if (waiting == null) {
        return;
      }
      if (--waiting.unanswered == 0) {
        sent.remove(number);
      }
      switch (type) {
        case Messages.FOUND -> waiting.batch.answer(place, Value.wrap(ByteBufUtil.getBytes(frame)));
        case Messages.VERSIONED -> {
          long version = frame.readLong();
          waiting.batch.answer(place, Value.wrap(ByteBufUtil.getBytes(frame)).withVersion(version));
        }
        case Messages.ABSENT -> waiting.batch.answer(place, Value.NOT_FOUND);
        default ->
            waiting.batch.fail(place, Fault.OVERLOAD, "queued at the backend for too long", null);
      }
    }

    @Override
    public void closed(Link closed) {
      link = null;
      for (Integer number : List.copyOf(sent.keySet())) {
        Sent lost = sent.remove(number);
        if (lost != null) {
          lost.batch.lose("the connection to the backend broke");
        }
      }
    }
  }
}
