"""A shop's product page, from a sidecar over HTTP. Usage: storefront.py PORT CACHE_PORT"""

import json
import sys
from contextlib import closing
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

PORT, CACHE_PORT = map(int, sys.argv[1:])


def look_up(kind, keys):
    """Returns the values by key. A key with no value has None, and a key that was left out is missing."""
    with closing(HTTPConnection("127.0.0.1", CACHE_PORT, timeout=2)) as cache:
        cache.request("POST", "/v1/page", json.dumps({"kind": kind, "keys": keys}).encode())
        reply = json.load(cache.getresponse())
    if "error" in reply:
        raise OSError(reply["message"])
    results = {k: r for k, r in zip(keys, reply["results"]) if r["outcome"] != "left_out"}
    for result in results.values():
        if result["outcome"] not in ("found", "not_found"):
            raise OSError(result.get("message", result["outcome"]))
    return {key: result.get("value") for key, result in results.items()}


def product_page(number):
    keys = [f"catalog:{number}", f"prices:{number}", f"recommendations:{number}"]
    product, price, related = map(look_up("product", keys).get, keys)
    if product is None or price is None:
        return 404, "No such product"
    suggestion = f" See also {' and '.join(map(str, related))}." if related else ""
    return 200, f"{product['name']} costs {price['cents']} cents.{suggestion}"


class Storefront(BaseHTTPRequestHandler):
    def do_GET(self):
        try:
            status, text = product_page(self.path[1:])
        except OSError as error:
            print(error, file=sys.stderr)
            status, text = 503, "Try again soon"
        self.send_response(status)
        self.send_header("Content-Type", "text/plain")
        self.end_headers()
        self.wfile.write(f"{text}\n".encode())

    def log_message(self, *_):
        pass


class Server(ThreadingHTTPServer):
    request_queue_size = 256


Server(("127.0.0.1", PORT), Storefront).serve_forever()
