package io.tailblame.lab.fleet;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/**
 * A running cluster. Any thread may call it. A call that makes no sense in the node's present
 * state, such as killing a dead one, does nothing.
 */
public interface Fleet {
  List<Node> nodes(Role role);

  /** Ends the process with SIGKILL, and waits until it has gone. */
  void kill(Node node);

  /** Sends SIGTERM, and waits until the process has gone. It is killed if the grace runs out. */
  void stop(Node node, long graceNanos) throws InterruptedException;

  /** Gives a dead server a new id and no files, as on a new machine. It keeps its ports. */
  void replace(Node server);

  /** Starts a dead node on its old ports and disk, without waiting for it to be ready. */
  void start(Node node);

  /** Freezes the process with SIGSTOP. */
  void pause(Node node);

  void resume(Node node);

  /** Returns the directory that outlives the node's process. */
  Path dataDirectory(Node node);

  /** Returns where a server speaks the Redis protocol, with no proxy in between. */
  InetSocketAddress clientAddress(Node server);
}
