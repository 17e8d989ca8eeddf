package io.tailblame.internal.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tailblame.internal.store.Note.Topic;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One partition's place in the {@link Annex}, and its notes. It has sixteen words:
 *
 * <pre>
 * listed | buckets of the index | a word for each {@link StoredNote} | unused
 * </pre>
 *
 * <p>The next process recovers a partition only if it is listed. The partition's lock guards this.
 */
final class Head {
  static final int BYTES = 16 * Long.BYTES;

  /** The head of a partition that will not outlive its process. */
  static final Head NONE = new Head();

  static final long LISTED = 0x64657473696cL;
  private static final int FIRST_NOTE_WORD = 2;
  private static final int REGION_BITS = 16;
  private static final int INDEX_REGION = Slot.SLABS;

  private final int number;
  private final @Nullable Annex annex;
  private final Map<Topic, StoredNote> notes = new EnumMap<>(Topic.class);

  private Head() {
    this.number = 0;
    this.annex = null;
  }

  /** Takes the arena for the dictionary, which is charged there. */
  Head(Annex annex, int number, Memory arena) {
    this.annex = annex;
    this.number = number;
    for (Topic topic : Topic.values()) {
      notes.put(
          topic, new StoredNote(topic == Topic.DICTIONARY ? arena : annex.memory, this, topic));
    }
  }

  boolean outlivesProcess() {
    return annex != null;
  }

  int ownerOfSlab(int slab) {
    return annex == null ? 0 : number << REGION_BITS | slab;
  }

  int ownerOfIndex() {
    return ownerOfSlab(INDEX_REGION);
  }

  @SuppressWarnings("EnumOrdinal") // A test pins the order.
  int ownerOfNote(Topic topic, int side) {
    return ownerOfSlab(INDEX_REGION + 1 + 2 * topic.ordinal() + side);
  }

  Note get(Topic topic) {
    Note note = notes.get(topic);
    return note == null ? Note.NONE : note;
  }

  /** Makes it a new partition's. It stays unlisted if there is no room for the name. */
  void begin(String backend) {
    for (int word = 0; word < BYTES / Long.BYTES; word++) {
      setWord(word, 0);
    }
    setListed(get(Topic.NAME).replace(ByteBuffer.wrap(backend.getBytes(UTF_8))));
  }

  /** Takes up the last process's notes, and returns false if any is damaged. */
  boolean recover(Claims inArena, Claims inAnnex) {
    boolean sound = true;
    for (Map.Entry<Topic, StoredNote> note : notes.entrySet()) {
      boolean whole =
          note.getValue().recover(note.getKey() == Topic.DICTIONARY ? inArena : inAnnex);
      if (!whole && note.getKey() == Topic.FETCHES) {
        note.getValue()
            .clear(); // No entry rests on it, and 0.9.0 frees its bytes but not its word.
      } else {
        sound &= whole;
      }
    }
    return sound;
  }

  String backend() {
    return UTF_8.decode(get(Topic.NAME).read()).toString();
  }

  void setListed(boolean listed) {
    setWord(0, listed ? LISTED : 0);
  }

  long buckets() {
    return word(1);
  }

  void setBuckets(int buckets) {
    setWord(1, buckets);
  }

  @SuppressWarnings("EnumOrdinal")
  long note(Topic topic) {
    return word(FIRST_NOTE_WORD + topic.ordinal());
  }

  @SuppressWarnings("EnumOrdinal")
  void setNote(Topic topic, long word) {
    setWord(FIRST_NOTE_WORD + topic.ordinal(), word);
  }

  void clearAllBut(Set<Topic> kept) {
    notes.keySet().stream().filter(topic -> !kept.contains(topic)).forEach(it -> get(it).clear());
  }

  void freezeNotes() {
    notes.values().forEach(StoredNote::freeze);
  }

  /** Unlists the partition, and gives its notes' room back for good. */
  void discardNotes() {
    setListed(false);
    notes.values().forEach(StoredNote::discard);
  }

  /** Gives up its place, once its partition holds no segment. */
  void release() {
    if (annex != null) {
      annex.release(number);
    }
  }

  private long word(int word) {
    return annex == null ? 0 : annex.memory.word(Annex.addressOfHead(number, word));
  }

  private void setWord(int word, long value) {
    if (annex != null) {
      annex.memory.setWord(Annex.addressOfHead(number, word), value);
    }
  }
}
