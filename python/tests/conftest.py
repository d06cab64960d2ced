import os
import uuid
from collections.abc import Iterator

import pytest
from browsing import browser, deep, page, visit  # noqa: F401
from cluster import Cluster, cluster_up, lone_node
from proxy import Proxy

import rootline
from rootline import outbox

# The tests must not pick up the URL or the tokens of a developer's own cluster.
for name in [name for name in os.environ if name.startswith("ROOTLINE_") and name != "ROOTLINE_BIN"]:
    del os.environ[name]


@pytest.fixture(autouse=True, scope="session")
def _cache_paths(tmp_path_factory: pytest.TempPathFactory) -> None:
    """The cache on disk is on, as it is for users, but in a folder of the tests' own."""
    os.environ["ROOTLINE_PATH_CACHE"] = str(tmp_path_factory.mktemp("paths"))


@pytest.fixture(autouse=True)
def _abandon_writers() -> Iterator[None]:
    """The nodes that a test has kept from being saved must not fail pytest's own process."""
    yield
    for each in outbox._open.copy():
        each.abandon()


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    with cluster_up(tmp_path_factory.mktemp("cluster")) as cluster:
        yield cluster


@pytest.fixture(scope="session")
def client(cluster: Cluster) -> rootline.Client:
    return rootline.Client(cluster.url)


@pytest.fixture
def tree(client: rootline.Client) -> rootline.Tree:
    return client.create_tree(f"t-{uuid.uuid4().hex[:12]}", partitions=8)


@pytest.fixture(scope="session")
def has_sql(client: rootline.Client) -> None:
    try:
        client.create_tree("empty").sql("SELECT 1")
    except rootline.BadRequest as error:
        if "built without" not in str(error):
            raise
        pytest.skip(str(error))


@pytest.fixture
def proxy(cluster: Cluster) -> Iterator[Proxy]:
    with Proxy(cluster.url) as proxy:
        yield proxy
        proxy.shutdown()


@pytest.fixture
def guarded_url(cluster: Cluster) -> Iterator[str]:
    """A node with no trees, whose tokens are `read-secret`, `append-secret` and `admin-secret`."""
    tokens = {f"ROOTLINE_{right.upper()}_TOKEN": f"{right}-secret" for right in ("read", "append", "admin")}
    with lone_node(cluster, f"guarded-{uuid.uuid4().hex[:12]}", tokens) as url:
        yield url
