package io.tailblame.examples.backends;

import java.util.List;
import java.util.concurrent.CountDownLatch;

/** Starts the example, or checks it. Run it from the directory that holds fleet.yaml. */
public final class Example {
  private Example() {}

  public static void main(String[] args) throws Exception {
    if (!String.join(" ", args).matches("(check( [1-9]\\d{0,2})?)?")) {
      System.err.println("usage: run [check [ROUNDS]]");
      System.exit(2);
    }
    boolean passed = false;
    try (Stack stack = new Stack()) {
      if (args.length == 0) {
        show(stack);
      } else {
        passed = check(stack, args.length == 2 ? Integer.parseInt(args[1]) : 1);
      }
    }
    System.exit(passed ? 0 : 1);
  }

  private static void show(Stack stack) throws Exception {
    List<String> values = List.of("Kettle, 1.7 l", "12", "Boils fast.");
    for (int i = 0; i < values.size(); i++) {
      try (Writer writer = stack.writer(Stack.BACKENDS.get(i))) {
        writer.write("1", values.get(i));
      }
    }
    System.out.printf(
        """
        ready. Read through the cache:
          redis-cli -p %d MGET catalog:1 stock:1 reviews:1
        Write behind its back, and read again:
          psql -h 127.0.0.1 -p %d -U postgres -c "UPDATE products SET details = 'Toaster'"
          redis-cli -p %d DECR stock:1
          curl -X PUT -d 'Too loud.' http://127.0.0.1:%d/reviews/1
        The dashboard is at http://127.0.0.1:%d/. Ctrl-C stops it all and deletes the data.
        """,
        stack.servers.get(0).port(),
        stack.postgres.port(),
        stack.redis.port(),
        stack.reviews.port(),
        stack.dashboardPort);
    new CountDownLatch(1).await();
  }

  private static boolean check(Stack stack, int rounds) throws InterruptedException {
    try (Checker checker = new Checker(stack)) {
      for (int round = 0; round < rounds; round++) {
        for (Checker.Fault fault : Checker.Fault.values()) {
          checker.inflict(fault, "the relay", List.of(stack.relay));
          checker.inflict(fault, "PostgreSQL", List.of(stack.postgres));
          checker.inflict(fault, "Redis", List.of(stack.redis));
          checker.inflict(fault, "the HTTP service", List.of(stack.reviews));
        }
      }
      checker.ledgers().forEach(System.out::println);
      return checker.ledgers().stream().allMatch(ledger -> ledger.violations().isEmpty());
    }
  }
}
