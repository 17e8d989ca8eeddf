package io.tailblame.cluster.ask;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.ask.Receipts.Receipt;
import io.tailblame.source.Wildcards;
import java.util.List;

/**
 * An operator's drop, as a controller tells it to a server that keeps {@link Receipts}.
 *
 * @param passedOn whether another controller made it, which may yet tell the server its keys
 */
record NumberedDrop(long issuer, long number, boolean passedOn, DropQuestion drop) {
  /** Stands for a drop whose keys are not known, and for all the earlier ones of its receipt. */
  static NumberedDrop ofEverything(Receipt receipt, boolean passedOn) {
    var whole = new DropQuestion(receipt.backend(), List.of(Wildcards.EVERYTHING));
    return new NumberedDrop(receipt.issuer(), receipt.number(), passedOn, whole);
  }

  static NumberedDrop read(ByteBuf in) {
    return new NumberedDrop(in.readLong(), in.readLong(), in.readBoolean(), DropQuestion.read(in));
  }

  void write(ByteBuf out) {
    drop.write(out.writeLong(issuer).writeLong(number).writeBoolean(passedOn));
  }

  Receipt receipt() {
    return new Receipt(issuer, drop.backend(), number);
  }

  long bytes() {
    return drop.keys().stream().mapToLong(key -> Integer.BYTES + key.length()).sum();
  }
}
