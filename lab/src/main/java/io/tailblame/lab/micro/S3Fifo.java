package io.tailblame.lab.micro;

import java.util.ArrayDeque;
import java.util.Deque;

/** S3-FIFO (Yang et al., SOSP 2023): a small queue, a main queue and a queue of ghosts. */
final class S3Fifo implements Rule {
  private final long capacityBytes;
  private final int[] sizesBytes;
  private final boolean[] held;
  private final byte[] uses;
  private final long[] ghostedAtBytes;
  private final Deque<Integer> small = new ArrayDeque<>();
  private final Deque<Integer> main = new ArrayDeque<>();
  private long smallBytes;
  private long mainBytes;
  private long ghostedBytes;

  S3Fifo(long capacityBytes, Requests requests) {
    this.capacityBytes = capacityBytes;
    sizesBytes = requests.sizesBytes;
    held = new boolean[sizesBytes.length];
    uses = new byte[sizesBytes.length];
    ghostedAtBytes = new long[sizesBytes.length];
  }

  @Override
  public boolean hits(int key) {
    if (held[key]) {
      uses[key] = (byte) Math.min(3, uses[key] + 1);
      return true;
    }
    held[key] = true;
    uses[key] = 0;
    if (ghostedAtBytes[key] > 0 && ghostedBytes - ghostedAtBytes[key] < capacityBytes * 9 / 10) {
      ghostedAtBytes[key] = 0;
      enterMain(key);
    } else {
      small.add(key);
      smallBytes += sizesBytes[key];
    }
    while (smallBytes + mainBytes > capacityBytes) {
      if (smallBytes > capacityBytes / 10) {
        leaveSmall(small.remove());
      } else {
        leaveMain(main.remove());
      }
    }
    return false;
  }

  private void enterMain(int key) {
    main.add(key);
    mainBytes += sizesBytes[key];
  }

  private void leaveSmall(int key) {
    smallBytes -= sizesBytes[key];
    if (uses[key] > 0) {
      uses[key] = 0;
      enterMain(key);
    } else {
      held[key] = false;
      ghostedBytes += sizesBytes[key];
      ghostedAtBytes[key] = ghostedBytes;
    }
  }

  private void leaveMain(int key) {
    mainBytes -= sizesBytes[key];
    if (uses[key] > 0) {
      uses[key]--;
      enterMain(key);
    } else {
      held[key] = false;
    }
  }
}
