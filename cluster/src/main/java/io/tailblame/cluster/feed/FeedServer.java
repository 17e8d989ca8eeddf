package io.tailblame.cluster.feed;

import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.cluster.link.Transport;
import io.tailblame.source.ChangeFeed;

/**
 * Offers change feeds to {@link FeedClient}s on a port, by backend name. Any thread may call it.
 */
public final class FeedServer implements AutoCloseable {
  private final FeedOffers offers;
  private final Transport.Port listener;

  public FeedServer(Network network, Address address) {
    this(Transport.onAllLoops(network), address);
  }

  public FeedServer(Transport transport, Address address) {
    offers = new FeedOffers(transport);
    listener = transport.listen(address, FeedCodec.PROTOCOL, "feed", offers);
  }

  /** Serves {@code feed} under a backend's name, in place of any other, to any reader. */
  public void offer(String backend, ChangeFeed feed) {
    offer(backend, "", feed);
  }

  /** Serves it, but not to a reader that {@linkplain ChangeFeed#of names} another dataset. */
  public void offer(String backend, String dataset, ChangeFeed feed) {
    offers.offer(backend, dataset, feed);
  }

  public void withdraw(String backend) {
    offers.withdraw(backend);
  }

  public Address address() {
    return listener.address();
  }

  @Override
  public void close() {
    listener.close();
  }
}
