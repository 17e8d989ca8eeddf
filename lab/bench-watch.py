#!/usr/bin/env python3
"""Runs `bench` on this machine, and says what the fleet was doing in its slowest windows. Linux only.

lab/bench-watch.py SCENARIO BENCH_FLAG...

The whole run goes to standard error. At the end it prints each scored window's p99, and then
a line for each of the slowest windows: the machine's
idle and stolen cores, the cores of the servers' compilers, the pages shed and homes bypassed each
second, the keys asked of peers for each page, and the backends with the longest fetches, as
fetches a second @ their mean milliseconds.
"""
import collections, glob, json, os, re, subprocess, sys, time, urllib.request

WINDOWS_SHOWN = 10
TOTALS = (
    r"(windows_over_goal|slow_pages|failed_pages|p50_ms|miss_ratio|violations|cores|load_kept_up) "
)
ROW = re.compile(r" *(\d+)s +\d+ +([\d.]+) +([\d.]+) +([\d.]+)% +([\d.]+)%")
TICKS = os.sysconf("SC_CLK_TCK")


def read(path):
    with open(path) as file:
        return file.read()


def server_counts(process, address):
    with urllib.request.urlopen(f"http://{address}/status", timeout=0.3) as reply:
        status = json.load(reply)
    counts = collections.Counter(pages=status["pages"], shed=status["clients"]["shed_pages"])
    for name, backend in status["backends"].items():
        counts[name] = backend["fetches"]
        counts["asked"] += backend["peer_asks"]
        counts["bypassed"] += backend["counts"].get("peer_bypasses", 0)
    for thread in glob.glob(process + "/task/*"):
        if "Compiler" in read(thread + "/comm"):
            counts["jit"] += int(read(thread + "/schedstat").split()[0]) / 1e9
    return counts, {
        name: backend["fetches_in_flight"] for name, backend in status["backends"].items()
    }


def sample(parent):
    """Returns the totals of the machine and of each server, and each backend's fetches in flight."""
    cpu = read("/proc/stat").split()
    totals = {
        "machine": collections.Counter(
            time=time.monotonic(), idle=int(cpu[4]) / TICKS, stolen=int(cpu[8]) / TICKS
        )
    }
    in_flight = collections.Counter()
    for process in glob.glob("/proc/[0-9]*"):
        try:
            if f"PPid:\t{parent}\n" in read(process + "/status"):
                server = re.search(r"\0server\0.*--http=([^\0]+)", read(process + "/cmdline"))
                if server:
                    totals[process], flights = server_counts(process, server[1])
                    in_flight.update(flights)
        except OSError:
            pass  # The server is starting, or has gone.
    return totals, in_flight


def describe(row, before, after, in_flight):
    grown = sum(
        (after[each] - before[each] for each in after if each in before), collections.Counter()
    )
    rate = lambda name: grown[name] / grown["time"]
    # By Little's law, from one sample.
    longest = sorted(
        ((1000 * in_flight[name] / rate(name), name) for name in in_flight if rate(name) > 100),
        reverse=True,
    )
    return (
        f"{row[1]}s slow {row[4]} p50 {float(row[2]):.0f} miss {row[5]} idle {rate('idle'):.0f} stolen {rate('stolen'):.0f} "
        f"jit {rate('jit'):.1f} shed {rate('shed'):.0f} byp {rate('bypassed'):.0f} asks {grown['asked'] / max(1, grown['pages']):.0f} "
        + " ".join(f"{name[:5]} {rate(name):.0f}@{millis:.0f}" for millis, name in longest[:2])
    )


launcher = os.path.join(os.path.dirname(__file__), "..", "tailblame")
bench = subprocess.Popen([launcher, "bench", *sys.argv[1:]], stdout=subprocess.PIPE, text=True)
last, p99s, windows, totals = None, [], [], []
for line in bench.stdout:
    print(line, end="", file=sys.stderr, flush=True)
    row = ROW.match(line)
    if row:
        now, flights = sample(bench.pid)
        if last and "warm-up" not in line:
            p99s.append(f"{float(row[3]):.0f}")
            windows.append((float(row[4]), int(row[1]), describe(row, last, now, flights)))
            print("   ", windows[-1][2], file=sys.stderr)
        last = now
    elif re.match(TOTALS, line):
        totals.append(" ".join(line.split()))
print("p99:", *p99s)
for window in sorted(sorted(windows)[-WINDOWS_SHOWN:], key=lambda each: each[1]):
    print(window[2])
print(*totals, sep="; ")
sys.exit(bench.wait())
