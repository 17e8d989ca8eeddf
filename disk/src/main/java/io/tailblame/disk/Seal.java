package io.tailblame.disk;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.random.RandomGenerator;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * One AES-256-GCM key. Sealed bytes are {@code nonce 12 | ciphertext | tag 16}. Any thread may
 * call.
 *
 * <p>Nonces are random, since a counter would repeat after a crash, a copy or a rollback. Each use
 * of a region has a key of its own, which seals under a million messages.
 */
@SuppressWarnings("ByteBufferBackingArray") // at() adds the offset.
final class Seal {
  static final int TAG_BYTES = 16;
  private static final int NONCE_BYTES = 12;
  static final int OVERHEAD = NONCE_BYTES + TAG_BYTES;

  private static final ThreadLocal<Cipher> CIPHERS = ThreadLocal.withInitial(Seal::newCipher);

  private final SecretKeySpec key;

  private Seal(byte[] key) {
    this.key = new SecretKeySpec(key, "AES");
  }

  static Seal of(byte[] secret, String purpose, byte[] salt) {
    return new Seal(derive(secret, purpose, salt));
  }

  /** Returns 32 bytes that tell nothing of the secret, or of those for another purpose or salt. */
  static byte[] derive(byte[] secret, String purpose, byte[] salt) {
    try {
      Mac mac = Mac.getInstance("HmacSHA256");
      mac.init(new SecretKeySpec(secret, "HmacSHA256"));
      mac.update(("tailblame disk " + purpose + "\0").getBytes(US_ASCII));
      return mac.doFinal(salt);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Appends the sealed form of what remains in {@code plain}. Both are heap buffers. */
  void seal(ByteBuffer plain, byte[] context, RandomGenerator random, ByteBuffer out) {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    try {
      Cipher cipher = CIPHERS.get();
      cipher.init(Cipher.ENCRYPT_MODE, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
      cipher.updateAAD(context);
      out.put(nonce);
      int length =
          cipher.doFinal(plain.array(), at(plain), plain.remaining(), out.array(), at(out));
      out.position(out.position() + length);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * Takes the next {@code length} bytes of a heap buffer, and returns their plain form. It returns
   * null unless they were sealed with this key and context.
   */
  @Nullable ByteBuffer open(ByteBuffer in, int length, byte[] context) {
    if (length < OVERHEAD || length > in.remaining()) {
      return null;
    }
    int at = at(in);
    in.position(in.position() + length);
    try {
      Cipher cipher = CIPHERS.get();
      cipher.init(
          Cipher.DECRYPT_MODE,
          key,
          new GCMParameterSpec(TAG_BYTES * Byte.SIZE, in.array(), at, NONCE_BYTES));
      cipher.updateAAD(context);
      return ByteBuffer.wrap(cipher.doFinal(in.array(), at + NONCE_BYTES, length - NONCE_BYTES));
    } catch (AEADBadTagException e) {
      return null;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns the tag that ends at the buffer's position. */
  static byte[] lastTag(ByteBuffer buffer) {
    byte[] tag = new byte[TAG_BYTES];
    buffer.get(buffer.position() - TAG_BYTES, tag);
    return tag;
  }

  private static int at(ByteBuffer buffer) {
    return buffer.arrayOffset() + buffer.position();
  }

  private static Cipher newCipher() {
    try {
      return Cipher.getInstance("AES/GCM/NoPadding");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }
}
