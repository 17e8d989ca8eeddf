package io.tailblame.lab.rival;

import io.tailblame.lab.traffic.PageRequest;

/** One key of one backend. */
record Item(int backend, String id) {
  static Item of(PageRequest page, int lookup) {
    return new Item(page.backends()[lookup], Long.toString(page.ids()[lookup]));
  }

  static Item parse(String name) {
    int colon = name.indexOf(':');
    return new Item(Integer.parseInt(name, 0, colon, 10), name.substring(colon + 1));
  }

  /** A record's own would give many items of neighbouring backends the same. */
  @Override
  public int hashCode() {
    return id.hashCode() + backend * 0x9E3779B9;
  }

  /** Returns its key in a store that all backends share. */
  String name() {
    return backend + ":" + id;
  }
}
