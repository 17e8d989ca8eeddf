package io.tailblame.lab.backend;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.redis.ArrayRedisMessage;
import io.netty.handler.codec.redis.ErrorRedisMessage;
import io.netty.handler.codec.redis.FullBulkStringRedisMessage;
import io.netty.handler.codec.redis.IntegerRedisMessage;
import io.netty.handler.codec.redis.RedisArrayAggregator;
import io.netty.handler.codec.redis.RedisBulkStringAggregator;
import io.netty.handler.codec.redis.RedisDecoder;
import io.netty.handler.codec.redis.RedisEncoder;
import io.netty.handler.codec.redis.RedisMessage;
import io.netty.handler.codec.redis.SimpleStringRedisMessage;
import io.tailblame.cluster.link.Address;
import io.tailblame.cluster.link.Network;
import io.tailblame.data.Key;
import io.tailblame.data.Value;
import io.tailblame.lab.backend.Rows.Kind;
import io.tailblame.lab.backend.Rows.Row;
import io.tailblame.lab.traffic.Keyspace;
import java.util.List;
import java.util.Locale;

/**
 * Lets a Redis client read and write a simulated backend directly, past its queue. It runs on the
 * backend's thread.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
final class RedisPort extends SimpleChannelInboundHandler<RedisMessage> {
  private static final int MAX_ARGUMENTS = 16;
  private static final String COMMANDS = "GET key, SET key value, INCR key, DEL key, INFO or PING";

  private final String prefix;
  private final Table table;
  private final SimulatedBackend backend;

  private RedisPort(String name, Table table, SimulatedBackend backend) {
    this.prefix = name + ":";
    this.table = table;
    this.backend = backend;
  }

  static void open(Network network, int port, String name, Table table, SimulatedBackend backend) {
    network.bind(
        Address.loopback(port),
        channel ->
            channel
                .pipeline()
                .addLast(
                    new RedisDecoder(),
                    new RedisBulkStringAggregator(),
                    new RedisArrayAggregator(MAX_ARGUMENTS, 1),
                    new RedisEncoder(),
                    new RedisPort(name, table, backend)));
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, RedisMessage message) {
    if (!(message instanceof ArrayRedisMessage array)
        || array.children().isEmpty()
        || !array.children().stream().allMatch(FullBulkStringRedisMessage.class::isInstance)) {
      throw new IllegalArgumentException("not an array of strings");
    }
    List<ByteBuf> words =
        array.children().stream()
            .map(child -> ((FullBulkStringRedisMessage) child).content())
            .toList();
    try {
      context.write(run(words));
    } catch (IllegalArgumentException refusal) {
      context.write(new ErrorRedisMessage("ERR " + refusal.getMessage()));
    }
  }

  private RedisMessage run(List<ByteBuf> words) {
    String command = words.get(0).toString(UTF_8).toUpperCase(Locale.ROOT);
    return switch (command + "/" + (words.size() - 1)) {
      case "PING/0" -> new SimpleStringRedisMessage("PONG");
      case "INFO/0" -> new FullBulkStringRedisMessage(Unpooled.copiedBuffer(backend.info(), UTF_8));
      case "GET/1" -> get(id(words));
      case "SET/2" -> set(id(words), words.get(2));
      case "INCR/1" -> new IntegerRedisMessage(table.write(id(words), Kind.MADE, Rows.NOTHING));
      case "INCRBY/2" -> incrementBy(id(words), words.get(2));
      case "DEL/1" -> delete(id(words));
      default -> throw new IllegalArgumentException("unknown command; use " + COMMANDS);
    };
  }

  private long id(List<ByteBuf> words) {
    if (backend.isDown()) {
      throw new IllegalArgumentException("the scenario has this backend down");
    }
    String text = words.get(1).toString(UTF_8);
    long id = Keyspace.parse(Key.of(text.substring(text.startsWith(prefix) ? prefix.length() : 0)));
    if (id == Keyspace.NOT_AN_ID) {
      throw new IllegalArgumentException("a key is a number, such as 17 or " + prefix + "17");
    }
    return id;
  }

  private RedisMessage get(long id) {
    Row row = table.read(id);
    if (row.kind() == Kind.DELETED) {
      return FullBulkStringRedisMessage.NULL_INSTANCE;
    }
    ByteBuf value = Unpooled.buffer();
    table.writeValue(id, row, value);
    return new FullBulkStringRedisMessage(value);
  }

  private RedisMessage set(long id, ByteBuf value) {
    if (value.readableBytes() > Value.MAX_BYTES) {
      throw new IllegalArgumentException("a value has at most " + Value.MAX_BYTES + " bytes");
    }
    table.write(id, Kind.GIVEN, ByteBufUtil.getBytes(value));
    return new SimpleStringRedisMessage("OK");
  }

  /** Some clients send this for {@code INCR}. */
  private RedisMessage incrementBy(long id, ByteBuf amount) {
    if (!amount.toString(UTF_8).equals("1")) {
      throw new IllegalArgumentException("a version goes up by 1");
    }
    return new IntegerRedisMessage(table.write(id, Kind.MADE, Rows.NOTHING));
  }

  private RedisMessage delete(long id) {
    boolean existed = table.read(id).kind() != Kind.DELETED;
    table.write(id, Kind.DELETED, Rows.NOTHING);
    return new IntegerRedisMessage(existed ? 1 : 0);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    context.flush();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    context.channel().config().setAutoRead(context.channel().isWritable());
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context
        .writeAndFlush(new ErrorRedisMessage("ERR cannot do that; send " + COMMANDS))
        .addListener(ChannelFutureListener.CLOSE);
  }
}
