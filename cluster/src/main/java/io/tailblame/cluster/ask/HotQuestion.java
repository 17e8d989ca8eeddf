package io.tailblame.cluster.ask;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.link.Wire;
import io.tailblame.engine.Inspector;
import io.tailblame.internal.watch.KeyRates;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.stream.Stream;

/**
 * Asks for a server's rates of some keys. An empty backend stands for all.
 *
 * @param count how many of its busiest keys to give, by each measure
 * @param also other keys to give, if it has sampled them
 */
public record HotQuestion(String backend, int count, Set<KeyRates.Id> also)
    implements Question<List<KeyRates>> {
  private static final int MAX_KEYS = 10 * MAX_ROWS;

  static HotQuestion read(ByteBuf in) {
    return new HotQuestion(
        Wire.readText(in),
        Wire.readCount(in, MAX_ROWS),
        Set.copyOf(
            Wire.readList(
                in, MAX_KEYS, from -> new KeyRates.Id(Wire.readText(from), from.readLong()))));
  }

  @Override
  public void write(ByteBuf out) {
    Wire.writeText(out, backend);
    Wire.writeCount(out, count);
    Wire.writeList(
        out,
        also,
        (to, id) -> {
          Wire.writeText(to, id.backend());
          to.writeLong(id.keyHash());
        });
  }

  @Override
  public CompletionStage<List<KeyRates>> answer(Inspector server) {
    Collection<KeyRates> all = server.rates(name -> backend.isEmpty() || name.equals(backend));
    return CompletableFuture.completedStage(
        Stream.concat(
                KeyRates.topOfEach(all, count).stream(),
                all.stream().filter(each -> also.contains(each.id())))
            .distinct()
            .toList());
  }

  @Override
  public void writeAnswer(ByteBuf out, List<KeyRates> answer) {
    Wire.writeList(out, answer, HotQuestion::writeRates);
  }

  @Override
  public List<KeyRates> readAnswer(ByteBuf in) {
    return Wire.readList(in, MAX_KEYS, HotQuestion::readRates);
  }

  private static void writeRates(ByteBuf out, KeyRates rates) {
    Wire.writeText(out, rates.backend());
    Wire.writeKey(out, rates.key());
    out.writeDouble(rates.reads()).writeDouble(rates.fetches()).writeDouble(rates.bytes());
    Wire.writeCount(out, rates.samples());
  }

  private static KeyRates readRates(ByteBuf in) {
    return new KeyRates(
        Wire.readText(in),
        Wire.readKey(in),
        in.readDouble(),
        in.readDouble(),
        in.readDouble(),
        Wire.readCount(in, Integer.MAX_VALUE));
  }
}
