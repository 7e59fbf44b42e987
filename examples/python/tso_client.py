#!/usr/bin/env python3
"""A client of the oracle's HTTP API, in the standard library alone.

    client = Client(["127.0.0.1:7001", "127.0.0.1:7002", "127.0.0.1:7003"])
    start = client.reserve(42)

As a program, it prints a timestamp for each tenant that it reads, one to a line:

    echo 1 | python3 tso_client.py 127.0.0.1:7001,127.0.0.1:7002,127.0.0.1:7003
"""

import http.client
import json
import os
import random
import ssl
import sys
import time
import urllib.parse

ATTEMPT_SECONDS = 1.2  # A process answers within about a second, or is gone.
PAUSE_SECONDS = 0.05  # After a round in which nobody could answer.
MAX_REDIRECTS = 4  # In one round.


class Rejected(Exception):
    """The tenant does not exist, or the count is out of range. No retry will help."""


class Client:
    """Keeps routes, but never timestamps: each must be asked for after its call began."""

    def __init__(self, store, tls=None):
        """store lists the store's members as host:port. tls is an ssl.SSLContext, if the cluster wants one."""
        self._store, self._tls = list(store), tls
        self._routes = {}  # A tenant's URLs: the primary's, then the standbys'.

    def reserve(self, tenant, count=1, timeout=30.0):
        """Returns the first of count consecutive timestamps."""
        deadline = time.monotonic() + timeout
        while time.monotonic() < deadline:
            first = self._round(tenant, count, deadline)
            if first is not None:
                return first
            time.sleep(PAUSE_SECONDS)
        raise TimeoutError(f"no timestamp for tenant {tenant} within {timeout} s")

    def _round(self, tenant, count, deadline):
        """Asks along the route and then the store, until one of them issues."""
        members = random.sample(self._store, len(self._store))
        urls = self._routes.get(tenant, []) + [f"//{member}/v1/tenants/{tenant}/timestamps" for member in members]
        redirects = 0
        while urls and redirects <= MAX_REDIRECTS and time.monotonic() < deadline:
            try:
                status, location, body = self._post(urls.pop(0), count)
            except (OSError, ValueError, http.client.HTTPException):
                continue  # Any request may be repeated. Values that nobody received are skipped.
            if status == 200:
                return int(body["first"])
            if status == 307:
                self._routes[tenant] = [location] + body["standbys"]
                urls, redirects = self._routes[tenant] + urls, redirects + 1
            elif status != 503:
                raise Rejected(body["error"])
        return None

    def _post(self, url, count):
        url = urllib.parse.urlsplit(url)
        query = dict(urllib.parse.parse_qsl(url.query, keep_blank_values=True), count=count)
        if self._tls:
            # A machine restored from a snapshot would repeat OpenSSL's random numbers, and could be replayed an old answer.
            ssl.RAND_add(os.urandom(32), 32)
            connection = http.client.HTTPSConnection(url.netloc, timeout=ATTEMPT_SECONDS, context=self._tls)
        else:
            connection = http.client.HTTPConnection(url.netloc, timeout=ATTEMPT_SECONDS)
        try:
            connection.request("POST", f"{url.path}?{urllib.parse.urlencode(query)}")
            response = connection.getresponse()
            return response.status, response.getheader("Location"), json.load(response)
        finally:
            connection.close()


def main():
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    client = Client(sys.argv[1].split(","))
    for line in sys.stdin:
        try:
            print(client.reserve(int(line)), flush=True)
        except (Rejected, TimeoutError) as error:
            sys.exit(str(error))


if __name__ == "__main__":
    main()
