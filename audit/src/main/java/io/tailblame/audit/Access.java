package io.tailblame.audit;

/** How a client comes to a port. */
public record Access(String secret, boolean tls) {}
