/**
 * The cache that an app embeds. The packages under {@code internal} are for tailblame's own
 * modules.
 */
@SuppressWarnings({"module", "requires-automatic"})
module tailblame.core {
  requires transitive tailblame.api;
  requires tailblame.disk;
  requires com.dynatrace.hash4j;
  requires com.github.luben.zstd_jni;
  requires jdk.management;
  requires org.slf4j;
  requires static io.opentelemetry.api;
  requires static io.opentelemetry.context;
  requires static micrometer.core;
  requires static org.jspecify;

  exports io.tailblame;
  exports io.tailblame.engine;
  exports io.tailblame.metrics;
  exports io.tailblame.policy;
  exports io.tailblame.internal.chores to
      tailblame.server;
  exports io.tailblame.internal.disk to
      tailblame.server;
  exports io.tailblame.internal.jvm to
      tailblame.server;
  exports io.tailblame.internal.peer to
      tailblame.allocator,
      tailblame.cluster,
      tailblame.server;
  exports io.tailblame.internal.source to
      tailblame.server,
      tailblame.source.http;
  exports io.tailblame.internal.stats to
      tailblame.allocator,
      tailblame.cluster,
      tailblame.server;
  exports io.tailblame.internal.watch to
      tailblame.cluster,
      tailblame.server;
  exports io.tailblame.internal.store to
      tailblame.allocator,
      tailblame.cluster,
      tailblame.server,
      tailblame.spring.boot.starter;
}
