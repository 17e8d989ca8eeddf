package com.oracle.coherence.fake;

import java.util.concurrent.ConcurrentHashMap;

/** Stands for the map of Coherence's gRPC client, which the starter knows by its package. */
@SuppressWarnings("serial")
public final class ClientMap extends ConcurrentHashMap<Object, Object> {}
