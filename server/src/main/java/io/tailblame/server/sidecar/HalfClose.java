package io.tailblame.server.sidecar;

import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.Native;
import java.lang.reflect.Method;

/**
 * Works round a fault in Netty 4.2.21 and 4.2.22. Once a socket's input has ended and it waits for
 * nothing, Netty takes it out of epoll, and later fails to put it back to wait for room to write.
 */
final class HalfClose {
  private HalfClose() {}

  /**
   * Gives a socket whose input has just ended a flag that Netty never clears, so that it stays in
   * epoll. Being edge-triggered asks for no event, and keeps a reset from waking the loop twice.
   */
  static void keepWritable(Channel channel) {
    if (channel instanceof EpollSocketChannel) {
      try {
        Method setFlag =
            Class.forName("io.netty.channel.epoll.AbstractEpollChannel")
                .getDeclaredMethod("setFlag", int.class);
        setFlag.setAccessible(true);
        setFlag.invoke(channel, Native.EPOLLET);
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("cannot keep a half-closed socket in epoll", e);
      }
    }
  }
}
