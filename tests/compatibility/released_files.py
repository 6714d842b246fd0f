"""Writes `released-VERSION.tar.xz` with a released version, through its commands and HTTP API.

    python -m tests.compatibility.released_files VERSION

The archive's keys and tokens belong to throwaway loopback clusters.

| Member | Contents |
|---|---|
| `replicated/`, `embedded/` | Stopped clusters of three nodes and of one, with an open round |
| `NAME.json` | That cluster's tokens, receipts and blends |
| `backup.zip`, `STRATEGY.zip` | A backup of `replicated`, and an export for each strategy |
| `agents.zip` | From 0.2.0 on: an export of a round of the agents |
| `encoder.npz`, `model.npz` | An encoder that is not the default; from 0.2.0 on, a saved model |
| `sites/SITE_ID/` | The state directories of agents of `embedded` |
"""

import contextlib
import json
import subprocess
import sys
import tarfile
import tempfile
from pathlib import Path

import numpy as np

from protoblend.admin.provisioning.launcher import LocalCluster
from tests.support.cluster import MANUAL_ROUND_SECONDS, run_cli
from tests.support.operations import call_until_answered, send_uploads
from tests.support.released import create_released_environment

STRATEGIES = ["peer", "fedapa", "fedproto"]
# etcd stores its members' ports, so they are fixed. They lie below those of other local clusters.
PORTS = {
    "0.1.0": {"replicated": [11100, 11104, 11108], "embedded": [11112]},
    "0.2.0": {"replicated": [11116, 11120, 11124], "embedded": [11128]},
    "0.3.0": {"replicated": [11132, 11136, 11140], "embedded": [11144]},
    "0.3.1": {"replicated": [11148, 11152, 11156], "embedded": [11160]},
    "0.4.0": {"replicated": [11164, 11168, 11172], "embedded": [11176]},
}
FEATURE_COUNT = 12
# Each agent's labelled counts, and its encoder file.
AGENTS = {
    "low": ([0, 1, 2, 3, 4], None),
    "high": ([0, 1, 2, 3, 4, 5], None),
    "unlabelled": ([], None),
    "encoded": ([0, 1, 2, 3, 4], "encoder.npz"),
}
_WRITE_ENCODER = f"""
import numpy as np, protoblend, sys
weights = np.random.default_rng(0).normal(size=({FEATURE_COUNT}, 8))
protoblend.Encoder(weights, np.ones(8), "projection").save(sys.argv[1])
"""
_WRITE_MODEL = f"""
import json, protoblend, sys
model = protoblend.SiteModel(protoblend.create_encoder({FEATURE_COUNT}))
model.add_samples(*json.loads(sys.argv[2]))
model.save(sys.argv[1])
"""


def get_archive_path(version):
    return Path(__file__).with_name(f"released-{version}.tar.xz")


def generate_features(counts, seed):
    signal = 10 + np.outer(counts, np.linspace(1, 2, FEATURE_COUNT))
    return signal + np.random.default_rng(seed).normal(0, 0.2, signal.shape)


def format_rows(counts, seed, *, is_labelled):
    """Return the agent's input, with one row for each of `counts`."""
    lines = [",".join(["time", *(f"f{index}" for index in range(FEATURE_COUNT)), "label"])]
    for index, (count, row) in enumerate(zip(counts, generate_features(counts, seed), strict=True)):
        time = 1_790_000_000 + 10_000 * seed + index
        lines.append(",".join(map(str, [time, *row.round(3), count if is_labelled else ""])))
    return "\n".join(lines) + "\n"


def format_labelled_rows(site_id):
    return format_rows(AGENTS[site_id][0] * 7, list(AGENTS).index(site_id), is_labelled=True)


def list_agent_arguments(cluster, site_id, state_directory, encoder_path=None):
    return [
        *("site", "run", "--site-id", site_id, "--ca", cluster.ca_path, "--state", state_directory),
        *("--url", ",".join(cluster.urls), "--tag", "room_type=bus", "--tag", "hardware=ap-1"),
        *(("--encoder", encoder_path) if encoder_path else ()),
    ]


def run_released_cli(version, *arguments, token="", **options):
    return run_cli(
        *arguments, env=create_released_environment(version, PROTOBLEND_TOKEN=token), **options
    )


@contextlib.contextmanager
def _run_released_cluster(version, directory):
    hosts = [f"--host=127.0.0.1:{port}" for port in PORTS[version][directory.name]]
    run_released_cli(
        version, "cluster", "init", directory, *hosts, "--round-interval", MANUAL_ROUND_SECONDS
    )
    local = LocalCluster(directory)
    try:
        for name in local.node_names:
            local.start_node(name, create_released_environment(version))
        local.wait_until_ready()
        yield local.cluster
    finally:
        local.stop()


def _change_sites(version, cluster, action, *site_ids):
    arguments = "sites", action, "--cluster", cluster.directory, "--json", *site_ids
    return json.loads(run_released_cli(version, *arguments).stdout)


def _close_round(version, cluster):
    run_released_cli(version, "rounds", "close", "--cluster", cluster.directory)


def _add_operators(version, cluster):
    arguments = "operators", "add", "--cluster", cluster.directory
    return {
        name: run_released_cli(version, *arguments, name, "--role", role).stdout.strip()
        for name, role in (("ana", "admin"), ("bo", "viewer"))
    }


def _run_agents(version, cluster, directory):
    tokens = _change_sites(version, cluster, "enroll", *AGENTS)
    # The second start fetches the blend of the first.
    for _ in range(2):
        for site_id, (_, encoder_name) in AGENTS.items():
            encoder_path = encoder_name and directory / encoder_name
            state_directory = directory / "sites" / site_id
            arguments = list_agent_arguments(cluster, site_id, state_directory, encoder_path)
            run_released_cli(
                version, *arguments, token=tokens[site_id], input=format_labelled_rows(site_id)
            )
        _close_round(version, cluster)
    return tokens


def _run_rounds(version, cluster):
    """Run one round of each strategy, with sites of its own, and leave one round open."""
    refused_tokens = _change_sites(version, cluster, "enroll", "revoked", "rotated")
    _change_sites(version, cluster, "revoke", "revoked")
    tokens, receipts, blends = _change_sites(version, cluster, "rotate", "rotated"), [], {}
    for strategy in STRATEGIES:
        site_tokens = _change_sites(
            version, cluster, "enroll", *(f"{strategy}-{n}" for n in range(6))
        )
        _change_sites(version, cluster, "exclude", f"{strategy}-0")
        run_released_cli(
            version, "settings", "set", "--cluster", cluster.directory, "--strategy", strategy
        )
        _close_round(version, cluster)
        for sequence in (1, 2):
            receipts += send_uploads(cluster, site_tokens, sequence, {"room_type": "bus"})
        _close_round(version, cluster)
        for site_id, token in site_tokens.items():
            path = f"/v1/sites/{site_id}/blend"
            status, blends[site_id] = call_until_answered(cluster, token, "GET", path)
            assert status == 200
        tokens |= site_tokens
    return {
        "operator_tokens": _add_operators(version, cluster) if version != "0.1.0" else {},
        "tokens": tokens,
        "refused_tokens": refused_tokens,
        "receipts": receipts,
        "open_round_receipts": send_uploads(cluster, {"rotated": tokens["rotated"]}),
        "blends": blends,
    }


def write_released_files(version, directory):
    command = [sys.executable, "-c", _WRITE_ENCODER, directory / "encoder.npz"]
    subprocess.run(command, env=create_released_environment(version), check=True)
    labels = AGENTS["low"][0] * 7
    samples = json.dumps([generate_features(labels, seed=0).tolist(), labels])
    command = [sys.executable, "-c", _WRITE_MODEL, directory / "model.npz", samples]
    subprocess.run(command, env=create_released_environment(version), check=True)
    with _run_released_cluster(version, directory / "embedded") as cluster:
        record = {"agent_tokens": _run_agents(version, cluster, directory)} | _run_rounds(
            version, cluster
        )
        # Only the blends of a site model have a settings digest and fleet deviations.
        output = "--round", 2, "--output", directory / "agents.zip"
        run_released_cli(version, "rounds", "export", "--cluster", cluster.directory, *output)
        (directory / "embedded.json").write_text(json.dumps(record))
    with _run_released_cluster(version, directory / "replicated") as cluster:
        record = _run_rounds(version, cluster)
        (directory / "replicated.json").write_text(json.dumps(record))
        run_released_cli(
            version, "backup", directory / "backup.zip", "--cluster", cluster.directory
        )
        for strategy in STRATEGIES:
            run_released_cli(
                version,
                *("rounds", "export", "--cluster", cluster.directory),
                *("--round", record["blends"][f"{strategy}-0"]["round"]),
                *("--output", directory / f"{strategy}.zip"),
            )


def _filter_member(member):
    is_temporary = Path(member.name).name == "logs" or member.name.endswith(".tmp")
    return None if is_temporary else member


if __name__ == "__main__":
    (version,) = sys.argv[1:]
    with tempfile.TemporaryDirectory() as name:
        write_released_files(version, Path(name))
        with tarfile.open(get_archive_path(version), "w:xz") as archive:
            archive.add(name, ".", filter=_filter_member)
