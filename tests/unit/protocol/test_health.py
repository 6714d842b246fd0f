import pytest

from protoblend.protocol.admin import NodeSummary
from protoblend.protocol.health import describe_health

STATES = {
    "ready": {"ready": True},
    "silent": {"ready": False},
    "waiting": {"ready": False, "detail": "it waits"},
    "full": {"ready": False, "disk_failure": "no space"},
}


@pytest.mark.parametrize(
    ("states", "title", "expected", "has_advice"),
    [
        ("ready ready ready", "Healthy", "3 of 3 nodes are ready.", False),
        ("ready ready silent", "Degraded", "node3 does not answer.", False),
        ("ready ready full", "Degraded", "node3 is unable to store uploads: no space.", False),
        ("ready full full", "Uploads refused", "node2 and node3 cannot write", False),
        ("ready silent full", "Uploads refused", "and node3 cannot write", True),
        ("waiting silent silent", "No quorum", "node2 and node3 do not answer.", True),
        ("waiting waiting waiting", "No quorum", "node2 and node3 are not ready: it waits.", False),
    ],
)
def test_the_sentences_name_the_cause(states, title, expected, has_advice):
    named_states = {f"node{number}": state for number, state in enumerate(states.split(), 1)}
    fields = {"url": "", "role": "aggregator", "pid": None, "detail": "", "is_voter": True}
    nodes = [NodeSummary(name=name, **fields | STATES[s]) for name, s in named_states.items()]
    silent_names = [name for name, state in named_states.items() if state == "silent"]
    health = describe_health(nodes, silent_names, has_quorum=sum(n.ready for n in nodes) >= 2)
    text = " ".join([health.headline, *health.details])
    assert (health.title, "protoblend recover" in text) == (title, has_advice)
    assert expected in text
