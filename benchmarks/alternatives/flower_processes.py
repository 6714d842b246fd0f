"""The server and client processes of Flower in flower_round.py.

They use bidirectional gRPC streams, the one Flower transport that pushes instead of polling.
Arrays travel as raw bytes, which is faster than Flower's NumPy serialization.
"""

import contextlib
import gc
import logging
import os
import threading
import time

# Flower reads this when it is imported.
os.environ["FLWR_TELEMETRY_ENABLED"] = "0"

import numpy as np
from flwr.client import Client, start_client
from flwr.common import Code, EvaluateIns, EvaluateRes, FitIns, FitRes, Parameters, Status
from flwr.compat.server.grpc_bidi.grpc_server import start_grpc_server
from flwr.server import Server, SimpleClientManager
from flwr.server.strategy import FedAvg
from kernel import blend_with_numpy
from threadpoolctl import threadpool_limits

from protoblend.config.cluster import DEFAULT_FILES
from protoblend.protocol.limits import CLASS_COUNT

DIMENSION = 256
OK_STATUS = Status(Code.OK, "")
logging.getLogger("flwr").setLevel(logging.ERROR)


class FedApaStrategy(FedAvg):
    """The fit step collects the uploads, and the evaluate step delivers each client's blend."""

    def configure_fit(self, server_round, parameters, client_manager):
        return [(client, FitIns(parameters, {})) for client in client_manager.all().values()]

    def aggregate_fit(self, server_round, results, failures):
        self.uploaded_time = time.monotonic()
        prototypes = np.zeros((len(results), CLASS_COUNT, DIMENSION), np.float32)
        is_present = np.zeros((len(results), CLASS_COUNT), bool)
        for index, (_, result) in enumerate(results):
            class_bytes, rows = result.parameters.tensors
            classes = np.frombuffer(class_bytes, np.uint8)
            prototypes[index, classes] = np.frombuffer(rows, "<f4").reshape(-1, DIMENSION)
            is_present[index, classes] = True
        self._instructions = [
            (client, EvaluateIns(Parameters([blend.tobytes()], "raw"), {}))
            for (client, _), blend in zip(
                results, blend_with_numpy(prototypes, is_present), strict=True
            )
        ]
        return None, {}

    def configure_evaluate(self, server_round, parameters, client_manager):
        return self._instructions

    def aggregate_evaluate(self, server_round, results, failures):
        return None, {}


class SiteClient(Client):
    """Reads its upload from `uploads`, and puts (arrival time, blend) into `blends`."""

    def __init__(self, site_id, uploads, blends):
        self._site_id, self._uploads, self._blends = site_id, uploads, blends

    def fit(self, ins):
        upload = self._uploads[self._site_id]
        tensors = [bytes(upload.classes), upload.prototypes]
        return FitRes(OK_STATUS, Parameters(tensors, "raw"), sum(upload.sample_counts), {})

    def evaluate(self, ins):
        blend = np.frombuffer(ins.parameters.tensors[0], "<f4").reshape(CLASS_COUNT, DIMENSION)
        self._blends[self._site_id] = time.monotonic(), blend
        return EvaluateRes(OK_STATUS, 0.0, 1, {})


def run_server(pipe, address, cluster, client_count, server_cores):
    """Run one round for each (cores, worker_count) received. It uses a node's certificate."""
    pin_threads(server_cores)
    bundle_directory = cluster.get_bundle_directory(cluster.nodes[0].name)
    names = DEFAULT_FILES.ca_certificate, DEFAULT_FILES.server_certificate, DEFAULT_FILES.server_key
    certificates = tuple((bundle_directory / name).read_bytes() for name in names)
    manager, strategy = SimpleClientManager(), FedApaStrategy()
    server = Server(client_manager=manager, strategy=strategy)
    # `start_server` makes the same call, with a fixed limit of 1,000 clients.
    grpc_server = start_grpc_server(manager, address, client_count, certificates=certificates)
    pipe.send("listening")
    manager.wait_for(client_count)
    gc.freeze()
    pipe.send("connected")
    try:
        while True:
            cores, worker_count = pipe.recv()
            server.set_max_workers(worker_count)
            with threadpool_limits(len(cores)):
                pin_threads(cores)
                start_time = time.monotonic()
                server.fit_round(1, timeout=None)
                server.evaluate_round(1, timeout=None)
            pipe.send((start_time, strategy.uploaded_time))
    finally:
        grpc_server.stop(grace=0)


def run_clients(pipe, address, cluster, site_ids):
    """Run a client thread for each site. Alternately receive uploads and send back blends."""
    uploads, blends = {}, {}
    for site_id in site_ids:
        options = {
            "server_address": address,
            "client": SiteClient(site_id, uploads, blends),
            "root_certificates": cluster.ca_path.read_bytes(),
        }
        threading.Thread(target=start_client, kwargs=options, daemon=True).start()
    gc.freeze()
    while True:
        uploads.update(pipe.recv())
        blends.clear()
        pipe.send("ready")
        pipe.recv()
        pipe.send(blends)


def pin_threads(cores):
    for thread_id in os.listdir("/proc/self/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread_id), cores)
