"""Writes the sources in which flowring_next differs from flowring.

Usage: patch_sources.py SOURCE_DIRECTORY OUTPUT_DIRECTORY

If a change of the product breaks a pattern, move the hook to the equivalent line. No hook depends
on the layout of a message. ../CMakeLists.txt lists the same files.
"""

import re
import sys
from pathlib import Path

INCLUDE = (r"^namespace flowring \{", r'#include "next_formats.h"\n\n\g<0>')

# By file: a pattern and the replacement of its first match.
PATCHES = {
    # The minimum stays, because a higher one would require deleting the product's older branches.
    "wire/protocol_version.h": [
        (r"(kMaxProtocolVersion = \d+);", r"\1 + 1;"),
        (r"(kMaxProtocolVersion - kMinProtocolVersion <=) 1", r"\1 2"),
    ],
    "wire/protocol_version.cpp": [],
    # The previous version rejects a log entry that has this name.
    "cluster/settings.cpp": [(
        r'^ *\{"other_timeout_ms",.*\n',
        r'\g<0>{"generic_timeout_ms", &Timeouts::other_ms, kMaxIdleTimeoutMs,'
        r' "The new name of other_timeout_ms", 1, since_protocol_version<kMaxProtocolVersion>()},\n'
    )],
    # Where a member learns of a log entry.
    "cluster/member_agent.cpp": [INCLUDE, (
        r"^ *listener_\.handle_state_change\(",
        r"next_version::record_state(agent_.state_);\n\g<0>",
    )],
    # Where every request and every replicated record leaves its process.
    "transport/transport.cpp": [INCLUDE, (
        r"^bool Transport::send_message\([^{]*\{\n",
        r"\g<0>const auto encoded = next_version::encode_message(parts);\n"
        r"const std::initializer_list<ByteSpan> encoded_parts{encoded};\n"
        r"parts = encoded.empty() ? parts : encoded_parts;\n",
    )],
    # Where a service card takes a message once it has the message's ring version.
    "service/service_card.cpp": [INCLUDE, (
        r"void dispatch_message\([^{]*\{\n",
        r"\g<0>next_version::decode_message(message.bytes, state_);\n",
    )],
}


def main(source_directory: Path, output_directory: Path) -> None:
    for name, replacements in PATCHES.items():
        text = (source_directory / name).read_text()
        for pattern, replacement in replacements:
            text, count = re.subn(pattern, replacement, text, count=1, flags=re.MULTILINE)
            if count == 0:
                sys.exit(f"{__file__}: {name} has no match for pattern={pattern}")
        (output_directory / name).parent.mkdir(parents=True, exist_ok=True)
        (output_directory / name).write_text(text)


if __name__ == "__main__":
    main(*map(Path, sys.argv[1:]))
