package io.tailblame.cluster.ask;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tailblame.cluster.link.Link;
import io.tailblame.engine.Inspector;
import io.tailblame.time.Tasks;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The frames of questions and answers, which share a control link with directives and reports.
 * Those begin with the length of a name, and these with two bytes that no such length has.
 *
 * <p>The question's number follows (8 bytes). A question then has its sort (1) and its fields. An
 * answer has whether the server knew that sort (1), and then its fields.
 *
 * <p>No question has the number 0. It marks a server's {@link Receipts}, which release 0.9.0 takes
 * for a late answer, and the {@link NumberedDrop}s that are sent only to such a server.
 */
public final class QuestionFrames {
  private static final short MARK = -1;
  private static final long UNASKED = 0;
  private static final int EXPECTED_BYTES = 1024;

  private record Sort(Class<?> type, Function<ByteBuf, Question<?>> reader) {}

  /** In the order of their numbers on the wire. */
  private static final List<Sort> SORTS =
      List.of(
          new Sort(GoalNotice.class, GoalNotice::read),
          new Sort(DropQuestion.class, DropQuestion::read),
          new Sort(KeyQuestion.class, KeyQuestion::read),
          new Sort(SlowQuestion.class, SlowQuestion::read),
          new Sort(HotQuestion.class, HotQuestion::read),
          new Sort(NamesakeNotice.class, in -> new NamesakeNotice()));

  private QuestionFrames() {}

  /** Returns whether a frame is a question or an answer. */
  public static boolean isOne(ByteBuf frame) {
    return frame.readableBytes() >= Short.BYTES && frame.getShort(frame.readerIndex()) == MARK;
  }

  /** Returns whether a frame has that form, but is neither a question nor an answer. */
  public static boolean isUnasked(ByteBuf frame) {
    return isOne(frame)
        && frame.readableBytes() >= Short.BYTES + Long.BYTES
        && frame.getLong(frame.readerIndex() + Short.BYTES) == UNASKED;
  }

  static void sendUnasked(Link link, Consumer<ByteBuf> rest) {
    reply(link, UNASKED, rest);
  }

  static long readNumber(ByteBuf frame) {
    return frame.skipBytes(Short.BYTES).readLong();
  }

  static ByteBuf write(long number, Question<?> question) {
    ByteBuf out = Unpooled.buffer(EXPECTED_BYTES).writeShort(MARK).writeLong(number);
    question.write(
        out.writeByte(SORTS.stream().map(Sort::type).toList().indexOf(question.getClass())));
    return out;
  }

  /** Reads what follows the number. It gives null for a question of a later release. */
  static @Nullable Question<?> readQuestion(ByteBuf in) {
    int sort = in.readUnsignedByte();
    return sort < SORTS.size() ? SORTS.get(sort).reader().apply(in) : null;
  }

  /** Reads a question on a server, and has {@code thread} answer it. */
  public static void answer(Link link, ByteBuf frame, Inspector server, Executor thread) {
    long number = readNumber(frame);
    Question<?> question = readQuestion(frame);
    if (question == null) {
      reply(link, number, out -> out.writeBoolean(false));
    } else {
      thread.execute(() -> Tasks.runLogged(() -> answer(link, number, question, server)));
    }
  }

  private static <A> void answer(Link link, long number, Question<A> question, Inspector server) {
    var unused =
        question
            .answer(server)
            .thenAccept(
                answer ->
                    Tasks.runLogged(
                        () ->
                            reply(
                                link,
                                number,
                                out -> question.writeAnswer(out.writeBoolean(true), answer))));
  }

  private static void reply(Link link, long number, Consumer<ByteBuf> rest) {
    link.send(EXPECTED_BYTES, out -> rest.accept(out.writeShort(MARK).writeLong(number)));
  }
}
