package io.tailblame.cluster;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tailblame.fuzz.Fuzzer;
import java.util.List;
import java.util.function.Consumer;

/** The {@link Fuzzer}, for parsers of Netty's buffers. */
public final class Fuzz {
  private Fuzz() {}

  public static byte[] bytes(Consumer<ByteBuf> writer) {
    ByteBuf out = Unpooled.buffer();
    writer.accept(out);
    return ByteBufUtil.getBytes(out);
  }

  /** The parser must return or refuse, and allocate at most 256 KB and 100 times its input. */
  public static void parser(List<byte[]> good, Consumer<ByteBuf> parser) {
    Fuzzer.of(good)
        .refusingWith(IllegalArgumentException.class)
        .refusingWith(IndexOutOfBoundsException.class)
        .run(input -> parser.accept(Unpooled.wrappedBuffer(input)));
  }
}
