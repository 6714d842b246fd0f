"""The order in which a site tries nodes. No I/O."""

import contextlib
import math
import random
import time
from collections.abc import Sequence
from urllib.parse import urlsplit

# How long a node that did not answer ranks last, unless it answers sooner.
SUSPECT_SECONDS = 30.0
# For this long after a shed handshake, other sites may still need one for their blend.
OVERLOAD_SECONDS = 60.0
# A handshake costs a node about this many times as much as a blend.
_HANDSHAKE_COST_FACTOR = 4


def parse_node_url(url: str) -> str:
    """Return `url` without a trailing slash. Raises `ValueError` unless it is an HTTPS base URL."""
    url = url.strip().rstrip("/")
    with contextlib.suppress(ValueError):
        parts = urlsplit(url)
        has_extras = parts.query or parts.fragment or parts.username is not None
        if parts.scheme == "https" and parts.hostname and parts.port != 0 and not has_extras:
            return url
    raise ValueError(f"node URL {url!r} must have the form https://HOST[:PORT]")


class NodeRanking:
    """Ranks connected nodes first and suspect ones last. Among equals, the owner is first."""

    def __init__(self, urls: str | Sequence[str]) -> None:
        entries = urls.split(",") if isinstance(urls, str) else urls
        self._configured_urls = [parse_node_url(url) for url in entries if url.strip()]
        if not self._configured_urls:
            raise ValueError("urls must name at least one node")
        # Sites that share a configuration must not all start with the same node.
        random.shuffle(self._configured_urls)
        self.owner_urls: list[str] = []
        # How long a round's blends usually take, which measures the fleet against its cluster.
        self.expected_blend_seconds = 0.0
        # The owners of an earlier run. They rank last, in case every configured node is gone.
        self._saved_urls: list[str] = []
        self._failed_at: dict[str, float] = {}
        # Of any node. Unlike `_failed_at`, it stays when the node answers again.
        self.latest_failure_time = -math.inf
        self._overload_time = -math.inf
        self._answered_at: dict[str, float] = {}

    def rank_nodes(self) -> list[str]:
        urls = dict.fromkeys(self.owner_urls + self._configured_urls + self._saved_urls)
        return sorted(urls, key=self._get_rank)

    def _get_rank(self, url: str) -> tuple[bool, bool, float]:
        """Among many silent nodes, those that were tried longest ago must come first."""
        if self.is_suspect(url):
            return True, True, 0.0
        return False, not self.is_connected(url), self._failed_at.get(url, -math.inf)

    def export_urls(self) -> tuple[list[str], list[str]]:
        """Return the configured URLs, and the other ones that a restart should know."""
        learned_urls = set(self.owner_urls or self._saved_urls) - set(self._configured_urls)
        return sorted(self._configured_urls), sorted(learned_urls)

    def import_urls(self, configured_urls: list[str], learned_urls: list[str]) -> None:
        """With other configured URLs, the site may have moved to another cluster."""
        if configured_urls == sorted(self._configured_urls):
            self._saved_urls = learned_urls

    def is_suspect(self, url: str) -> bool:
        return time.monotonic() - self._failed_at.get(url, -math.inf) < SUSPECT_SECONDS

    def list_unconnected_owners(self) -> list[str]:
        return [url for url in self.owner_urls if not self.is_connected(url)]

    def get_suspect_seconds(self) -> float:
        """Return the time until the latest failure of any node is `SUSPECT_SECONDS` old."""
        return max(0, self.latest_failure_time + SUSPECT_SECONDS - time.monotonic())

    def get_reconnection_seconds(self) -> float:
        """Return an estimate of the time that the cluster needs for one handshake of each site."""
        return _HANDSHAKE_COST_FACTOR * self.expected_blend_seconds

    def get_overload_seconds(self) -> float:
        """Return the time until the latest shed handshake is `OVERLOAD_SECONDS` old."""
        return max(0, self._overload_time + OVERLOAD_SECONDS - time.monotonic())

    def get_idle_seconds(self, url: str) -> float:
        """Return the time since the node last answered on a connection that is still open."""
        return time.monotonic() - self._answered_at.get(url, -math.inf)

    def is_connected(self, url: str) -> bool:
        return url in self._answered_at

    def record_connection(self, url: str) -> None:
        self._failed_at.pop(url, None)
        self._answered_at[url] = time.monotonic()

    def record_answer(self, url: str, owners_header: str | None) -> None:
        self.record_connection(url)
        if owners_header:
            with contextlib.suppress(ValueError):
                self.owner_urls = [parse_node_url(entry) for entry in owners_header.split(",")]

    def record_failure(self, url: str) -> None:
        self._failed_at[url] = self.latest_failure_time = time.monotonic()
        self.record_disconnection(url)

    def record_disconnection(self, url: str) -> None:
        self._answered_at.pop(url, None)

    def record_overload(self) -> None:
        self._overload_time = time.monotonic()

    def forget_connections(self, kept_urls: Sequence[str] = ()) -> None:
        self._answered_at = {url: at for url, at in self._answered_at.items() if url in kept_urls}
