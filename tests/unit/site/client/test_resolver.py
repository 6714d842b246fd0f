import asyncio
import socket
import subprocess
import sys

import aiohttp

from protoblend.site.client.resolver import DaemonResolver

PROGRAM = """
import socket, sys, threading
from protoblend import ClusterUnavailableError, SiteClient
socket.getaddrinfo = lambda *arguments, **options: threading.Event().wait()
with SiteClient("bus-17", "token", sys.argv[1], ca=sys.argv[2], state_path=None) as client:
    try:
        client.get_current_round(timeout_seconds=0.5)
    except ClusterUnavailableError:
        print("offline")
"""


async def test_lookup_that_never_returns_does_not_delay_the_exit(cluster):
    url = cluster.urls[0].replace("127.0.0.1", "localhost")
    command = [sys.executable, "-c", PROGRAM, url, cluster.ca_path]
    assert await asyncio.to_thread(subprocess.check_output, command, timeout=60) == b"offline\n"


async def test_addresses_are_those_of_the_default_resolver():
    arguments = "localhost", 7443, socket.AF_UNSPEC
    expected_addresses = await aiohttp.ThreadedResolver().resolve(*arguments)
    assert await DaemonResolver().resolve(*arguments) == expected_addresses
