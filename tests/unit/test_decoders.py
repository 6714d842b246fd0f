"""A quick, seeded run of every fuzz target."""

import random

import msgspec
import pytest

from tests.support.fuzzing import load_targets
from tests.support.fuzzing.protocol import (
    BLEND,
    BLEND_WITH_DEVIATIONS,
    check_applied_blend,
    check_blend_response,
)

TARGETS = load_targets()


def mutate_bytes(generator, seed):
    data = bytearray(seed)
    for _ in range(generator.choice([1, 1, 2, 5])):
        start, size = generator.randrange(len(data) + 1), generator.choice([1, 1, 1, 4, 16])
        source = generator.randrange(len(seed))
        replacements = [b"", b"\xff" * size, generator.randbytes(size), seed[source:][:size]]
        data[start : start + generator.choice([0, size, size])] = generator.choice(replacements)
    return bytes(data)


@pytest.mark.parametrize("name", TARGETS)
def test_a_damaged_input_is_refused_or_consistent(name):
    seeds, check, input_count = TARGETS[name]
    assert all(map(check, seeds))
    generator = random.Random(name)
    inputs = {mutate_bytes(generator, generator.choice(seeds)) for _ in range(input_count)}
    accepted_count = sum(map(check, sorted(inputs.difference(seeds))))
    assert accepted_count >= 10


@pytest.mark.parametrize(
    "changes", [{"prototypes": bytes(12)}, {"support": (3.0,)}, {"classes": (), "support": ()}]
)
def test_the_sdk_refuses_a_blend_whose_fields_differ_in_length(changes):
    blend = msgspec.structs.replace(BLEND, **changes)
    assert not check_blend_response(msgspec.msgpack.encode(blend))


@pytest.mark.parametrize("changes", [{"support": (1e-308, 9.5)}, {"classes": (0, 2**63)}])
def test_a_site_counts_after_a_blend_with_an_extreme_value(changes):
    blend = msgspec.structs.replace(BLEND_WITH_DEVIATIONS, **changes)
    assert check_applied_blend(msgspec.msgpack.encode(blend))
