/** Links, controllers, peers and relayed feeds. */
@SuppressWarnings("requires-automatic")
open module tailblame.cluster {
  requires transitive tailblame.allocator;
  requires com.sun.jna;
  requires io.netty.buffer;
  requires io.netty.codec;
  requires io.netty.common;
  requires io.netty.handler;
  requires io.netty.transport;
  requires io.netty.transport.classes.epoll;
  requires io.netty.transport.unix.common;
  requires jdk.management;
  requires org.slf4j;
  requires static org.jspecify;

  exports io.tailblame.cluster;
  exports io.tailblame.cluster.ask;
  exports io.tailblame.cluster.control;
  exports io.tailblame.cluster.feed;
  exports io.tailblame.cluster.link;
  exports io.tailblame.cluster.memory;
  exports io.tailblame.cluster.peer;
}
