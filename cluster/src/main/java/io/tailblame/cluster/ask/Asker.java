package io.tailblame.cluster.ask;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.tailblame.cluster.ask.Answers.Silence;
import io.tailblame.cluster.link.Link;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Puts a question to servers, all at once, and gathers what they answer in time. A controller has a
 * link to every server already, so this needs no port, address or secret of its own. Any thread may
 * call it.
 */
public final class Asker {
  /** Long enough for a drop to be heard and saved. */
  private static final long PATIENCE_NANOS = SECONDS.toNanos(3);

  /** The newest open link of each name. */
  private final Map<String, Link> links = new ConcurrentHashMap<>();

  /** Open links whose name a newer one has taken, with the newest first. Guarded by this object. */
  private final Deque<Link> displaced = new ArrayDeque<>();

  private final Map<Long, Gathering<?>> open = new ConcurrentHashMap<>();
  private final AtomicLong numbers = new AtomicLong();

  public synchronized void opened(Link link) {
    Link older = links.put(link.remoteName(), link);
    if (older != null) {
      displaced.push(older);
    }
  }

  public void closed(Link link) {
    forget(link);
    open.values().forEach(gathering -> gathering.giveUpOn(link, Silence.NO_LINK));
  }

  private synchronized void forget(Link link) {
    String name = link.remoteName();
    if (!displaced.remove(link) && links.remove(name, link)) {
      displaced.stream()
          .filter(older -> older.remoteName().equals(name))
          .findFirst()
          .ifPresent(
              older -> {
                displaced.remove(older);
                links.put(name, older);
              });
    }
  }

  /** Takes a frame for which {@link QuestionFrames#isOne} holds. */
  public void received(Link link, ByteBuf frame) {
    Gathering<?> gathering = open.get(QuestionFrames.readNumber(frame));
    if (gathering != null) {
      gathering.take(link, frame);
    }
  }

  /** Returns the servers that have a link. */
  public Set<String> linked() {
    return Set.copyOf(links.keySet());
  }

  public boolean canAsk(String server) {
    return links.containsKey(server);
  }

  /** Puts a question on one link, and awaits no answer. */
  void tell(Question<?> question, Link link) {
    ByteBuf frame = QuestionFrames.write(numbers.incrementAndGet(), question);
    boolean unused = link.send(frame.readableBytes(), out -> out.writeBytes(frame));
  }

  /** Asks each server once. The result comes within 3 s, and on no event loop. */
  public <A> CompletableFuture<Answers<A>> ask(Question<A> question, Collection<String> servers) {
    long number = numbers.incrementAndGet();
    ByteBuf frame = QuestionFrames.write(number, question);
    Gathering<A> gathering = new Gathering<>(question, servers);
    List<Link> asked = gathering.awaited();
    open.put(number, gathering);
    for (Link link : asked) {
      if (!link.send(frame.readableBytes(), out -> out.writeBytes(frame.duplicate()))) {
        gathering.giveUpOn(link, Silence.NO_LINK);
      }
    }
    return gathering
        .ended
        .completeOnTimeout(false, asked.isEmpty() ? 0 : PATIENCE_NANOS, NANOSECONDS)
        .thenApplyAsync(
            whole -> {
              open.remove(number);
              return gathering.answers();
            });
  }

  private final class Gathering<A> {
    final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private final Question<A> question;
    private final Set<Link> awaited = new HashSet<>();
    private final Map<String, A> given = new TreeMap<>();
    private final Map<String, Silence> missing = new TreeMap<>();

    Gathering(Question<A> question, Collection<String> servers) {
      this.question = question;
      for (String server : servers) {
        Link link = links.get(server);
        if (link == null) {
          missing.put(server, Silence.NO_LINK);
        } else {
          awaited.add(link);
          missing.put(server, Silence.TIMED_OUT);
        }
      }
    }

    synchronized List<Link> awaited() {
      return List.copyOf(awaited);
    }

    void take(Link link, ByteBuf in) {
      if (in.readBoolean()) {
        keep(link, question.readAnswer(in));
      } else {
        giveUpOn(link, Silence.OLDER_RELEASE);
      }
    }

    private synchronized void keep(Link link, A answer) {
      if (awaited.remove(link)) {
        given.put(link.remoteName(), answer);
        missing.remove(link.remoteName());
        endIfWhole();
      }
    }

    synchronized void giveUpOn(Link link, Silence why) {
      if (awaited.remove(link)) {
        missing.put(link.remoteName(), why);
        endIfWhole();
      }
    }

    private void endIfWhole() {
      if (awaited.isEmpty()) {
        ended.complete(true);
      }
    }

    synchronized Answers<A> answers() {
      awaited.clear();
      return new Answers<>(given, missing);
    }
  }
}
