package io.tailblame.faults;

/** One direction of a server's link, which carries frames one after another at a fixed speed. */
final class Nic {
  private final Time time;
  private double nanosAByte;
  private long freeNanos;
  private long givenBytes;

  Nic(Time time) {
    this.time = time;
  }

  /** Sets its speed, which is at first unlimited. */
  void limit(double bytesASecond) {
    nanosAByte = Time.SECOND / bytesASecond;
  }

  void carry(int bytes, Runnable delivery) {
    givenBytes += bytes;
    if (nanosAByte == 0) {
      delivery.run();
    } else {
      freeNanos = Math.max(freeNanos, time.now()) + (long) (bytes * nanosAByte);
      time.after(freeNanos - time.now(), delivery);
    }
  }

  /** Carries bytes that are no peer's, and so are not counted once they have arrived. */
  void carryForOthers(int bytes, Runnable delivery) {
    carry(
        bytes,
        () -> {
          givenBytes -= bytes;
          delivery.run();
        });
  }

  /** Returns how much it has been given and has yet to carry. */
  long backlogBytes() {
    return freeNanos <= time.now() ? 0 : (long) ((freeNanos - time.now()) / nanosAByte);
  }

  /** Counts parts of frames too. */
  long carriedBytes() {
    return givenBytes - backlogBytes();
  }
}
