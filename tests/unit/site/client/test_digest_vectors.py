import json
import subprocess
from pathlib import Path

import pytest

from protoblend.protocol.messages import JSON_MEDIA_TYPE
from protoblend.protocol.uploads import compute_upload_digest, decode_upload, encode_canonical

ROOT = Path(__file__).parents[4]
VECTORS = json.loads((ROOT / "docs/vectors/canonical-digest.json").read_text())["vectors"]


@pytest.mark.parametrize("vector", VECTORS, ids=lambda vector: vector["name"])
def test_protocol_matches_vector(vector):
    upload = decode_upload(json.dumps(vector["upload"]).encode(), JSON_MEDIA_TYPE)
    assert encode_canonical(upload).hex() == vector["canonical_hex"]
    assert compute_upload_digest(upload) == vector["digest"]


def test_nodejs_example_matches_every_vector():
    script = f"""
        import {{ computeDigest }} from "{(ROOT / "examples/node_client.mjs").as_uri()}";
        for (const vector of {json.dumps(VECTORS)}) console.log(computeDigest(vector.upload));
    """
    output = subprocess.check_output(["node", "--input-type=module"], input=script, text=True)
    assert output.split() == [vector["digest"] for vector in VECTORS]
