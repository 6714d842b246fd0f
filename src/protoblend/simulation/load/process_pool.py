"""Starts and ends a driver's site processes."""

import asyncio
import math
import multiprocessing
import resource
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess

from protoblend.admin.errors import AdminError
from protoblend.simulation.history.records import ProcessSummary
from protoblend.simulation.load.shared_state import SharedState
from protoblend.simulation.load.site_process import Assignment, run_site_process

_RESERVED_FILE_COUNT = 200


class ProcessPool:
    def __init__(self, process_count: int) -> None:
        self._context = multiprocessing.get_context("spawn")
        self.shared = SharedState(self._context, process_count)
        self._processes: list[tuple[BaseProcess, Connection]] = []
        self._summaries: dict[int, ProcessSummary] = {}

    async def start_processes(self, assignments: list[Assignment]) -> None:
        # Starting a process blocks until it has imported its modules and read its assignment.
        await asyncio.gather(
            *(asyncio.to_thread(self._start_process, assignment) for assignment in assignments)
        )

    def poll_summaries(self) -> list[ProcessSummary] | None:
        """Return every summary once all have arrived. Raises `AdminError` if a process failed."""
        for index, (process, connection) in enumerate(self._processes):
            if index not in self._summaries and connection.poll():
                try:
                    self._summaries[index] = connection.recv()
                except EOFError:
                    process.join()
                    raise AdminError(
                        f"site process {process.pid} exited with status {process.exitcode}"
                    ) from None
        if len(self._summaries) < len(self._processes):
            return None
        return list(self._summaries.values())

    def kill_processes(self) -> None:
        for process, connection in self._processes:
            process.kill()
            process.join()
            connection.close()

    def _start_process(self, assignment: Assignment) -> None:
        receiver, sender = self._context.Pipe(duplex=False)
        process = self._context.Process(
            target=run_site_process, args=(assignment, self.shared, sender), daemon=True
        )
        with sender:
            process.start()
        self._processes.append((process, receiver))


def validate_file_limit(site_count: int, process_count: int, connections_per_site: float) -> None:
    """Raise `AdminError` if a process would need more sockets than it may open."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    available_count = max(hard_limit - _RESERVED_FILE_COUNT, 1)
    required_process_count = math.ceil(site_count * connections_per_site / available_count)
    if hard_limit != resource.RLIM_INFINITY and process_count < required_process_count:
        raise AdminError(
            f"{site_count} sites need at least {required_process_count} processes, not "
            f"{process_count}, because the limit on open files is {hard_limit} for each"
        )
