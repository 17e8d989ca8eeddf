package io.tailblame.internal.store;

/**
 * The table in the {@link Annex} that says which region holds each segment of one {@link Memory}. A
 * free segment's word is 0, and any other's is
 *
 * <pre>
 * head 16 | region 16 | the segment's place in that region 32
 * </pre>
 *
 * @param start the table's address in the annex
 * @param segments how many it has words for
 */
record Owners(Memory annex, long start, int segments) {
  long get(int segment) {
    return annex.word(start + (long) segment * Long.BYTES);
  }

  /** Only stand-ins can outgrow the table, and recovery then finds their regions cut short. */
  void set(int segment, int owner, int place) {
    if (segment < segments) {
      long word = owner == 0 ? 0 : (long) owner << Integer.SIZE | place;
      annex.setWord(start + (long) segment * Long.BYTES, word);
    }
  }

  long end() {
    return start + (long) segments * Long.BYTES;
  }

  static int owner(long word) {
    return (int) (word >>> Integer.SIZE);
  }

  static int place(long word) {
    return (int) word;
  }
}
