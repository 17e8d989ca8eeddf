package io.tailblame.cluster.ask;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.link.Wire;
import io.tailblame.engine.Inspector;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/**
 * Tells a server which pages to remember as slow, if it lists no kinds of page. Only controllers
 * are sure to know the fleet's goal.
 */
public record GoalNotice(long goalNanos) implements Question<Boolean> {
  static GoalNotice read(ByteBuf in) {
    return new GoalNotice(Wire.readNonNegative(in));
  }

  @Override
  public void write(ByteBuf out) {
    out.writeLong(goalNanos);
  }

  @Override
  public CompletionStage<Boolean> answer(Inspector server) {
    server.setGoal(goalNanos);
    return CompletableFuture.completedStage(true);
  }

  @Override
  public void writeAnswer(ByteBuf out, Boolean answer) {
    out.writeBoolean(answer);
  }

  @Override
  public Boolean readAnswer(ByteBuf in) {
    return in.readBoolean();
  }
}
