package io.tailblame.lab.fleet;

import io.tailblame.cluster.link.Security;
import io.tailblame.lab.backend.BackendHost;
import io.tailblame.server.Main;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;

/**
 * The entry point of each process of a fleet. It runs the operator's own command, and ends the
 * moment that its standard input does, which the kernel sees to however the parent dies.
 */
public final class Child {
  private Child() {}

  public static void main(String[] arguments) throws InterruptedException {
    endWithParent();
    if (!arguments[0].equals("backends")) {
      Main.main(arguments);
      return;
    }
    Security security = Security.withSecretIfAny(System.getenv(Setup.SECRET_VARIABLE));
    try {
      BackendHost.run(Path.of(arguments[1]), Path.of(arguments[2]), security);
    } catch (IOException e) {
      System.err.println("tailblame: " + e);
      System.exit(1);
    }
  }

  /** Makes this process, and any that it starts, end when its standard input does. */
  public static void endWithParent() {
    Thread watch = new Thread(Child::awaitParent, "parent-watch");
    watch.setDaemon(true);
    watch.start();
  }

  private static void awaitParent() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException e) {
      System.err.println("tailblame: lost the parent: " + e);
    }
    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
    Runtime.getRuntime().halt(0);
  }
}
