/** What the HTTP and gRPC sources share. It is no part of the API. */
module tailblame.source.templates {
  requires transitive tailblame.source.support;
  requires com.fasterxml.jackson.core;
  requires org.slf4j;
  requires static org.jspecify;

  exports io.tailblame.sources.templates;
}
