package io.tailblame.audit.trial;

import io.tailblame.audit.FreePorts;
import io.tailblame.audit.Key;
import io.tailblame.audit.Link;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/**
 * One address, at which each process reaches a server through a link of its own. Processes share
 * nothing unless their sources' addresses agree, so each has a hosts file that gives {@link #HOST}
 * a different loopback address. Any thread may call it.
 */
final class Circuit {
  static final String HOST = "circuit.test";

  final int port = FreePorts.next();

  private final Map<String, Link> links = new HashMap<>();
  private final LongAdder values = new LongAdder();
  private volatile int targetPort;

  /** The first caller gets 127.0.0.1. */
  Circuit(List<String> callers, int firstTargetPort) throws IOException {
    targetPort = firstTargetPort;
    Consumer<String> tap = bytes -> values.add(bytes.contains(Key.MARK) ? 1 : 0);
    for (String caller : callers) {
      var at = new InetSocketAddress(addressFor(caller, callers), port);
      links.put(caller, new Link(caller, at, () -> targetPort, tap));
    }
  }

  static String addressFor(String caller, List<String> callers) {
    return "127.0.0." + (1 + callers.indexOf(caller));
  }

  String address() {
    return HOST + ":" + port;
  }

  List<Link> from(List<String> callers) {
    return callers.stream().map(caller -> Objects.requireNonNull(links.get(caller))).toList();
  }

  /** Sends new connections elsewhere, and leaves the open ones, as a proxy does. */
  void moveTo(int newTargetPort) {
    targetPort = newTargetPort;
  }

  /** About how many replies with values it has carried. */
  long repliesWithValues() {
    return values.sum();
  }
}
