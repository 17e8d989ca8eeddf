package io.tailblame.sources.grpc;

/** How a message is kept as a value. */
public enum ValueFormat {
  /** Its bytes, exactly as the service sent them. This is the default. */
  PROTOBUF,

  /** Protobuf's JSON mapping, for readers that have no generated classes. */
  JSON
}
