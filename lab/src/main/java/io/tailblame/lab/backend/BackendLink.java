package io.tailblame.lab.backend;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Dialer;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Wire;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The driver's line to one simulated backend. Any thread may call it. What is sent while the
 * backend cannot be reached is dropped.
 */
public final class BackendLink implements AutoCloseable {
  private static final int MESSAGE_BYTES = 9;

  /** Takes what the backend says, on the link's thread. */
  public interface Listener {
    void acknowledged(long id, long version);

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
                  listener.acknowledged(frame.readLong(), frame.readLong());
                } else {
                  listener.fetched(frame.readLong(), frame.readLong());
                  Wire.readList(frame, Integer.MAX_VALUE, Wire::readText)
                      .forEach(listener::duplicateFetch);
                }
              }
            });
  }

  /** Asks for a new version of a key. */
  public void write(long id) {
    send(Messages.WRITE, id);
  }

  /** Tells the backend how far the run has come, and asks what it has done. */
  public void tick(long runNanos) {
    send(Messages.TICK, runNanos);
  }

  private void send(byte type, long number) {
    Link current = link;
    if (current != null) {
      current.send(MESSAGE_BYTES, out -> out.writeByte(type).writeLong(number));
    }
  }

  @Override
  public void close() {
    dialer.close();
  }
}
