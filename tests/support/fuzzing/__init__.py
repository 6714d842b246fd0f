"""Fuzz targets for every decoder: seed inputs, and a check that must hold for any bytes.

`tests/unit/test_decoders.py` runs them briefly. For a coverage-guided run, install atheris and run
`python -m tests.support.fuzzing TARGET -max_total_time=60 -rss_limit_mb=1024`.
"""

import importlib


def load_targets():
    """Import the targets only now, so that a fuzzer can instrument the decoders first."""
    names = ("protocol", "frontend", "http_client", "storage", "commit_record", "files", "csi")
    names += ("etcd_wal",)
    modules = [importlib.import_module(f"{__name__}.{name}") for name in names]
    return {name: target for module in modules for name, target in module.TARGETS.items()}
