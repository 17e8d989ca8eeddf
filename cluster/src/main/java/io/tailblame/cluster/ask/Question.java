package io.tailblame.cluster.ask;

import io.netty.buffer.ByteBuf;
import io.tailblame.engine.Inspector;
import java.util.concurrent.CompletionStage;

/**
 * Something that a controller asks of servers. Each sort of question knows how a server answers it,
 * and the bytes of both. Readers throw as those of {@link io.tailblame.cluster.link.Wire} do.
 *
 * @param <A> one server's answer
 */
public sealed interface Question<A>
    permits DropQuestion, GoalNotice, HotQuestion, KeyQuestion, NamesakeNotice, SlowQuestion {
  /** The most pages or keys that a question may ask for. */
  int MAX_ROWS = 100;

  void write(ByteBuf out);

  /** Runs on a server, and on no event loop. */
  CompletionStage<A> answer(Inspector server);

  void writeAnswer(ByteBuf out, A answer);

  A readAnswer(ByteBuf in);
}
