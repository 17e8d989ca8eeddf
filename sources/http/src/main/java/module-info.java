/** HTTP services as backends. */
module tailblame.source.http {
  requires transitive tailblame.source.support;
  requires com.fasterxml.jackson.core;
  requires io.netty.buffer;
  requires io.netty.codec;
  requires io.netty.codec.http;
  requires io.netty.common;
  requires io.netty.handler;
  requires io.netty.resolver;
  requires io.netty.transport;
  requires org.slf4j;
  requires tailblame.source.templates;
  requires static org.jspecify;

  exports io.tailblame.sources.http;

  provides io.tailblame.plugin.SourcePlugin with
      io.tailblame.sources.http.HttpPlugin;
  provides io.tailblame.plugin.FeedPlugin with
      io.tailblame.sources.http.HttpFeedPlugin;
}
