package io.tailblame.lab.fleet;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * A running cluster. Any thread may call it. A call that makes no sense in the node's present
 * state, such as killing a dead one, does nothing.
 */
public interface Fleet {
  List<Node> nodes(Role role);

  /** Ends the process with SIGKILL, and waits until it has gone. */
  void kill(Node node);

  /** Sends SIGTERM. Follow it with {@link #kill}, whether or not the process has ended by then. */
  void terminate(Node node);

  /** Takes away what a dead server left in shared memory, as a loss of power would. */
  void loseMemory(Node server);

  /** Returns the cache file that a dead server left in shared memory, if any. */
  Optional<Path> cacheFile(Node server);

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
