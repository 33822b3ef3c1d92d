"""A bridge's directory may be read-only, and have no certificates."""

import shutil

from cluster import Cluster


def test_read_only_directory_needs_no_certificate(namespace_prefix, create_cluster, tmp_path):
    cluster = create_cluster(namespace_prefix)
    cluster.run_up()
    directory = tmp_path / "bridge"
    directory.mkdir()
    for name in ("client.toml", "cluster.key", "host.json"):
        shutil.copy(cluster.directory / name, directory)
    script = 'mount --bind -o ro "$0" "$0" && exec "$@"'
    reader = Cluster(directory, (*namespace_prefix, "unshare", "-m", "sh", "-c", script, directory))
    reader.run("conntrack", "-L")
    reader.run("status")
