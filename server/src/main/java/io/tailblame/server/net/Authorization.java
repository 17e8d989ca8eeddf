package io.tailblame.server.net;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.cluster.link.Security;
import java.util.Base64;
import java.util.Locale;

/** Reads the {@code Authorization} header, for which Netty has no parser. */
public final class Authorization {
  private Authorization() {}

  /** Returns whether a header, at one character to a byte, gives one of the fleet's secrets. */
  public static boolean proves(String header, Security security) {
    String[] words = header.split(" +", 2);
    String credentials = words[words.length - 1];
    if (words[0].toLowerCase(Locale.ROOT).equals("basic")) {
      return security.matches(basicPassword(credentials));
    }
    // Some clients send a token in UTF-8, and others in Latin-1.
    return security.matches(credentials.getBytes(ISO_8859_1))
        || security.matches(credentials.getBytes(UTF_8));
  }

  private static byte[] basicPassword(String credentials) {
    try {
      String userAndPassword = new String(Base64.getDecoder().decode(credentials), UTF_8);
      return userAndPassword.substring(userAndPassword.indexOf(':') + 1).getBytes(UTF_8);
    } catch (IllegalArgumentException notBase64) {
      return new byte[0];
    }
  }
}
