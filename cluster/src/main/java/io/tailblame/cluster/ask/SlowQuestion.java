package io.tailblame.cluster.ask;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.link.Wire;
import io.tailblame.engine.Inspector;
import io.tailblame.internal.stats.Measurements;
import io.tailblame.internal.watch.SlowPage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** Asks for a server's latest slow pages. An empty backend or kind stands for all. */
public record SlowQuestion(String backend, String kind, int count)
    implements Question<List<SlowPage.Aged>> {
  /** A page's time goes to backends, and to a few things besides. */
  private static final int MAX_PARTS = 2 * Measurements.MAX_BACKENDS;

  static SlowQuestion read(ByteBuf in) {
    return new SlowQuestion(Wire.readText(in), Wire.readText(in), Wire.readCount(in, MAX_ROWS));
  }

  @Override
  public void write(ByteBuf out) {
    Wire.writeText(out, backend);
    Wire.writeText(out, kind);
    Wire.writeCount(out, count);
  }

  @Override
  public CompletionStage<List<SlowPage.Aged>> answer(Inspector server) {
    return CompletableFuture.completedStage(server.slowPages(this::wants, count));
  }

  private boolean wants(SlowPage page) {
    return (backend.isEmpty() || page.concerns(backend))
        && (kind.isEmpty() || page.kind().equals(kind));
  }

  @Override
  public void writeAnswer(ByteBuf out, List<SlowPage.Aged> answer) {
    Wire.writeList(out, answer, SlowQuestion::writeAged);
  }

  @Override
  public List<SlowPage.Aged> readAnswer(ByteBuf in) {
    return Wire.readList(
        in, count, from -> new SlowPage.Aged(readPage(from), Wire.readNonNegative(from)));
  }

  private static void writeAged(ByteBuf out, SlowPage.Aged aged) {
    SlowPage page = aged.page();
    Wire.writeText(out, page.kind());
    out.writeLong(page.goalNanos()).writeLong(page.latencyNanos()).writeBoolean(page.failed());
    Wire.writeText(out, page.blame());
    Wire.writeOptional(out, page.lookup(), SlowQuestion::writeLookup);
    Wire.writeText(out, page.failure());
    Wire.writeList(
        out,
        page.nanosBy().entrySet(),
        (to, part) -> {
          Wire.writeText(to, part.getKey());
          to.writeLong(part.getValue());
        });
    out.writeLong(aged.agoNanos());
  }

  private static SlowPage readPage(ByteBuf in) {
    return new SlowPage(
        Wire.readText(in),
        in.readLong(),
        in.readLong(),
        in.readBoolean(),
        Wire.readText(in),
        Wire.<SlowPage.Lookup>readOptional(in, SlowQuestion::readLookup),
        Wire.readText(in),
        readParts(in));
  }

  private static Map<String, Long> readParts(ByteBuf in) {
    Map<String, Long> parts = new LinkedHashMap<>();
    for (int left = Wire.readCount(in, MAX_PARTS); left > 0; left--) {
      parts.put(Wire.readText(in), in.readLong());
    }
    return parts;
  }

  private static void writeLookup(ByteBuf out, SlowPage.Lookup lookup) {
    Wire.writeText(out, lookup.backend());
    Wire.writeKey(out, lookup.key());
    out.writeLong(lookup.nanos());
  }

  private static SlowPage.Lookup readLookup(ByteBuf in) {
    return new SlowPage.Lookup(Wire.readText(in), Wire.readKey(in), in.readLong());
  }
}
