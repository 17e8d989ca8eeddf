package io.tailblame.cluster.peer;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.link.ExpressLink;
import io.tailblame.cluster.link.ForwardingLink;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lends a server's peer links to its feeds, whose frames travel as {@link Records#FEED}. Only the
 * links' loop may call it.
 *
 * <p>Values can fill an ordinary link for longer than a lease lasts, so each {@link Lane} is lent
 * too.
 */
final class FeedLinks implements LinkHandler {
  private final Map<Link, Link> lent = new LinkedHashMap<>();
  private @Nullable LinkHandler feeds;

  /** Tells a handler of the links that are open, and from then on of all that happens on them. */
  void lendTo(LinkHandler handler) {
    feeds = handler;
    lent.values().forEach(handler::opened);
  }

  @Override
  public void opened(Link link) {
    lend(link, new Framed(link));
  }

  /**
   * Notes that a frame has come on a lane. Until one has, the other end may not know that it is a
   * lane, and would take a feed's frame for the start of an ordinary link.
   */
  void heardOnLane(Link lane) {
    if (!lent.containsKey(lane)) {
      lend(lane, new FramedLane(lane));
    }
  }

  private void lend(Link link, Link framed) {
    lent.put(link, framed);
    if (feeds != null) {
      feeds.opened(framed);
    }
  }

  @Override
  public void received(Link link, ByteBuf frame) {
    Link framed = lent.get(link);
    if (feeds != null && framed != null) {
      feeds.received(framed, frame);
    }
  }

  @Override
  public void closed(Link link) {
    Link framed = lent.remove(link);
    if (feeds != null && framed != null) {
      feeds.closed(framed);
    }
  }

  private static final class FramedLane extends Framed implements ExpressLink {
    FramedLane(Link link) {
      super(link);
    }
  }

  /** Sends each frame as a record of its own. */
  private static class Framed extends ForwardingLink {
    /** Where a record's bytes start in a frame, which is the same for all. */
    private volatile int start;

    Framed(Link link) {
      super(link);
    }

    @Override
    public ByteBuf newFrame(int expectedBytes) {
      ByteBuf frame = super.newFrame(Records.HEADER_BYTES + expectedBytes);
      start = frame.writeByte(Records.FEED).writeLong(0).writeInt(0).writerIndex();
      return frame;
    }

    @Override
    public boolean send(ByteBuf frame) {
      return super.send(frame.setInt(start - Integer.BYTES, frame.writerIndex() - start));
    }
  }
}
