"""The Debian package and scripts/install.sh, used outside the checkout by an ordinary user."""

import os
import re
import shlex
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from cluster import EXECUTABLE, REPOSITORY_DIRECTORY, Cluster, finish_traffic, wait_until

pytestmark = pytest.mark.skipif(
    EXECUTABLE != (REPOSITORY_DIRECTORY / "build/release/flowring").resolve(),
    reason="only the release build is installed",
)

IS_ROOT = os.geteuid() == 0
USER_PREFIX = ("setpriv", "--reuid=nobody", "--regid=nogroup", "--clear-groups") if IS_ROOT else ()


def run_command(*arguments, **options):
    return subprocess.check_output(arguments, text=True, **options).strip()


def run_script(path, *arguments):
    """The lock keeps parallel pytest workers from building in one directory at the same time."""
    return run_command("flock", path.parent, path, *arguments)


@pytest.fixture(scope="module")
def public_directory():
    """Unlike tmp_path, other users can enter it."""
    with tempfile.TemporaryDirectory() as name:
        os.chmod(name, 0o755)
        yield Path(name)


@pytest.fixture
def user_directory(public_directory):
    directory = Path(tempfile.mkdtemp(dir=public_directory))
    if IS_ROOT:
        shutil.chown(directory, "nobody")
    return directory


@pytest.fixture(scope="module")
def package_prefix(public_directory):
    package_path = run_script(REPOSITORY_DIRECTORY / "scripts/package.sh", public_directory)
    assert "libssl3" in run_command("dpkg-deb", "--field", package_path, "Depends")
    run_command("dpkg-deb", "--extract", package_path, public_directory / "root")
    return public_directory / "root/usr"


@pytest.fixture(scope="module")
def source_prefix(public_directory):
    """FLOWRING_TEST_CLONE=1 installs from a fresh clone of HEAD, which takes a whole build."""
    checkout = REPOSITORY_DIRECTORY
    with tempfile.TemporaryDirectory() as clone_directory:
        if os.environ.get("FLOWRING_TEST_CLONE"):
            run_command("git", "clone", REPOSITORY_DIRECTORY.as_uri(), clone_directory)
            checkout = Path(clone_directory)
        run_script(checkout / "scripts/install.sh", public_directory / "prefix")
    return public_directory / "prefix"


@pytest.fixture(params=["package_prefix", "source_prefix"])
def prefix(request):
    return request.getfixturevalue(request.param)


def build_with_pkg_config(prefix, source_path, output_directory):
    [module_path] = prefix.glob("**/pkgconfig/flowring.pc")
    environment = {**os.environ, "PKG_CONFIG_PATH": str(module_path.parent)}
    flags = shlex.split(
        run_command("pkg-config", "--cflags", "--libs", "flowring", env=environment)
    )
    program = output_directory / "decide_packet"
    run_command("cc", source_path, *flags, f"-Wl,-rpath,{module_path.parents[1]}", "-o", program)
    return program


def build_with_cmake(prefix, source_path, output_directory):
    (output_directory / "CMakeLists.txt").write_text(f"""
        cmake_minimum_required(VERSION 3.25)
        project(example C)
        find_package(flowring 0.1 REQUIRED)  # As a program for the first release does.
        add_executable(decide_packet "{source_path}")
        target_link_libraries(decide_packet flowring::client)
    """)
    run_command("cmake", "-GNinja", "-Bout", f"-DCMAKE_PREFIX_PATH={prefix}", cwd=output_directory)
    run_command("cmake", "--build", "out", cwd=output_directory)
    return output_directory / "out/decide_packet"


def test_installed_manual_has_the_pages_that_it_links_to(prefix):
    for page in (prefix / "share/flowring").glob("**/*.md"):
        for target in re.findall(r"\]\(([^):#]+\.md)", page.read_text()):
            assert "journal/" in target or (page.parent / target).is_file(), f"{page}: {target}"


def test_installation_serves_traffic_and_the_c_example(prefix, user_directory, request):
    cluster = Cluster(user_directory / "cluster", USER_PREFIX, prefix / "bin/flowring")
    request.addfinalizer(cluster.close)
    examples = prefix / "share/flowring/examples"
    cluster.run_up("--policy", examples / "mobile_core.nft")
    assert (cluster.directory / "cluster.key").stat().st_uid != 0
    finish_traffic(cluster.start_traffic(1))
    for build_example in (build_with_pkg_config, build_with_cmake):
        program = build_example(prefix, examples / "decide_packet.c", user_directory)
        assert run_command(*USER_PREFIX, program, cluster.directory) == "accept new"


def test_only_the_installed_module_links_dpdk(prefix, tmp_path):
    executable = prefix / "bin/flowring"
    assert "librte" not in run_command("ldd", executable)
    arguments = ("bridge", "--dpdk", "net_null0", "net_null0")
    assert "given twice" in Cluster(tmp_path, executable=executable).run_failing(*arguments)
    without_module = Cluster(tmp_path, executable=shutil.copy(executable, tmp_path))
    assert "cannot load its libraries" in without_module.run_failing(*arguments)


def test_example_daemon_configs_form_a_cluster(package_prefix, user_directory, request):
    # The ports are fixed, so each run takes a loopback address of its own.
    ip_address = "127.{}.{}.{}".format(*os.getpid().to_bytes(3, "big"))
    cluster = Cluster(user_directory, USER_PREFIX, package_prefix / "bin/flowring")
    request.addfinalizer(cluster.close)
    cluster.run("key", "generate", user_directory / "cluster.key")

    def start_daemon(name):
        command = re.sub(r"-\d+$", "", name)
        return cluster.start(command, "--config", user_directory / f"{name}.toml", stderr=None)

    daemons = {}
    for path in (package_prefix / "share/flowring/examples/daemons").iterdir():
        text = path.read_text().replace("127.0.0.1", ip_address).replace("/var/lib/flowring", ".")
        (user_directory / path.name).write_text(text)
        if path.stem != "client":
            daemons[path.stem] = start_daemon(path.stem)

    def are_all_daemons_active():
        pids = {member["pid"] for member in cluster.get_members() if member["state"] == "active"}
        return pids == {daemon.pid for daemon in daemons.values()}

    wait_until(are_all_daemons_active)
    # As Restart=on-failure does, and then as a reboot does.
    for names in (["service-card-2"], list(daemons)):
        for name in names:
            daemons[name].kill()
        for name in names:
            daemons[name].wait()
            daemons[name] = start_daemon(name)
        wait_until(are_all_daemons_active)
        cluster.wait_until_balanced()
        finish_traffic(cluster.start_traffic(1))
    cluster.run("card", "remove", 5)
    assert daemons["interface-card-5"].wait(timeout=60) == 0


def test_systemd_accepts_the_units(package_prefix, tmp_path):
    for path in (package_prefix.parent / "lib/systemd/system").iterdir():
        (tmp_path / path.name).write_text(path.read_text().replace("=/usr/", f"={package_prefix}/"))
    unit_paths = list(tmp_path.iterdir())
    assert len(unit_paths) == 6
    command = ("systemd-analyze", "verify", "--man=no", *unit_paths)
    assert "flowring" not in run_command(*command, stderr=subprocess.STDOUT)


def test_units_outlast_a_drain_and_permit_the_controllers_priority(package_prefix):
    def get_directive(unit_name, name):
        text = (package_prefix.parent / f"lib/systemd/system/{unit_name}.service").read_text()
        return int(text.split(f"\n{name}=")[1].split()[0])

    assert get_directive("flowring", "TimeoutStopSec") > 600
    for unit_name in ("flowring", "flowring-controller"):
        assert get_directive(unit_name, "LimitNICE") == -10


def test_man_page_renders_nested_commands(package_prefix):
    source = run_command("zcat", package_prefix / "share/man/man1/flowring.1.gz")
    command = ["groff", "-man", "-Tascii", "-P-cbu", "-ww"]
    result = subprocess.run(command, input=source + "\n", text=True, capture_output=True)
    assert result.stderr == ""
    for text in ("flowring card set-weight id weight", "--transport auto|udp", "--monitoring"):
        assert text in result.stdout
    assert source.count(".SS \\&flowring conntrack") == 1


@pytest.mark.parametrize("line, expected_words", [
    ("flowring da", ["dashboard"]),
    ("flowring --directory card card re", ["remove", "restart", "resume"]),
    ("flowring up --no-wait --transport ", ["auto", "udp"]),
    ("flowring up --transport=u", ["udp"]),
    ("flowring card add --count 2 --w", ["--weight"]),
    ("flowring conntrack --du", ["--dump"]),
    ("flowring policy load ", []),
])
def test_bash_completion(package_prefix, line, expected_words):
    script = """
        source /usr/share/bash-completion/bash_completion; source "$1"
        COMP_LINE=$2 COMP_POINT=${#2} COMP_WORDS=("${@:3}") COMP_CWORD=$(($# - 3))
        _flowring_complete_word; echo "${COMPREPLY[@]}"
    """
    path = package_prefix / "share/bash-completion/completions/flowring"
    words = line.replace("=", " = ").split(" ")
    assert run_command("bash", "-c", script, "bash", path, line, *words).split() == expected_words


def test_package_has_changelog_and_copyright(package_prefix):
    directory = package_prefix / "share/doc/flowring"
    [package_path] = package_prefix.parents[1].glob("*.deb")
    version = run_command("dpkg-deb", "--field", package_path, "Version").strip()
    assert run_command("zcat", directory / "changelog.gz").startswith(f"flowring ({version}) ")
    assert (directory / "copyright").read_text()
