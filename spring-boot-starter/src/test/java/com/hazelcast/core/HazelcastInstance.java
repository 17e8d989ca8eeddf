package com.hazelcast.core;

/** Stands for Hazelcast's type, which the starter knows by its name. */
public final class HazelcastInstance {}
