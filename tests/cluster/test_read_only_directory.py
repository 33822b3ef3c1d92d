"""A bridge's directory may be read-only, and have no certificates."""

import shutil

from cluster import Cluster
from known_issue import check_promise, mark_known_issue


@mark_known_issue("the certificate authority is derived from the key into a file")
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
    result = reader.run("status", check=False)
    assert result.returncode == 0 or "Read-only file system" in result.stderr
    check_promise(result.returncode == 0, result.stderr)
