package io.tailblame.cluster.ask;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tailblame.cluster.ask.Receipts.Receipt;
import io.tailblame.cluster.link.Link;
import io.tailblame.engine.Inspector;
import io.tailblame.time.Tasks;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * The other end of {@link MissedDrops}, on a server with no peers. It makes the drops that it is
 * told, and keeps their {@link Receipts} with its cache, so that a cache which was left behind does
 * not seem to have heard what its server heard elsewhere. Thread-safe.
 */
public final class HeardDrops {
  private final Inspector server;
  private final Receipts receipts = new Receipts();
  private boolean hasNews;

  public HeardDrops(Inspector server) {
    this.server = server;
    ByteBuffer kept = server.keptReceipts();
    if (kept.hasRemaining()) {
      // With no receipts, it is told every drop again.
      Tasks.runLogged(() -> Receipts.read(Unpooled.wrappedBuffer(kept)).forEach(receipts::add));
    }
  }

  /** Asks a controller for the drops that it lacks. Call it before the link's first report. */
  public synchronized void showTo(Link controller) {
    QuestionFrames.sendUnasked(controller, receipts::write);
  }

  /** Shows any new receipts to the controllers, since a standby may outlast their issuer. */
  public synchronized void showNewsTo(List<Link> controllers) {
    if (hasNews) {
      hasNews = false;
      controllers.forEach(this::showTo);
    }
  }

  /**
   * Reads a frame that is {@linkplain QuestionFrames#isUnasked unasked}.
   *
   * @param later runs tasks on that same single thread, once the other controllers have had time to
   *     tell the keys
   */
  public void received(ByteBuf frame, Executor thread, Executor later) {
    QuestionFrames.readNumber(frame);
    NumberedDrop told = NumberedDrop.read(frame);
    (told.passedOn() ? later : thread).execute(() -> Tasks.runLogged(() -> make(told)));
  }

  /** It holds no lock meanwhile, since an event loop may need that. */
  private void make(NumberedDrop told) {
    if (!has(told.receipt())) {
      var unused = told.drop().answer(server);
      server.keepReceipts(add(told.receipt()));
    }
  }

  private synchronized boolean has(Receipt receipt) {
    return receipts.has(receipt);
  }

  /** Returns all the receipts. */
  private synchronized ByteBuffer add(Receipt receipt) {
    receipts.add(receipt);
    hasNews = true;
    ByteBuf bytes = Unpooled.buffer();
    receipts.write(bytes);
    return ByteBuffer.wrap(ByteBufUtil.getBytes(bytes));
  }
}
