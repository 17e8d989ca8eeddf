package com.hazelcast.fake;

import java.util.concurrent.ConcurrentHashMap;

/** Stands for a data grid's map, which the starter knows by its package. */
@SuppressWarnings("serial")
public final class GridMap extends ConcurrentHashMap<Object, Object> {}
