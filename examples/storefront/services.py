"""The shop's made-up services. Usage: services.py PORT

Products 1 to 1000 exist. Every tenth product's recommendations are slow, and product 13's price fails.
"""

import json
import sys
import time
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


def answer(service, product):
    if not 1 <= product <= 1000:
        return 404, None
    if service == "catalog":
        return 200, {"name": f"Teapot {product}"}
    if service == "prices":
        return (500, None) if product == 13 else (200, {"cents": 900 + product})
    time.sleep(0.25 if product % 10 == 0 else 0.01)
    return 200, [product % 1000 + 1, (product + 1) % 1000 + 1]


class Services(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        _, service, key = self.path.split("/", 2)
        status, value = answer(service, int(key) if key.isdecimal() else 0)
        body = json.dumps(value).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def handle(self):
        with suppress(ConnectionError):  # A cache may stop while it has a fetch in flight.
            super().handle()

    def log_message(self, *_):
        pass


class Server(ThreadingHTTPServer):
    request_queue_size = 256


Server(("127.0.0.1", int(sys.argv[1])), Services).serve_forever()
