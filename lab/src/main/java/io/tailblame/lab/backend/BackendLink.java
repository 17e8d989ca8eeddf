package io.tailblame.lab.backend;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Dialer;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Wire;
import io.tailblame.time.Clock;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The driver's line to one simulated backend. Any thread may call it. What is sent while the
 * backend cannot be reached is dropped.
 */
public final class BackendLink implements AutoCloseable {
  /** Takes what the backend says, on the link's thread. */
  public interface Listener {
    void acknowledged(long id, long version, long arrivedNanos);

    /** Gives the work done since the last tick. */
    void fetched(long keys, long bytes);

    void duplicateFetch(String account);
  }

  private final Dialer dialer;
  private volatile @Nullable Link link;

  public BackendLink(Network network, Address address, Listener listener) {
    dialer =
        network.dial(
            List.of(address),
            Messages.PROTOCOL,
            "driver",
            new LinkHandler() {
              @Override
              public void opened(Link opened) {
                link = opened;
              }

              @Override
              public void received(Link from, ByteBuf frame) {
                if (frame.readByte() == Messages.WRITE) {
                  long arrivedNanos = Clock.SYSTEM.nanos();
                  while (frame.isReadable()) {
                    listener.acknowledged(frame.readLong(), frame.readLong(), arrivedNanos);
                  }
                } else {
                  listener.fetched(frame.readLong(), frame.readLong());
                  Wire.readList(frame, Integer.MAX_VALUE, Wire::readText)
                      .forEach(listener::duplicateFetch);
                }
              }
            });
  }

  /** Asks for a new version of each key, in order. */
  public void write(long... ids) {
    send(Messages.WRITE, ids);
  }

  /** Tells the backend how far the run has come, and asks what it has done. */
  public void tick(long runNanos) {
    send(Messages.TICK, runNanos);
  }

  private void send(byte type, long... numbers) {
    Link current = link;
    if (current != null) {
      current.send(
          1 + Long.BYTES * numbers.length,
          out -> {
            out.writeByte(type);
            for (long number : numbers) {
              out.writeLong(number);
            }
          });
    }
  }

  @Override
  public void close() {
    dialer.close();
  }
}
