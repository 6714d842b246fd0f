"""The test's side of `injection/sitecustomize.py`."""

import json
import os
from pathlib import Path

from tests.support.cluster import wait_until

_INJECTION_DIRECTORY = Path(__file__).with_name("injection")


class Injector:
    """Controls the faults of one process, across its restarts."""

    def __init__(self, directory):
        self._control_path = directory / "control.json"
        self._event_directory = directory / "events"
        self._event_directory.mkdir(parents=True)
        (temporary_directory := directory / "tmp").mkdir()
        search_path = [str(_INJECTION_DIRECTORY), os.environ.get("PYTHONPATH")]
        self.environment = {
            "PYTHONPATH": os.pathsep.join(filter(None, search_path)),
            "OPENBLAS_NUM_THREADS": "1",
            "TMPDIR": str(temporary_directory),
            "FAULT_CONTROL_PATH": str(self._control_path),
            "FAULT_EVENT_DIRECTORY": str(self._event_directory),
        }
        self.set_faults()

    def set_faults(self, **faults):
        """Replace the active faults. Without arguments, end them all."""
        temporary_path = self._control_path.with_suffix(".tmp")
        temporary_path.write_text(json.dumps(faults))
        temporary_path.replace(self._control_path)

    async def inject_faults(self, **faults):
        """Set `faults` in the running process, and wait until each has taken effect."""
        for name in faults:
            (self._event_directory / name).unlink(missing_ok=True)
        self.set_faults(**faults)
        await wait_until(lambda: all(map(self.was_triggered, faults)))

    def was_triggered(self, name):
        return (self._event_directory / name).exists()
