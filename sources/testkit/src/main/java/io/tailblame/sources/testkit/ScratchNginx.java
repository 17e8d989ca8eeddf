package io.tailblame.sources.testkit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The machine's {@code nginx}, as a proxy. */
public final class ScratchNginx extends Child {
  /**
   * Takes the body of an {@code upstream} block, and directives for the one location. Those may use
   * the cache zone {@code answers}.
   */
  public ScratchNginx(String upstream, String location) throws IOException {
    Path home = directory();
    Path file =
        Files.writeString(
            home.resolve("nginx.conf"),
            """
            daemon off; master_process off; pid nginx.pid;
            events {}
            http {
              access_log off;
              client_body_temp_path temp; proxy_temp_path temp; fastcgi_temp_path temp;
              uwsgi_temp_path temp; scgi_temp_path temp;
              proxy_cache_path cache keys_zone=answers:1m;
              upstream service { %s }
              server { listen 127.0.0.1:%d; location / { proxy_pass http://service; %s } }
            }
            """
                .formatted(upstream, port(), location));
    String nginx = find("nginx", Stream.of(Path.of("/usr/sbin"))).toString();
    start(List.of(nginx, "-p", home.toString(), "-e", "stderr", "-c", file.toString()));
  }

  public String url() {
    return "http://127.0.0.1:" + port();
  }
}
