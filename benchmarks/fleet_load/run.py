"""Enrolls a range of sites and runs their driver. SDK sites run beside the first range."""

import asyncio
import contextlib
import socket
import time
from urllib.parse import urlsplit

import msgspec
import numpy as np

from benchmarks.fleet_load.content import ContentFile
from benchmarks.fleet_load.node_host import sleep_until, wait_for_round
from benchmarks.fleet_load.processes import DriverProcesses, SiteRole, build_driver
from protoblend.admin.client.fleet import FleetClient
from protoblend.protocol.joins import NewJoinToken, create_join_token
from protoblend.protocol.site_settings import SettingsChange
from protoblend.protocol.spaces import SpaceDefinition
from protoblend.simulation.load.options import SimulationOptions
from protoblend.simulation.load.simulation import Simulation
from protoblend.simulation.synthetic_uploads import SPACE

_BUSY_FRACTION = 0.01
_RECONNECT_FRACTION = 0.375
# The setting that the join token gives its sites. The driver checks it in every open round.
_JOIN_CAPACITY = 20
# As long as an agent's definition of 420 columns.
_DEFINITION = SpaceDefinition(SPACE, "columns", "1:" + "0" * 16 + ":" + "A" * 1120)
# Fractions of a round. A rate's window starts after the nodes have computed the previous round.
RATE_WINDOW = 0.4, 0.8


def format_site_id(index):
    return f"load-{index:07d}"


def write_content(arguments, directory):
    """Return the `ContentFile` and each site's template offset, the same on every machine."""
    content_file, offsets_path = ContentFile(directory / "content"), directory / "offsets.npy"
    if not (offsets_path.exists() and content_file.payloads_path.exists()):
        size = "fleet" if arguments.mode == "fleet" else "full"
        offsets = content_file.write_templates(
            arguments.sites, size, arguments.seed, arguments.dimension, arguments.cohorts
        )
        np.save(offsets_path, offsets)
    return content_file, np.load(offsets_path).tolist()


class SiteRun:
    """`node_ports` redirects the driver's connections, and not those of the SDK sites."""

    def __init__(self, arguments, cluster, directory, node_ports=None):
        self._arguments, self._cluster, self._directory = arguments, cluster, directory
        self._node_ports = node_ports or [urlsplit(url).port for url in cluster.urls]
        self._indexes = range(
            *map(int, (arguments.site_range or f"0:{arguments.sites}").split(":"))
        )

    @contextlib.asynccontextmanager
    async def start_sites(self, admin):
        """Yield the first round's number. The SDK sites have finished on exit."""
        arguments = self._arguments
        self._drivers = await self._prepare_drivers(admin)
        if arguments.start_time:
            print(f"enrolled {arguments.start_time - time.time():.0f} s early", flush=True)
        await sleep_until(arguments.start_time)
        async with asyncio.TaskGroup() as tasks:
            first_round = arguments.first_round
            if self._indexes.start == 0:
                # The simulation sets the round interval, and opens the first round.
                simulation = self._create_simulation()
                tasks.create_task(simulation.record_history(self._directory / "history"))
                first_round = await simulation.wait_for_round(0)
            start_time = (await wait_for_round(admin, first_round)).closes_at - arguments.interval
            self._end_time = start_time + arguments.rounds * arguments.interval
            await self._drivers.start_processes(**self._create_options(first_round, start_time))
            yield first_round

    async def finish_sites(self):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(
                self._end_time + self._arguments.blend_timeout - time.time()
            ):
                await self._drivers.wait_until_finished()
        await self._drivers.stop_processes()

    async def _prepare_drivers(self, admin):
        arguments = self._arguments
        start_time = time.monotonic()
        (self._directory / "offsets.npy").unlink(missing_ok=True)
        joins_cluster = arguments.mode == "fleet" and arguments.client != "plain"
        draws = np.random.default_rng(arguments.seed).random(arguments.sites)
        roles = np.where(draws < _BUSY_FRACTION, SiteRole.BUSY, SiteRole.ORDINARY)
        roles[draws > 1 - arguments.join_fraction * joins_cluster] = SiteRole.JOINING
        roles = roles.tolist()
        (self._directory / "definition").write_bytes(msgspec.msgpack.encode(_DEFINITION))
        program, (self._content_file, template_offsets), tokens = await asyncio.gather(
            asyncio.to_thread(build_driver, self._directory),
            asyncio.to_thread(write_content, arguments, self._directory),
            self._create_tokens(admin, roles),
        )
        lines = [
            f"{index} {format_site_id(index)} {token} {template_offsets[index]} {roles[index]}\n"
            for index, token in zip(self._indexes, tokens, strict=True)
        ]
        print(f"prepared in {time.monotonic() - start_time:.0f} s", flush=True)
        return DriverProcesses(program, lines)

    async def _create_tokens(self, admin, roles):
        """Return each site's own token, or the join token."""
        join_token = create_join_token()
        indexes = [index for index in self._indexes if roles[index] != SiteRole.JOINING]
        if join_count := len(self._indexes) - len(indexes):
            await FleetClient(admin).add_join_token(
                NewJoinToken(
                    token=join_token,
                    max_use_count=join_count,
                    lifetime_seconds=86_400,
                    settings=SettingsChange(capacity=_JOIN_CAPACITY),
                )
            )
        tokens = await admin.change_sites(map(format_site_id, indexes))
        return [tokens.get(format_site_id(index), join_token) for index in self._indexes]

    def _create_simulation(self):
        arguments = self._arguments
        return Simulation(
            SimulationOptions(
                cluster_directory=self._cluster.directory,
                site_count=arguments.sdk_sites,
                site_prefix="sdk",
                uploads="fleet",
                round_count=arguments.rounds,
                round_interval_seconds=arguments.interval,
                seed=arguments.seed + 1,
                stall_timeout_seconds=arguments.blend_timeout,
            )
        )

    def _create_options(self, first_round, start_time):
        arguments, is_fleet = self._arguments, self._arguments.mode == "fleet"
        start, end = arguments.interval * np.array(
            (arguments.upload_start, arguments.upload_window) if is_fleet else RATE_WINDOW
        )
        hosts = [urlsplit(url).hostname for url in self._cluster.urls]
        reconnect_indexes = [key for key, name in arguments.faults.items() if name == "reconnect"]
        return {
            "seed": (arguments.seed << 24) + self._indexes.start,
            "node_urls": ",".join(self._cluster.urls),
            "node_hosts": ",".join(hosts),
            "node_addresses": ",".join(map(socket.gethostbyname, hosts)),
            "node_ports": ",".join(map(str, self._node_ports)),
            "ca_path": self._cluster.ca_path,
            "tls_group": arguments.tls_group,
            "content_path": self._content_file.payloads_path,
            "start_time": start_time,
            "first_round": first_round,
            "last_round": first_round + arguments.rounds - 1,
            "interval_seconds": arguments.interval,
            "window_start_seconds": start,
            "window_end_seconds": end,
            "overlap_seconds": arguments.overlap_seconds if is_fleet else 0,
            "uploads_per_site": 0 if is_fleet else arguments.rate * (end - start) / arguments.sites,
            "changed_fraction": {"new": 1, "unchanged": 0}.get(
                arguments.mode, arguments.changed_fraction
            ),
            "replay_fraction": arguments.replay_fraction if is_fleet else 0,
            "poll_seconds": arguments.poll_seconds,
            "client": arguments.client,
            "schedule": arguments.schedule,
            "start_fraction": arguments.start_fraction,
            "join_capacity": _JOIN_CAPACITY,
            "definition_path": self._directory / "definition",
            "connections_per_site": arguments.connections_per_site,
            "reconnect_fraction": _RECONNECT_FRACTION,
            "reconnect_rounds": ",".join(str(first_round + key) for key in reconnect_indexes),
        }
