package io.tailblame.audit;

/** How a client comes to a port. */
record Access(String secret, boolean tls) {}
