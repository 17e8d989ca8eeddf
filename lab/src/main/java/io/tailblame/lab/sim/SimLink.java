package io.tailblame.lab.sim;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tailblame.cluster.link.Link;
import io.tailblame.cluster.link.LinkHandler;
import io.tailblame.cluster.link.Protocol;
import io.tailblame.cluster.link.Pulse;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * One end of a connection in virtual time. Only its own process's machine may call it.
 *
 * <p>As with TCP, nothing is lost: what is sent across a split waits until the split heals, and a
 * machine whose process has died answers with a reset. A silent link is closed by the same {@link
 * Pulse} as a real one.
 */
final class SimLink implements Link {
  /**
   * A process, and what it does with a link.
   *
   * @param name what it calls itself to the other end
   * @param links gets each of its links that opens, and must have those {@link #beat}
   */
  record Party(Host machine, Host process, String name, LinkHandler handler, List<SimLink> links) {}

  private final Party own;
  private final Protocol protocol;
  private final LongPredicate reachable;
  private final Pulse pulse = new Pulse();
  private final Queue<Consumer<SimLink>> unsent = new ArrayDeque<>(1);
  private @Nullable SimLink other;
  private boolean closed;

  /**
   * Makes an end that has yet to open. It takes a test of whether the ends are in touch at a time.
   */
  SimLink(Party own, Protocol protocol, LongPredicate reachable) {
    this.own = own;
    this.protocol = protocol;
    this.reachable = reachable;
  }

  /**
   * Opens the other end of this dialled link, and then this end. Call it on the other's machine.
   */
  void acceptAt(Party listener) {
    SimLink accepted = new SimLink(listener, protocol, reachable);
    accepted.other = this;
    accepted.post(dialled -> dialled.open(accepted));
    accepted.open(this);
  }

  private void open(SimLink otherEnd) {
    other = otherEnd;
    own.handler().opened(this);
    own.links().add(this);
  }

  boolean isOpen() {
    return other != null && !closed;
  }

  void beat() {
    switch (pulse.beat()) {
      case CLOSING -> close();
      case HEARTBEAT -> post(end -> end.pulse.heard(false));
      case NOTHING -> flush();
    }
  }

  /** Has the other end take a message, after all that this end has sent before. */
  private void post(Consumer<SimLink> message) {
    unsent.add(message);
    flush();
  }

  private void flush() {
    SimLink to = requireNonNull(other);
    long nowNanos = own.machine().nanos();
    while (!unsent.isEmpty() && reachable.test(nowNanos)) {
      Consumer<SimLink> message = unsent.remove();
      own.machine().send(Task.of(to.own.machine(), () -> to.arrive(this, message)), nowNanos);
    }
  }

  private void arrive(SimLink from, Consumer<SimLink> message) {
    if (closed || own.process().isDead()) {
      reset(from);
    } else {
      own.process().execute(Task.of(own.process(), () -> take(message)));
    }
  }

  private void take(Consumer<SimLink> message) {
    if (!closed) {
      message.accept(this);
    }
  }

  /** Closes the other end, if a message can reach it now. */
  private void reset(SimLink to) {
    long nowNanos = own.machine().nanos();
    if (reachable.test(nowNanos)) {
      own.machine().send(Task.of(to.own.process(), to::end), nowNanos);
    }
  }

  private void end() {
    if (isOpen()) {
      own.process().schedule(0, () -> own.handler().closed(this));
    }
    closed = true;
    unsent.clear();
  }

  @Override
  public void close() {
    if (isOpen()) {
      reset(requireNonNull(other));
    }
    end();
  }

  @Override
  public boolean send(ByteBuf frame) {
    if (closed) {
      return false;
    }
    pulse.sent();
    post(end -> end.receive(frame));
    return true;
  }

  private void receive(ByteBuf frame) {
    pulse.heard(true);
    own.handler().received(this, frame);
  }

  @Override
  public ByteBuf newFrame(int expectedBytes) {
    return Unpooled.buffer(
        Math.min(expectedBytes, protocol.maxFrameBytes()), protocol.maxFrameBytes());
  }

  @Override
  public long backlogBytes() {
    return 0;
  }

  @Override
  public String remoteName() {
    return requireNonNull(other).own.name();
  }

  @Override
  public int format() {
    return protocol.version();
  }
}
