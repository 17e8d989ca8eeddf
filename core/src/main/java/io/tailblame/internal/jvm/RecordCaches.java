package io.tailblame.internal.jvm;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.runtime.ObjectMethods;
import java.util.List;
import org.slf4j.LoggerFactory;

/**
 * The JDK remembers the last record class whose {@code equals}, {@code hashCode} or {@code
 * toString} it linked, and so keeps that class's loader after a web app has been undeployed.
 */
public final class RecordCaches {
  private RecordCaches() {}

  /** Links those methods for a class of the JDK's own, which then takes the place of ours. */
  public static void evict() {
    MethodHandles.Lookup lookup = MethodHandles.lookup();
    try {
      MethodHandle getter =
          lookup.findVirtual(String.class, "trim", MethodType.methodType(String.class));
      for (String method : List.of("equals", "hashCode", "toString")) {
        ObjectMethods.bootstrap(lookup, method, MethodHandle.class, String.class, "trim", getter);
      }
    } catch (Throwable e) {
      LoggerFactory.getLogger(RecordCaches.class).warn("The JDK may keep these classes loaded", e);
    }
  }
}
