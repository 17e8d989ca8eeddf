package io.tailblame.server;

import io.tailblame.cluster.link.Address;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where a controller or relay listens without {@code --listen}, which is always on loopback. */
final class DefaultAddress {
  private static final Logger LOG = LoggerFactory.getLogger(DefaultAddress.class);

  private DefaultAddress() {}

  /** Returns the first loopback address that servers dial, unless they also dial the usual port. */
  static Address choose(int usualPort, List<Address> dialled) {
    Address usual = Address.loopback(usualPort);
    List<Address> local = dialled.stream().filter(Address::onLoopback).toList();
    if (local.isEmpty() && !dialled.isEmpty()) {
      LOG.warn(
          "Servers dial {}, but this listens only on {}: give --listen, such as 0.0.0.0:{}",
          dialled,
          usual,
          dialled.get(0).port());
    }
    return local.isEmpty() || dialled.stream().anyMatch(address -> address.port() == usualPort)
        ? usual
        : local.get(0);
  }
}
