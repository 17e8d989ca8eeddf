package io.tailblame.lab.versus;

import io.tailblame.data.Value;
import io.tailblame.lab.backend.DirectConnector;
import io.tailblame.server.config.Connector;
import io.tailblame.server.config.Field;
import io.tailblame.server.config.SourceType;
import io.tailblame.source.Batch;
import io.tailblame.source.ChangeLog;
import io.tailblame.source.NonBlocking;
import io.tailblame.source.Source;
import java.nio.ByteBuffer;

/** A backend that makes the values of {@link Data} on the spot, and whose feed has no changes. */
public final class GeneratedType implements SourceType {
  static final String NAME = "generated";

  @Override
  public String name() {
    return NAME;
  }

  @Override
  public boolean suggested() {
    return false;
  }

  @Override
  public Connector configure(Field source) {
    Data data = new Data((int) source.get("value_bytes").integer(Long.BYTES, Value.MAX_BYTES));
    return new DirectConnector(
        wiring -> new Generator(data), wiring -> ChangeLog.origin(1, 0).asSoleWriter());
  }

  private record Generator(Data data) implements Source, NonBlocking {
    @Override
    public String dataset() {
      return data.valueBytes + " bytes";
    }

    @Override
    public void fetch(Batch batch) {
      for (int i = 0; i < batch.keys().size(); i++) {
        ByteBuffer value = ByteBuffer.allocate(data.valueBytes);
        data.putValue(value, Long.parseLong(batch.keys().get(i).toString()));
        batch.answer(i, Value.wrap(value.array()));
      }
    }
  }
}
