/**
 * What a source or a feed is written against. The packages under {@code internal} are for
 * tailblame's own modules.
 */
@SuppressWarnings({"module", "requires-automatic"})
module tailblame.api {
  requires com.dynatrace.hash4j;
  requires jdk.management;
  requires org.slf4j;
  requires static org.jspecify;

  exports io.tailblame.data;
  exports io.tailblame.plugin;
  exports io.tailblame.source;
  exports io.tailblame.time;
  exports io.tailblame.internal.fleet to
      tailblame.cluster;
  exports io.tailblame.internal.memory to
      tailblame.cluster,
      tailblame.core,
      tailblame.server,
      tailblame.source.http,
      tailblame.source.mysql,
      tailblame.source.postgres,
      tailblame.source.redis,
      tailblame.source.support;
  exports io.tailblame.internal.position to
      tailblame.core,
      tailblame.source.mysql,
      tailblame.source.postgres,
      tailblame.source.support;

  uses io.tailblame.source.Transactions;
}
