package io.tailblame.cluster.ask;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.link.Wire;
import io.tailblame.data.Key;
import io.tailblame.engine.Inspector;
import io.tailblame.internal.peer.Pool;
import io.tailblame.internal.watch.Dropped;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionStage;

/** Has a server drop keys, and say who heard. The answer is empty if it lacks the backend. */
public record DropQuestion(String backend, List<Key> keys) implements Question<Optional<Dropped>> {
  public static final int MAX_KEYS = 1000;

  static DropQuestion read(ByteBuf in) {
    return new DropQuestion(Wire.readText(in), Wire.readList(in, MAX_KEYS, Wire::readKey));
  }

  @Override
  public void write(ByteBuf out) {
    Wire.writeText(out, backend);
    Wire.writeList(out, keys, Wire::writeKey);
  }

  @Override
  public CompletionStage<Optional<Dropped>> answer(Inspector server) {
    return server.drop(backend, keys);
  }

  @Override
  public void writeAnswer(ByteBuf out, Optional<Dropped> answer) {
    Wire.writeOptional(out, answer.orElse(null), DropQuestion::writeDropped);
  }

  private static void writeDropped(ByteBuf out, Dropped dropped) {
    Wire.writeList(out.writeBoolean(dropped.durable()), dropped.heardBy(), Wire::writeText);
    Wire.writeList(out, dropped.respelt(), Wire::writeKey);
  }

  @Override
  public Optional<Dropped> readAnswer(ByteBuf in) {
    return Optional.ofNullable(Wire.readOptional(in, DropQuestion::readDropped));
  }

  private static Dropped readDropped(ByteBuf in) {
    return new Dropped(
        in.readBoolean(),
        Wire.readList(in, Pool.MAX_SERVERS, Wire::readText),
        Wire.readList(in, MAX_KEYS, Wire::readKey));
  }
}
