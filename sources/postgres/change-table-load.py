#!/usr/bin/env python3
"""Loads a change table through PostgreSQL, two relays and a server, and checks every read.

Clients read 100,000 warm keys at Zipf 0.9, 3,000 a second, and write 50 a second. pgbench adds
--changes a second to other keys. It prints the hit ratio, the age of the server's evidence and the
stale reads, and exits 1 if there was any.
"""
import argparse
import bisect
import collections
import contextlib
import glob
import itertools
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TAILBLAME = str(Path(__file__).resolve().parents[2] / "tailblame")
KEYS = 100_000
WEIGHTS = list(itertools.accumulate((rank + 1) ** -0.9 for rank in range(KEYS)))
FLEET = """
cache: 64MB
relays: [{relays[0]}, {relays[1]}]
backends:
  - name: p
    type: postgres
    source: {{url: "{url}", user: postgres, query: "SELECT id, v FROM p WHERE id = ANY(?)"}}
    feed: {{type: postgres-change-table, url: "{url}", user: postgres, table: c, watch: {{p: id}}}}
"""
BULK = {
    "trigger": "UPDATE p SET v = v + 1 WHERE id BETWEEN :first AND :first + 99;",
    "insert": "INSERT INTO tailblame.c (key) SELECT generate_series(:first, :first + 99);",
}


class Rig:
    """The processes, which all end with the stack."""

    def __init__(self, stack, port):
        self.stack = stack
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.directory.chmod(0o777)
        self.port, self.client_port, self.http_port, *self.relay_ports = range(port, port + 5)
        initdb = shutil.which("initdb") or max(glob.glob("/usr/lib/postgresql/*/bin/initdb"))
        self.programs = Path(initdb).resolve().parent
        self.login = f"postgresql://postgres@127.0.0.1:{port}/postgres"
        self.as_postgres("initdb", "-D", "data", "-U", "postgres", "-A", "trust", "-N")
        stack.callback(self.pg_ctl, "stop")
        self.pg_ctl("start")
        self.file = self.directory / "fleet.yaml"
        url = f"jdbc:postgresql://127.0.0.1:{port}/postgres"
        self.file.write_text(FLEET.format(relays=self.relay_ports, url=url))
        self.sql("CREATE TABLE p (id int PRIMARY KEY, v int) WITH (fillfactor = 45)")
        self.sql(f"INSERT INTO p SELECT generate_series(0, {2 * KEYS}), 0; ANALYZE")
        self.sql(subprocess.check_output([TAILBLAME, "sql", self.file], text=True))
        self.relays = [self.node("relay", each) for each in self.relay_ports]
        flags = f"--http {self.http_port} --shared-memory off"
        self.node("server", self.client_port, *flags.split())

    def as_postgres(self, program, *words):
        user = "nobody" if os.geteuid() == 0 else None
        command = [self.programs / program, *words]
        subprocess.run(
            command, cwd=self.directory, user=user, check=True, stdout=subprocess.DEVNULL
        )

    def pg_ctl(self, verb):
        options = f"-p {self.port} -c listen_addresses=127.0.0.1 -c unix_socket_directories="
        self.as_postgres("pg_ctl", "-D", "data", "-l", "log", "-m", "i", "-o", options, verb)

    def sql(self, text):
        command = [self.programs / "psql", self.login, "-qAt", "-v", "ON_ERROR_STOP=1"]
        return subprocess.check_output(command, input=text, text=True).strip()

    def spawn(self, *command, **pipes):
        process = subprocess.Popen(command, text=True, stdout=subprocess.PIPE, **pipes)
        self.stack.callback(process.wait)
        self.stack.callback(process.kill)
        return process

    def session(self):
        psql = (self.programs / "psql", self.login, "-qAt", "-v", "ON_ERROR_STOP=1")
        return self.spawn(*psql, stdin=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=1)

    def node(self, role, port, *flags):
        process = self.spawn(TAILBLAME, role, self.file, "--listen", str(port), *flags)
        if not any(line.startswith("ready") for line in process.stdout):
            sys.exit(f"the {role} did not start")
        return process


class Run:
    def __init__(self, rig):
        self.rig = rig
        self.end = 0
        self.writes = collections.defaultdict(list)
        self.counts = collections.Counter()
        self.ages = []
        self.client = socket.create_connection(("127.0.0.1", rig.client_port)).makefile("rwb")

    def ticks(self, per_second):
        due = time.monotonic()
        while time.monotonic() < self.end:
            yield
            due += 1 / per_second
            time.sleep(max(0, due - time.monotonic()))

    def page(self, keys):
        """Returns each key's value, or None where the lookup failed."""
        self.client.write(b"MGET " + b" ".join(b"p:%d" % key for key in keys) + b"\r\n")
        self.client.flush()
        if self.client.readline().startswith(b"-"):
            return [None] * len(keys)
        line = self.client.readline
        return [None if line().startswith(b"-") else int(line()) for _ in keys]

    def metric(self, name):
        with urllib.request.urlopen(f"http://127.0.0.1:{self.rig.http_port}/metrics") as reply:
            text = reply.read().decode()
        return sum(map(float, re.findall(rf"^tailblame_{name}\{{.*\}} (\S+)$", text, re.MULTILINE)))

    def lookups_and_hits(self):
        self.client.write(b"INFO\r\n")
        self.client.flush()
        info = self.client.read(int(self.client.readline()[1:]) + 2)
        return [int(count) for count in re.search(rb",lookups=(\d+),hits=(\d+)", info).groups()]

    def read(self):
        for _ in self.ticks(300):
            keys = [pick() for _ in range(10)]
            values = self.page(keys)
            bound = time.monotonic() - 2
            for key, value in zip(keys, values):
                least = max((v for at, v in self.writes.get(key, ()) if at < bound), default=0)
                self.counts[
                    "failed" if value is None else "stale" if value < least else "right"
                ] += 1

    def write(self):
        session = self.rig.session()
        for version, _ in enumerate(self.ticks(50), 1):
            key = pick()
            with contextlib.suppress(BrokenPipeError):
                session.stdin.write(f"UPDATE p SET v = {version} WHERE id = {key} RETURNING v;\n")
            if session.stdout.readline():
                self.writes[key].append((time.monotonic(), version))
                self.counts["writes"] += 1
            else:
                session = self.rig.session()

    def sample(self):
        self.ages = [self.metric("feed_age_seconds") for _ in self.ticks(7)]

    def break_things(self):
        rig = self.rig
        for turn, _ in enumerate(self.ticks(1 / 8)):
            one = turn // 4 % 2
            if turn % 4 < 2:
                paused = rig.relays if turn % 4 else [rig.relays[one]]
                for sign in (signal.SIGSTOP, signal.SIGCONT):
                    for relay in paused:
                        relay.send_signal(sign)
                    time.sleep(3)
            elif turn % 4 == 2:
                rig.relays[one].kill()
                rig.relays[one].wait()
                rig.relays[one] = rig.node("relay", rig.relay_ports[one])
            else:
                rig.pg_ctl("restart")


def pick():
    return bisect.bisect(WEIGHTS, random.random() * WEIGHTS[-1])


def start_bulk(rig, flags):
    script = rig.directory / "bulk.sql"
    script.write_text(f"\\set first {KEYS} + 100 * random(0, 999)\n{BULK[flags.by]}\n")
    options = f"-n -c 4 -R {flags.changes / 100} -T {flags.seconds} -f {script}"
    return rig.spawn(rig.programs / "pgbench", *options.split(), rig.login)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--changes", type=int, default=0, help="a second, 100 to a transaction")
    parser.add_argument("--by", choices=BULK, default="trigger", help="who logs those changes")
    parser.add_argument("--seconds", type=int, default=90)
    parser.add_argument("--faults", action="store_true", help="pause, kill and crash things")
    parser.add_argument("--open-transaction", action="store_true", help="keep vacuum from working")
    parser.add_argument("--port", type=int, default=27100, help="the first of five")
    flags = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    with contextlib.ExitStack() as stack:
        rig = Rig(stack, flags.port)
        run = Run(rig)
        for first in range(0, KEYS, 100):
            run.page(range(first, first + 100))
        if flags.open_transaction:
            rig.session().stdin.write("BEGIN; SELECT pg_current_xact_id();\n")
        bulk = start_bulk(rig, flags) if flags.changes else None
        before = run.lookups_and_hits()
        run.end = time.monotonic() + flags.seconds
        tasks = [run.read, run.write, run.sample] + ([run.break_things] if flags.faults else [])
        with ThreadPoolExecutor(len(tasks)) as pool:
            list(pool.map(lambda task: task(), tasks))
        lookups, hits = (now - then for now, then in zip(run.lookups_and_hits(), before))
        ages = sorted(run.ages)
        print(f"{dict(run.counts)}, {run.counts['stale']} stale, {hits / lookups:.1%} hits")
        print(f"evidence: median {ages[len(ages) // 2]:.2f} s old, oldest {ages[-1]:.2f} s")
        late = [sample // 7 for sample, age in enumerate(run.ages) if age > 0.7]
        print(f"{len(late)} of {len(ages)} samples over 0.7 s, in seconds {sorted(set(late))}")
        if bulk:
            done = int(re.search(r"actually processed: (\d+)", bulk.stdout.read())[1])
            print(f"{100 * done / flags.seconds:,.0f} changes a second")
        print(rig.sql("SELECT count(*) FROM tailblame.c"), "rows are left in the change table")
    sys.exit(1 if run.counts["stale"] else 0)


main()
