package io.tailblame.sources.postgres.driver;

import io.tailblame.sources.support.DriverSockets;
import io.tailblame.sources.support.LinkSockets;
import java.io.IOException;
import java.net.Socket;
import java.util.Objects;
import java.util.Properties;
import org.postgresql.PGProperty;

/** Gives the driver {@link LinkSockets}. The driver makes this by its name. */
public final class Sockets extends DriverSockets {
  /** Has a connection use it, unless a driver that is shared among apps could not load it. */
  public static void offerTo(Properties options) {
    if (Objects.equals(PGProperty.class.getClassLoader(), Sockets.class.getClassLoader())) {
      PGProperty.SOCKET_FACTORY.set(options, Sockets.class.getName());
    }
  }

  @Override
  public Socket createSocket() throws IOException {
    return LinkSockets.open();
  }
}
