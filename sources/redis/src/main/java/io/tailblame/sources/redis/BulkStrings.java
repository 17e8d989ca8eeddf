package io.tailblame.sources.redis;

import io.tailblame.internal.memory.Allowance;
import java.io.IOException;
import redis.clients.jedis.Protocol;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.util.RedisInputStream;

/** Reads a string in two steps, so that its length is known before it takes any memory. */
final class BulkStrings {
  private BulkStrings() {}

  static long readLength(RedisInputStream in) {
    long length = in.readByte() == Protocol.DOLLAR_BYTE ? in.readLongCrLf() : -1;
    if (length < 0) {
      throw new JedisConnectionException("Redis sent something else in place of a string");
    }
    return length;
  }

  static byte[] read(RedisInputStream in, int length) throws IOException {
    return readInto(new byte[length], in, length);
  }

  static void skip(RedisInputStream in, long length) throws IOException {
    readInto(new byte[(int) Math.min(length, Allowance.SMALL_BYTES)], in, length);
  }

  /** Reads the line end too. A buffer that is too short is written over and over. */
  private static byte[] readInto(byte[] buffer, RedisInputStream in, long length)
      throws IOException {
    for (long left = length; left > 0; ) {
      left -= in.readNBytes(buffer, 0, (int) Math.min(left, buffer.length));
    }
    in.readNullCrLf();
    return buffer;
  }
}
