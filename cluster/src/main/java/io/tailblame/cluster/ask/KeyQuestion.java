package io.tailblame.cluster.ask;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.link.Wire;
import io.tailblame.data.Key;
import io.tailblame.engine.Inspector;
import io.tailblame.internal.watch.FetchLog;
import io.tailblame.internal.watch.KeyState;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** Asks what a server knows of a key. The answer is empty if it lacks the backend. */
public record KeyQuestion(String backend, Key key) implements Question<Optional<KeyState>> {
  /** In the order of their numbers on the wire. */
  private static final List<KeyState.Place> PLACES =
      List.of(
          KeyState.Place.ALONE, KeyState.Place.AWAY, KeyState.Place.CELL_HOME, KeyState.Place.HOME);

  static KeyQuestion read(ByteBuf in) {
    return new KeyQuestion(Wire.readText(in), Wire.readKey(in));
  }

  @Override
  public void write(ByteBuf out) {
    Wire.writeText(out, backend);
    Wire.writeKey(out, key);
  }

  @Override
  public CompletionStage<Optional<KeyState>> answer(Inspector server) {
    return CompletableFuture.completedStage(server.explain(backend, key));
  }

  @Override
  public void writeAnswer(ByteBuf out, Optional<KeyState> answer) {
    Wire.writeOptional(out, answer.orElse(null), KeyQuestion::writeState);
  }

  @Override
  public Optional<KeyState> readAnswer(ByteBuf in) {
    return Optional.ofNullable(Wire.readOptional(in, KeyQuestion::readState));
  }

  private static void writeState(ByteBuf out, KeyState state) {
    Wire.writeKey(out, state.key());
    Wire.writeCount(out, PLACES.indexOf(state.place()));
    Wire.writeOptional(out, state.entry(), KeyQuestion::writeEntry);
    Wire.writeText(out.writeBoolean(state.onDisk()), state.missCause());
    Wire.writeOptional(
        out.writeBoolean(state.fetching()), state.lastFetch(), KeyQuestion::writeFetch);
  }

  private static KeyState readState(ByteBuf in) {
    return new KeyState(
        Wire.readKey(in),
        PLACES.get(Wire.readCount(in, PLACES.size() - 1)),
        Wire.<KeyState.Entry>readOptional(in, KeyQuestion::readEntry),
        in.readBoolean(),
        Wire.readText(in),
        in.readBoolean(),
        Wire.<FetchLog.Fetch>readOptional(in, KeyQuestion::readFetch));
  }

  private static void writeEntry(ByteBuf out, KeyState.Entry entry) {
    Wire.writeCount(out.writeBoolean(entry.found()), entry.sizeBytes());
    out.writeLong(entry.evidenceAgeNanos()).writeBoolean(entry.renewed());
  }

  private static KeyState.Entry readEntry(ByteBuf in) {
    return new KeyState.Entry(
        in.readBoolean(), Wire.readCount(in, Integer.MAX_VALUE), in.readLong(), in.readBoolean());
  }

  private static void writeFetch(ByteBuf out, FetchLog.Fetch fetch) {
    Wire.writeText(out, fetch.cause());
    out.writeLong(fetch.agoNanos());
  }

  private static FetchLog.Fetch readFetch(ByteBuf in) {
    return new FetchLog.Fetch(Wire.readText(in), Wire.readNonNegative(in));
  }
}
