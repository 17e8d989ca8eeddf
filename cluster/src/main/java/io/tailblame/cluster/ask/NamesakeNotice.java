package io.tailblame.cluster.ask;

import io.netty.buffer.ByteBuf;
import io.tailblame.engine.Inspector;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** Tells a server that another running process has its name. */
record NamesakeNotice() implements Question<Boolean> {
  @Override
  public void write(ByteBuf out) {}

  @Override
  public CompletionStage<Boolean> answer(Inspector server) {
    server.heardOfNamesake();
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
