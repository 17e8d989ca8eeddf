package io.tailblame.sources.testkit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A PgBouncer in transaction mode, whose clients all share one session of a database. */
public final class ScratchPgBouncer extends Child {
  public ScratchPgBouncer(ScratchPostgres db) throws IOException {
    Files.writeString(
        directory().resolve("pgbouncer.ini"),
        """
        [databases]
        postgres = host=127.0.0.1 port=%s user=%s
        [pgbouncer]
        listen_addr = 127.0.0.1
        listen_port = %s
        unix_socket_dir =
        auth_type = any
        pool_mode = transaction
        default_pool_size = 1
        ignore_startup_parameters = extra_float_digits
        """
            .formatted(db.port(), ScratchPostgres.USER, port()));
    run(List.of("chmod", "-R", "a+rX", "."));
    Path program = find("pgbouncer", Stream.of(Path.of("/usr/sbin")));
    start(ScratchPostgres.unprivileged(List.of(program.toString(), "pgbouncer.ini")));
  }

  public String url() {
    return "jdbc:postgresql://127.0.0.1:" + port() + "/postgres";
  }
}
