/** The second tier's storage. It is for tailblame's own modules. */
@SuppressWarnings({"module", "requires-automatic"})
module tailblame.disk {
  requires transitive tailblame.api;
  requires com.dynatrace.hash4j;
  requires jdk.unsupported;
  requires org.slf4j;
  requires static com.sun.jna;
  requires static org.jspecify;

  exports io.tailblame.disk;
}
