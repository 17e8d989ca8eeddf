package io.tailblame.cluster.feed;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.link.Protocol;
import io.tailblame.cluster.link.Wire;
import io.tailblame.data.Key;
import io.tailblame.source.Changes;
import io.tailblame.source.Position;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The feed's messages. A frame holds a list of polls one way, and a list of answers the other. */
final class FeedCodec {
  static final Protocol PROTOCOL = new Protocol("feed", 1, 16 << 20);

  /** The most polls or answers in a frame, and the most that may be unanswered on a link. */
  static final int MAX_POLLS = 4096;

  /** The most keys in an answer, which bounds what reading one can allocate. */
  static final int MAX_KEYS = 1 << 18;

  /**
   * Answers are added to a frame until it has this many bytes: far under {@link #MAX_KEYS} keys.
   */
  static final int FULL_FRAME_BYTES = 32 << 10;

  private static final int MAX_REASON_CHARS = Wire.MAX_TEXT_BYTES / 3;
  private static final int ANSWER_OVERHEAD_BYTES = 64;
  private static final int MAX_ANSWER_BYTES = PROTOCOL.maxFrameBytes() / 2;

  record Poll(long id, String backend, @Nullable Position since) {}

  /** Holds the changes, or else the reason why there are none. */
  record Answer(long id, @Nullable Changes changes, String failure) {
    /** Returns an answer that fits a frame. One that would not tells the reader to start afresh. */
    static Answer of(long id, Changes changes) {
      Answer whole = new Answer(id, changes, "");
      return changes.keys().size() <= MAX_KEYS && whole.maxBytes() <= MAX_ANSWER_BYTES
          ? whole
          : new Answer(id, Changes.startAt(changes.to()), "");
    }

    static Answer failed(long id, String reason) {
      return new Answer(id, null, reason.substring(0, Math.min(reason.length(), MAX_REASON_CHARS)));
    }

    long maxBytes() {
      long bytes = ANSWER_OVERHEAD_BYTES + 3L * failure.length();
      if (changes != null) {
        for (Key key : changes.keys()) {
          bytes += key.length() + 2;
        }
      }
      return bytes;
    }
  }

  private FeedCodec() {}

  static void writePolls(ByteBuf frame, List<Poll> polls) {
    Wire.writeList(
        frame,
        polls,
        (out, poll) -> {
          Wire.writeText(out.writeLong(poll.id()), poll.backend());
          Wire.writeOptional(out, poll.since(), Wire::writePosition);
        });
  }

  static List<Poll> readPolls(ByteBuf frame) {
    return Wire.readList(
        frame,
        MAX_POLLS,
        in ->
            new Poll(in.readLong(), Wire.readText(in), Wire.readOptional(in, Wire::readPosition)));
  }

  static void writeAnswers(ByteBuf frame, List<Answer> answers) {
    Wire.writeList(
        frame,
        answers,
        (out, answer) -> {
          Wire.writeOptional(out.writeLong(answer.id()), answer.changes(), FeedCodec::writeChanges);
          Wire.writeText(out, answer.failure());
        });
  }

  static List<Answer> readAnswers(ByteBuf in) {
    List<Answer> answers = new ArrayList<>();
    int keys = 0;
    for (int left = Wire.readCount(in, MAX_POLLS); left > 0; left--) {
      if (keys > MAX_KEYS) {
        throw new IllegalArgumentException("a frame goes on after " + keys + " keys");
      }
      long id = in.readLong();
      Changes changes = Wire.readOptional(in, FeedCodec::readChanges);
      keys += changes == null ? 0 : changes.keys().size();
      answers.add(new Answer(id, changes, Wire.readText(in)));
    }
    return answers;
  }

  private static void writeChanges(ByteBuf out, Changes changes) {
    Wire.writeOptional(out, changes.from(), Wire::writePosition);
    Wire.writePosition(out, changes.to());
    Wire.writeList(out, cacheable(changes.keys()), Wire::writeKey);
    out.writeLong(changes.ageNanos()).writeBoolean(changes.more());
  }

  /** A backend may change a key too long to look up. No cache holds it, so none needs to know. */
  private static List<Key> cacheable(List<Key> keys) {
    for (Key key : keys) {
      if (key.length() > Key.MAX_BYTES) {
        return keys.stream().filter(each -> each.length() <= Key.MAX_BYTES).toList();
      }
    }
    return keys;
  }

  private static Changes readChanges(ByteBuf in) {
    return new Changes(
        Wire.readOptional(in, Wire::readPosition),
        Wire.readPosition(in),
        Wire.readList(in, MAX_KEYS, Wire::readKey),
        in.readLong(),
        in.readBoolean());
  }
}
