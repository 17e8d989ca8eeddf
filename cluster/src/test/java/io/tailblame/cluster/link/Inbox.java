package io.tailblame.cluster.link;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.Await;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;

/** Keeps what happens on links. */
final class Inbox implements LinkHandler {
  final List<Link> opened = new CopyOnWriteArrayList<>();
  final List<Link> closed = new CopyOnWriteArrayList<>();
  final Queue<String> frames = new ConcurrentLinkedQueue<>();

  static boolean send(Link link, String text) {
    return link.send(text.length(), out -> out.writeBytes(text.getBytes(UTF_8)));
  }

  Link awaitLink(int index) {
    Await.until("link " + index + " opens", () -> opened.size() > index);
    return opened.get(index);
  }

  @Override
  public void opened(Link link) {
    opened.add(link);
  }

  @Override
  public void received(Link link, ByteBuf frame) {
    frames.add(frame.toString(UTF_8));
  }

  @Override
  public void closed(Link link) {
    closed.add(link);
  }
}
