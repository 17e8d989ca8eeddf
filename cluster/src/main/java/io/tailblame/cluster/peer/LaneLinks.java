package io.tailblame.cluster.peer;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.internal.peer.Pool;
import io.tailblame.time.Clock;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Handles the links that are {@link Lane}s. Only the links' loop may call it. */
final class LaneLinks implements LinkHandler {
  private final Router router;
  private final Pool pool;
  private final FeedLinks feeds;

  /** A lane that came with no other link to its server is closed, and is null here meanwhile. */
  private final Map<Link, @Nullable PeerLink> open = new HashMap<>();

  LaneLinks(Router router, Pool pool, FeedLinks feeds) {
    this.feeds = feeds;
    this.router = router;
    this.pool = pool;
  }

  boolean has(Link link) {
    return open.containsKey(link);
  }

  /** Is for a lane that this server dialled. One that it accepted begins with its first frame. */
  @Override
  public void opened(Link link) {
    begin(link, true);
  }

  private @Nullable PeerLink begin(Link link, boolean dialled) {
    PeerLink lane = router.openedLane(link, dialled);
    open.put(link, lane);
    if (lane == null) {
      link.close();
    }
    return lane;
  }

  @Override
  public void received(Link link, ByteBuf frame) {
    PeerLink lane = has(link) ? open.get(link) : begin(link, false);
    if (lane == null) {
      return;
    }
    lane.heardNanos = Clock.SYSTEM.nanos();
    feeds.heardOnLane(link);
    Records.forEach(
        frame,
        (kind, number, length) -> {
          if (kind == Records.FEED) {
            feeds.received(link, frame.slice(frame.readerIndex(), length));
          }
          String sender =
              kind == Records.DIRECT ? router.received(lane, kind, number, frame, length) : null;
          if (sender != null) {
            pool.receive(sender, frame.nioBuffer(frame.readerIndex(), length));
          }
        });
  }

  @Override
  public void closed(Link link) {
    PeerLink lane = open.remove(link);
    if (lane != null) {
      router.closedLane(lane);
      feeds.closed(link);
      pool.lostDropsLinkTo(link.remoteName());
    }
  }
}
