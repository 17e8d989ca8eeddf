"""An HTTP backend with a batch endpoint and a feed. Usage: reviews.py PORT DATABASE_FILE

Each write adds a row to `changes` in the same transaction. SQLite commits one writer at a time, so offsets appear in order.
A restore from a backup makes the log use its offsets again. So the epoch is not kept with the data, and is new at each start.
"""

import secrets
import sqlite3
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, quote, unquote, urlsplit

KEPT_CHANGES = 100_000
KEYS_PER_REPLY = 8192

lock = threading.Lock()
db = sqlite3.connect(sys.argv[2], check_same_thread=False)
db.executescript(
    """
    PRAGMA journal_mode = WAL;
    CREATE TABLE IF NOT EXISTS reviews (key TEXT PRIMARY KEY, value BLOB);
    CREATE TABLE IF NOT EXISTS changes (n INTEGER PRIMARY KEY AUTOINCREMENT, key TEXT);
"""
)
epoch = data_version = None


def check_epoch():
    """Takes a new epoch at the start, and whenever another program has written to the database, as a restore does."""
    global epoch, data_version
    (version,) = db.execute("PRAGMA data_version").fetchone()
    if version != data_version:
        epoch, data_version = secrets.randbelow(10**18), version


def head():
    return db.execute("SELECT coalesce(max(n), 0) FROM changes").fetchone()[0]


def read(key):
    row = db.execute("SELECT value FROM reviews WHERE key = ?", (key,)).fetchone()
    return (200, row[0]) if row else (404, b"")


def write(key, value):
    with db:
        db.execute("DELETE FROM reviews WHERE key = ?", (key,))
        if value is not None:
            db.execute("INSERT INTO reviews VALUES (?, ?)", (key, value))
        n = db.execute("INSERT INTO changes (key) VALUES (?)", (key,)).lastrowid
        db.execute("DELETE FROM changes WHERE n <= ?", (n - KEPT_CHANGES,))


def changes(since):
    their_epoch, _, offset = since.partition(":")
    last = head()
    if (
        their_epoch != str(epoch)
        or not offset.isdecimal()
        or not 0 <= last - int(offset) <= KEPT_CHANGES
    ):
        return f"tailblame-changes/1 reset {epoch}:{last} 0\n"
    query = "SELECT n, key FROM changes WHERE n > ? ORDER BY n LIMIT ?"
    rows = db.execute(query, (int(offset), KEYS_PER_REPLY)).fetchall()
    to = rows[-1][0] if rows else last
    state = "current" if to == last else "more"
    keys = "".join(quote(key) + "\n" for _, key in rows)
    return f"tailblame-changes/1 {state} {epoch}:{to} {len(rows)}\n{keys}"


def batch(request):
    reply = b"tailblame-batch/1\n"
    for line in request.decode().splitlines()[1:]:
        status, value = read(unquote(line))
        reply += f"{status} {len(value)} {line}\n".encode() + value + b"\n"
    return reply


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def serve(self):
        url = urlsplit(self.path)
        key = unquote(url.path.removeprefix("/reviews/"))
        request = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        with lock:
            check_epoch()
            headers = {"Tailblame-Position": f"{epoch}:{head()}"}  # Before any value is read.
            if url.path == "/changes":
                status, body = 200, changes(parse_qs(url.query).get("since", [""])[0]).encode()
            elif url.path == "/batch":
                status, body = 200, batch(request)
            elif not url.path.startswith("/reviews/"):
                status, body = 400, b""
            elif self.command == "GET":
                headers["Tailblame-Key"] = quote(key)
                status, body = read(key)
            else:
                write(key, None if self.command == "DELETE" else request)
                status, body = 200, b""
        self.send_response(status)
        for name, value in {**headers, "Content-Length": len(body)}.items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    do_GET = do_POST = do_PUT = do_DELETE = serve

    def log_request(self, *_):
        pass


ThreadingHTTPServer.request_queue_size = 128
ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()
