/** A whole server, from the fleet file. */
@SuppressWarnings("requires-automatic")
open module tailblame.server {
  requires transitive tailblame.cluster;
  requires com.fasterxml.jackson.databind;
  requires com.fasterxml.jackson.dataformat.yaml;
  requires com.sun.jna;
  requires io.netty.buffer;
  requires io.netty.codec;
  requires io.netty.codec.http;
  requires io.netty.codec.http2;
  requires io.netty.common;
  requires io.netty.handler;
  requires io.netty.transport;
  requires io.netty.transport.classes.epoll;
  requires jdk.net;
  requires io.netty.transport.unix.common;
  requires java.management;
  requires jdk.management;
  requires org.slf4j;
  requires org.yaml.snakeyaml;
  requires tailblame.disk;
  requires tailblame.source.http;
  requires tailblame.source.mysql;
  requires tailblame.source.postgres;
  requires tailblame.source.redis;
  requires tailblame.source.support;
  requires static info.picocli;
  requires static micrometer.core;
  requires static micrometer.registry.prometheus;
  requires static org.jspecify;

  exports io.tailblame.server;
  exports io.tailblame.server.config;

  uses io.tailblame.plugin.FeedPlugin;
  uses io.tailblame.plugin.SourcePlugin;
  uses io.tailblame.server.config.SourceType;
}
