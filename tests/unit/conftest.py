import pytest

from tests.support.scripted import ScriptedCluster


@pytest.fixture
async def cluster(tmp_path):
    async with ScriptedCluster(tmp_path, upload_retention_rounds=2) as cluster:
        yield cluster
