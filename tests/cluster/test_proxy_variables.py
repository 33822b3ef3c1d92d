"""The cluster's processes reach each other directly, whatever the environment says."""

import pytest


@pytest.mark.parametrize("name", ["https_proxy", "HTTPS_PROXY"])
def test_etcd_ignores_a_proxy(namespace_prefix, create_cluster, name):
    # Nothing listens on this port of the private namespace. Go exempts loopback destinations.
    cluster = create_cluster((*namespace_prefix, "env", "--unset=no_proxy", "--unset=NO_PROXY",
                              f"{name}=http://127.0.0.1:3128"))
    cluster.run_up("--metadata-store", "etcd", "--address", "192.0.2.1", "--timeout", 60)
    assert cluster.get_status()["store_available"]
