package io.tailblame.server.sidecar;

/**
 * A request's keys, each as {@code BACKEND:KEY}. They are ranges of an array that is not reused.
 */
public interface Keys {
  int count();

  byte[] array();

  int offset(int index);

  int length(int index);
}
