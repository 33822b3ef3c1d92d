"""Fails if a layout on the wire or in the log has changed without its version.

layouts/ has one file for the transport version and one for each supported protocol version. Each
lists field offsets, enumerators, flags, Protocol Buffers fields, setting names and sample
encodings. --update writes the files of the newest versions, unless those are released.
"""

import argparse
import difflib
import subprocess
import sys
import tempfile
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from google.protobuf import descriptor_pb2

DIRECTORY = Path(__file__).resolve().parent
PROTO_DIRECTORY = DIRECTORY.parents[1] / "src/cluster"
UPDATE_COMMAND = "cmake --build build/release --target update_protocol_layouts"


def read_output(*command: object) -> list[str]:
    return subprocess.run(list(map(str, command)), check=True, text=True,
                          stdout=subprocess.PIPE).stdout.splitlines()


def describe_message(prefix: str, message: descriptor_pb2.DescriptorProto) -> Iterator[str]:
    for field in message.field:
        label = "repeated " if field.label == field.LABEL_REPEATED else ""
        type_name = field.type_name or field.Type.Name(field.type).lower()
        short_name = type_name.removeprefix(".flowring.proto.").removeprefix("type_")
        yield f"{prefix}.{message.name}.{field.name} = {field.number} type={label}{short_name}"
    for nested_message in message.nested_type:
        yield from describe_message(f"{prefix}.{message.name}", nested_message)


def describe_proto_files() -> list[str]:
    with tempfile.NamedTemporaryFile() as output:
        read_output("protoc", f"-I{PROTO_DIRECTORY}", f"-o{output.name}",
                    *PROTO_DIRECTORY.glob("*.proto"))
        files = descriptor_pb2.FileDescriptorSet.FromString(output.read()).file
    return [line for file in files for message in file.message_type
            for line in describe_message("proto", message)]


def describe_build(program: Path) -> dict[str, set[str]]:
    """Returns the lines of each scope."""
    lines = read_output("gdb", "-nx", "-batch", "-readnow", "-x", DIRECTORY / "gdb_layouts.py",
                        program)
    if lines[-1:] != ["complete"]:  # GDB's exit status ignores an exception.
        sys.exit("gdb_layouts.py failed")
    scopes = defaultdict(set, protocol=set(describe_proto_files()))
    for line in lines[:-1] + read_output(program):
        scope, description = line.split(" ", 1)
        scopes[scope].add(description)
    return scopes


def check_newest_version(path: Path, lines: set[str], release: str, updates: bool) -> list[str]:
    """The first line of `path` has the project's version at the time of the file's creation."""
    header = f"# Can change until the release after {release}."
    old_header, *expected_lines = path.read_text().splitlines() if path.exists() else [header]
    if set(expected_lines) == lines:
        return []
    if updates and old_header == header:
        path.write_text("\n".join([header, *sorted(lines), ""]))
        return []
    advice = (f"That version is unreleased, so run `{UPDATE_COMMAND}`." if old_header == header
              else 'That version is released: see "Versions" in docs/protocol.md.')
    return [*difflib.unified_diff(expected_lines, sorted(lines), path.name, "build", n=0,
                                  lineterm=""), advice]


def check_previous_version(path: Path, scopes: dict[str, set[str]]) -> list[str]:
    """The build must keep its layouts, except for reserved fields, and its settings."""
    expected_lines = {line for line in path.read_text().splitlines()[1:] if ".reserved" not in line}
    return [*(f"{path.name} is still supported, but the build lacks: {line}"
              for line in sorted(expected_lines - scopes["protocol"])),
            *(f"{line} is not in {path.name}, so it needs a first_protocol_version"
              for line in sorted(scopes["min_protocol"] - expected_lines))]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the build of protocol_samples.cpp")
    parser.add_argument("release", help="the project's version")
    parser.add_argument("--update", action="store_true")
    arguments = parser.parse_args()
    scopes = describe_build(arguments.program)
    transport_version, min_version, max_version = scopes["versions"].pop().split()
    errors = []
    for scope, version in (("transport", transport_version), ("protocol", max_version)):
        errors += check_newest_version(DIRECTORY / f"layouts/{scope}-{version}.txt", scopes[scope],
                                       arguments.release, arguments.update)
    if min_version != max_version:
        errors += check_previous_version(DIRECTORY / f"layouts/protocol-{min_version}.txt", scopes)
    sys.exit("\n".join(errors) or None)


if __name__ == "__main__":
    main()
