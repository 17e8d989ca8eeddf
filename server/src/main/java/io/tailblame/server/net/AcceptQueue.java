package io.tailblame.server.net;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.AbstractNioChannel.NioUnsafe;
import io.netty.channel.unix.Socket;
import io.netty.channel.unix.UnixChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connections that the kernel has made for a listening socket, and that have yet to be
 * accepted. Their clients may have sent requests already, and closing the socket would reset them.
 */
final class AcceptQueue {
  private static final Logger LOG = LoggerFactory.getLogger(AcceptQueue.class);

  /** Netty's native code writes a client's address, and its length, to an array of this size. */
  private static final int ADDRESS_BYTES = 26;

  private AcceptQueue() {}

  /** Accepts them all, closes the socket at once, and waits until their loops have set them up. */
  static void emptyAndClose(Channel listener) {
    listener
        .eventLoop()
        .execute(
            () -> {
              empty(listener);
              var unused = listener.close();
            });
    listener.closeFuture().awaitUninterruptibly();
    for (EventExecutor loop : listener.eventLoop().parent()) {
      loop.submit(() -> {}).awaitUninterruptibly();
    }
  }

  /** Netty would accept only when its loop next polls, and more may come until the close. */
  private static void empty(Channel listener) {
    try {
      // The queue holds no more than this, and a crowd must not keep the socket open.
      int left = NetUtil.SOMAXCONN + 1;
      while (left > 0 && acceptNext(listener)) {
        left--;
      }
    } catch (IOException | RuntimeException e) {
      LOG.debug("Could not accept the last connections", e);
    }
  }

  /** Returns whether there may be more. */
  private static boolean acceptNext(Channel listener) throws IOException {
    if (listener instanceof UnixChannel unix && unix.fd() instanceof Socket socket) {
      int client = socket.accept(new byte[ADDRESS_BYTES]);
      if (client >= 0) {
        listener.pipeline().fireChannelRead(new EpollSocketChannel(client));
      }
      return client >= 0;
    }
    if (listener.unsafe() instanceof NioUnsafe nio) {
      nio.read(); // It takes as many as in a turn of the loop, and does not say how many.
    }
    return false;
  }
}
