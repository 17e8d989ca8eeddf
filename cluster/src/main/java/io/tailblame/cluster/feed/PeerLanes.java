package io.tailblame.cluster.feed;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tailblame.cluster.link.ExpressLink;
import io.tailblame.cluster.link.ForwardingLink;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.time.Scheduler;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries feeds on the links that a server already has with its peers. So a stand-in needs no port
 * of its own, and no crowd dials it when the relays are lost. Any thread may call it as a handler;
 * all else is for the scheduler's one thread.
 *
 * <p>On each link, both ends say which feeds they could stand in for. The link also has two
 * <em>lanes</em>: one for this server's polls, and one for the peer's. A lane opens when it is
 * first used, and closes with the link. A frame's first byte says which of these it is for.
 */
final class PeerLanes implements LinkHandler {
  private static final Logger LOG = LoggerFactory.getLogger(PeerLanes.class);

  /** Has the sender's offers, and asks for the receiver's, which may have come too soon. */
  private static final byte GREETING = 0;

  private static final byte OFFERS = 1;
  private static final byte POLLS = 2;
  private static final byte ANSWERS = 3;

  private final Scheduler scheduler;
  private final LinkHandler client;
  private final LinkHandler server;
  private final Map<Link, Peer> peers = new LinkedHashMap<>();
  private final Map<String, List<Peer>> linksByName = new HashMap<>();
  private final Peer self;
  private Candidate own;
  private long[] usualOffers = {};

  /**
   * Each candidate's newest {@link ExpressLink}, or else its newest link. It is null if that must
   * be worked out again.
   */
  private @Nullable Map<String, Peer> byName;

  private List<Candidate> candidates = List.of();

  PeerLanes(Scheduler scheduler, Candidate own, LinkHandler client, LinkHandler server) {
    this.scheduler = scheduler;
    this.own = own;
    this.client = client;
    this.server = server;
    Link loop = new Loop(own.name());
    self = new Peer(loop);
    peers.put(loop, self);
  }

  /** Tells every peer which feeds this server could stand in for. */
  void offer(long[] offers) {
    own = new Candidate(own.name(), own.zone(), offers);
    peers.values().forEach(peer -> peer.tell(OFFERS));
  }

  /**
   * Returns the servers that have made offers, this one included. The list is replaced when they
   * change.
   */
  List<Candidate> candidates() {
    index();
    return candidates;
  }

  /** Returns the lane for polls to one of the {@link #candidates}. */
  Link laneTo(String name) {
    return requireNonNull(index().get(name)).asking.opened();
  }

  private Map<String, Peer> index() {
    if (byName == null) {
      byName = new HashMap<>();
      for (Peer peer : peers.values()) {
        if (peer.said != null && peer.said.offers().length > 0) {
          byName.merge(peer.said.name(), peer, PeerLanes::better);
        }
      }
      candidates = byName.values().stream().map(peer -> requireNonNull(peer.said)).toList();
    }
    return byName;
  }

  private static Peer better(Peer older, Peer newer) {
    boolean onlyOlderIsExpress =
        older.link instanceof ExpressLink && !(newer.link instanceof ExpressLink);
    return onlyOlderIsExpress ? older : newer;
  }

  @Override
  public void opened(Link link) {
    scheduler.schedule(0, () -> begin(new Peer(link)));
  }

  private void begin(Peer peer) {
    peers.put(peer.link, peer);
    linksByName.computeIfAbsent(peer.link.remoteName(), name -> new ArrayList<>(1)).add(peer);
    peer.tell(GREETING);
  }

  @Override
  public void received(Link link, ByteBuf frame) {
    ByteBuf copy = Unpooled.wrappedBuffer(ByteBufUtil.getBytes(frame));
    scheduler.schedule(0, () -> requireNonNull(peers.get(link)).take(copy));
  }

  @Override
  public void closed(Link link) {
    scheduler.schedule(0, () -> requireNonNull(peers.remove(link)).end());
  }

  /** One link to a peer. */
  private final class Peer {
    final Link link;
    final Lane asking;
    final Lane answering;
    @Nullable Candidate said;
    boolean broken;

    Peer(Link link) {
      this.link = link;
      asking = new Lane(link, POLLS, client);
      answering = new Lane(link, ANSWERS, server);
    }

    void tell(byte kind) {
      link.send(Long.BYTES * (own.offers().length + 4), out -> own.write(out.writeByte(kind)));
    }

    void take(ByteBuf frame) {
      try {
        if (!broken) {
          take(frame.readByte(), frame);
        }
      } catch (RuntimeException e) {
        LOG.warn("Closing the link with {}, whose feeds' messages are wrong", link.remoteName(), e);
        broken = true;
        link.close();
      }
    }

    private void take(byte kind, ByteBuf frame) {
      switch (kind) {
        case GREETING, OFFERS -> {
          said = Candidate.read(link.remoteName(), frame, usualOffers);
          usualOffers = said.offers().length > 0 ? said.offers() : usualOffers;
          byName = null;
          if (kind == GREETING && own.offers().length > 0) {
            tell(OFFERS);
          }
        }
        case POLLS -> server.received(answering.opened(), frame);
        case ANSWERS -> client.received(asking.opened(), frame);
        default -> throw new IllegalArgumentException("there is no message of kind " + kind);
      }
    }

    /** The peer's other link may be dead too, and would take long to show that while it is idle. */
    void end() {
      byName = null;
      List<Peer> others = requireNonNull(linksByName.get(link.remoteName()));
      others.remove(this);
      if (others.isEmpty()) {
        linksByName.remove(link.remoteName());
      }
      for (Peer other : others) {
        other.said = null;
        other.tell(GREETING);
      }
      asking.end();
      answering.end();
    }
  }

  /** The frames of one kind on a link. */
  private static final class Lane extends ForwardingLink {
    private final byte kind;
    private final LinkHandler handler;
    private boolean open;

    Lane(Link link, byte kind, LinkHandler handler) {
      super(link);
      this.kind = kind;
      this.handler = handler;
    }

    Lane opened() {
      if (!open) {
        open = true;
        handler.opened(this);
      }
      return this;
    }

    void end() {
      if (open) {
        handler.closed(this);
      }
    }

    @Override
    public ByteBuf newFrame(int expectedBytes) {
      return super.newFrame(expectedBytes + 1).writeByte(kind);
    }
  }

  /** This server's link to itself. */
  private final class Loop implements Link {
    private final String name;

    Loop(String name) {
      this.name = name;
    }

    @Override
    public String remoteName() {
      return name;
    }

    @Override
    public int format() {
      return FeedCodec.PROTOCOL.version();
    }

    @Override
    public boolean send(ByteBuf frame) {
      scheduler.schedule(0, () -> self.take(frame));
      return true;
    }

    @Override
    public ByteBuf newFrame(int expectedBytes) {
      return Unpooled.buffer(expectedBytes);
    }

    @Override
    public long backlogBytes() {
      return 0;
    }

    @Override
    public void close() {}
  }
}
