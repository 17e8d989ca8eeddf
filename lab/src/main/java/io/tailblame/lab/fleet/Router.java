package io.tailblame.lab.fleet;

import java.net.InetSocketAddress;

/** Chooses the address that each link dials, so that a proxy can stand in between. */
@FunctionalInterface
public interface Router {
  Router DIRECT = (link, target) -> target;

  /** Returns what to dial in place of {@code target}. It is asked once for each link and target. */
  InetSocketAddress route(Link link, InetSocketAddress target);
}
