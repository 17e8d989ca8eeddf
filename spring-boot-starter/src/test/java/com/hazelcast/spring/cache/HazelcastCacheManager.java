package com.hazelcast.spring.cache;

/** Stands for Hazelcast's class, which the starter only looks for on the class path. */
public final class HazelcastCacheManager {}
