"""What a fuzzer needs to test one decoder."""

from collections.abc import Callable
from typing import NamedTuple


class Target(NamedTuple):
    seeds: list[bytes]
    # Asserts what must hold for any input, and returns whether the input was accepted.
    check: Callable[[bytes], bool]
    # The number of mutations in the seeded run.
    input_count: int = 3000
