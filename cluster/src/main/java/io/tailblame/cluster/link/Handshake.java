package io.tailblame.cluster.link;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.net.SocketAddress;
import java.security.SecureRandom;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One end's part in opening a link. One thread at a time.
 *
 * <p>Each end sends a hello with a fresh nonce. The dialler then proves that it knows the secret,
 * by a keyed hash of its role, both hellos and the listener's TLS certificate, if any. Only after
 * that does the listener give its own proof, so a stranger who dials learns nothing to guess
 * against. The nonces stop replay, the role stops reflection, and the certificate stops a man in
 * the middle. A listener that accepts two secrets answers with the one that the dialler used.
 *
 * <p>Once the hellos are proved, a {@link FleetCheck} decides whether the two ends belong together.
 */
final class Handshake {
  static final int FORMAT = 1;
  static final int MAX_FRAME_BYTES = 4 * Wire.MAX_TEXT_BYTES;

  private static final int MAGIC = 0x54424c4d; // "TBLM"
  private static final int NONCE_BYTES = 16;
  private static final byte[] DIALLER = {'d'};
  private static final byte[] LISTENER = {'l'};
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Protocol protocol;
  private final Security security;
  private final boolean dialling;
  private final Consumer<byte[]> out;
  private final String name;
  private final FleetCheck fleet;
  private byte[] ownHello = {};
  private byte @Nullable [] remoteHello;
  private @Nullable SocketAddress listening;
  private String protocolName;
  private String remoteName = "";
  private int version;

  Handshake(
      Protocol protocol,
      String name,
      Security security,
      FleetCheck fleet,
      boolean dialling,
      Consumer<byte[]> out) {
    this.name = name;
    this.fleet = fleet;
    this.protocol = protocol;
    this.protocolName = protocol.name();
    this.security = security;
    this.dialling = dialling;
    this.out = out;
  }

  /**
   * Sends the hello, unless the listener's must first give the protocol's name. It takes the
   * listener's address, as this end sees it.
   */
  void start(@Nullable SocketAddress listening) {
    this.listening = listening;
    if (protocol.listeners() == null) {
      sayHello();
    }
  }

  private void sayHello() {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    ByteBuf hello = Unpooled.buffer().writeInt(MAGIC);
    Wire.writeText(hello, protocolName);
    Wire.writeText(hello, name);
    fleet.write(hello.writeByte(protocol.version()).writeBytes(nonce), listening);
    ownHello = ByteBufUtil.getBytes(hello);
    out.accept(ownHello);
  }

  /** Takes the other end's next frame, and returns whether the link is now open. */
  boolean receive(ByteBuf frame, byte[] certificate) {
    if (remoteHello == null) {
      remoteHello = ByteBufUtil.getBytes(frame);
      readHello(frame);
      if (dialling) {
        out.accept(security.sign(DIALLER, ownHello, remoteHello, certificate));
      }
      return false;
    }
    byte[] proof = ByteBufUtil.getBytes(frame);
    Security shared =
        security.signerOf(proof, dialling ? LISTENER : DIALLER, remoteHello, ownHello, certificate);
    if (shared == null) {
      if (!dialling) {
        out.accept(new byte[1]); // A proof that cannot be right, so the dialler can name the cause.
      }
      throw new IllegalArgumentException("the two ends do not have the same secret");
    }
    if (!dialling) {
      out.accept(shared.sign(LISTENER, ownHello, remoteHello, certificate));
    }
    fleet.admit();
    return true;
  }

  private void readHello(ByteBuf hello) {
    if (hello.readInt() != MAGIC) {
      throw new IllegalArgumentException("the other end does not speak tailblame");
    }
    String remoteProtocol = Wire.readText(hello);
    Predicate<String> listeners = protocol.listeners();
    if (listeners != null) {
      protocolName = listeners.test(remoteProtocol) ? remoteProtocol : protocolName;
      sayHello();
    }
    if (!remoteProtocol.equals(protocolName)) {
      String printable = remoteProtocol.replaceAll("[^\\p{Print}]", "?");
      throw new IllegalArgumentException(
          "the other end speaks '" + printable + "', not '" + protocol.name() + "'");
    }
    remoteName = Wire.readText(hello);
    version = Math.min(hello.readUnsignedByte(), protocol.version());
    if (version < protocol.oldestVersion()) {
      throw new IllegalArgumentException(
          "the other end knows no format that this one does; upgrade it to release 0.9.0 first");
    }
    fleet.read(hello.skipBytes(NONCE_BYTES));
  }

  String protocolName() {
    return protocolName;
  }

  String remoteName() {
    return remoteName;
  }

  /** Returns the newest format that both ends know. */
  int version() {
    return version;
  }
}
