"""Runs inside GDB, and prints the wire's types and constants as "SCOPE DESCRIPTION" lines."""

import re

import gdb

# By file: a pattern for the names that it contributes, without their namespace. The type of a field
# needs no entry. A name that matches in both scopes belongs to the first.
SELECTIONS = {
    "transport": {
        "cluster/control_channel.cpp": "k.*SegmentFlag",
        "cluster/inspection_messages.h": "CardListHeader",
        "transport/link.h": "kMaxLinkMessageSize",
        "transport/relay/envelope.h": "EnvelopeHeader",
        "transport/relay/envelope_codec.cpp": ".*",
        "transport/relay/relay_link.h": "RelayMessageHeader|RouteNotice",
        "transport/shared_memory/handshake.h": "LinkHello",
        "transport/shared_memory/message_queue.h": "kQueueBlock.*",
        "transport/shared_memory/node_status.h": "NodeStatus|kLinksPerDoorbell",
        "transport/shared_memory/queue_publisher.h": "QueueEntryHeader|kQueueLineSize",
        "transport/shared_memory/shared_memory_link.h": "LinkMemory",
        "transport/udp/frame.h": "FrameHeader|kFrameMagic|kFrameTagSize",
        "transport/udp/reliable_link.h": "SegmentHeader",
        "transport/udp/stream.h": "Segment(Acknowledgement|PartHeader)|k.*",
        "wire/client_handshake.h": ".*",
        "wire/message.h": "MessageHeader|Channel|kMaxMessageSize",
    },
    "protocol": {
        "cluster/address_scan_messages.h": "Address.*|ScannedPartition",
        "cluster/command_history.h": "CommandScope|CommandRecord::State",
        "cluster/flow_log_messages.h": "FlowLog.*",
        "cluster/flow_record.h": "Flow.*|EndReason|LoggedPacket",
        "cluster/inspection_messages.h": ".*",
        "cluster/member.h": "MemberRole|MemberState|SuspicionCause|kFirstEmbeddedCardId",
        "cluster/partition_step.h": "StepKind",
        "conntrack/address_set.h": "AddressPrefix",
        "conntrack/loaded_record.h": "LoadedRecord",
        "conntrack/record.h": "RecordValue",
        "conntrack/result_log.h": "LoggedResult",
        "conntrack/sctp_state.h": ".*",
        "controller/admin/cluster_event.h": "ClusterEvent::Kind",
        "flowring/descriptor.h": ".*",
        "flowring/verdict.h": ".*",
        "packet/flow_id.h": ".*",
        "packet/fragment_request.cpp": ".*",
        "packet/fragment_request.h": "k.*",
        "packet/request_columns.h": "kMaxRequestsPerMessage",
        "packet/stored_request.h": "request_format::.*",
        "policy/stored_set.h": "StoredSet::Type",
        "service/limits/limit_messages.h": "Limit.*",
        "service/replication/peer_messages.h": ".*",
        "wire/client_messages.cpp": ".*",
        "wire/client_messages.h": "(?!ClusterView).*",
        "wire/forwarded_message.h": ".*",
        "wire/message.h": "MessageType",
        "wire/request_messages.h": ".*",
        "wire/request_runs.h": "RequestRun",
        "wire/session_fences.h": "SessionFence",
    },
}
# A protocol version may add message types, although MessageHeader is frozen.
PROTOCOL_FIELD_TYPES = {"MessageType"}
INTEGER_CODES = (gdb.TYPE_CODE_INT, gdb.TYPE_CODE_CHAR, gdb.TYPE_CODE_BOOL, gdb.TYPE_CODE_ENUM)

described_names: set[str] = set()


def shorten_name(name: str) -> str:
    name = re.sub(r"std::array<unsigned char, (\d+)\w*> ?", r"u8[\1]", name)
    return re.sub(r"flowring::|\(anonymous namespace\)::|(?<=\d)ul\b", "", name)


def get_type_name(scope: str, field_type: gdb.Type) -> str:
    """Also prints the description of a type of this project."""
    field_type = field_type.strip_typedefs().unqualified()
    name = field_type.name or ""
    if name.startswith("flowring::"):
        is_protocol = shorten_name(name) in PROTOCOL_FIELD_TYPES
        print_type("protocol" if is_protocol else scope, field_type)
        return shorten_name(name)
    if name.startswith("std::array<"):
        element_type = field_type.template_argument(0)
        return f"{get_type_name(scope, element_type)}[{field_type.sizeof // element_type.sizeof}]"
    if field_type.code in INTEGER_CODES:
        return f"{'i' if field_type.is_signed else 'u'}{8 * field_type.sizeof}"
    return f"bytes[{field_type.sizeof}]"


def print_constant(scope: str, name: str, value: gdb.Value) -> None:
    if value.type.strip_typedefs().code in INTEGER_CODES:
        print(scope, f"{shorten_name(name)} = {int(value)}")


def print_type(scope: str, described_type: gdb.Type) -> None:
    name = shorten_name(described_type.name)
    if name in described_names:
        return
    described_names.add(name)
    print(scope, f"{name} size={described_type.sizeof}")
    for field in described_type.fields():
        if described_type.code == gdb.TYPE_CODE_ENUM:
            print(scope, f"{shorten_name(field.name)} = {field.enumval}")
        elif not hasattr(field, "bitpos"):
            instance = gdb.Value(bytes(described_type.sizeof), described_type)
            print_constant(scope, f"{name}::{field.name}", instance[field])
        else:
            offset, bit_offset = divmod(field.bitpos, 8)
            bits = f" bits={bit_offset}+{field.bitsize}" if field.bitsize else ""
            type_name = get_type_name(scope, field.type)
            print(scope, f"{name}.{field.name} offset={offset}{bits} type={type_name}")


def is_enumerator(symbol: gdb.Symbol) -> bool:
    return symbol.type.code == gdb.TYPE_CODE_ENUM and any(
        field.name == symbol.name for field in symbol.type.fields())


def list_symbols() -> list[gdb.Symbol]:
    symbols: list[gdb.Symbol] = []
    paths = [path for patterns in SELECTIONS.values() for path in patterns if path.endswith(".cpp")]
    for path in ["protocol_samples.cpp", *paths]:
        table = gdb.decode_line(f"{path}:1")[1][0].symtab
        symbols += [*table.global_block(), *table.static_block()]
    return [symbol for symbol in symbols if symbol.name.startswith("flowring::")
            and not symbol.is_function and not is_enumerator(symbol)]


def main() -> None:
    symbols = list_symbols()
    for scope, patterns in SELECTIONS.items():
        for path, pattern in patterns.items():
            selected = [symbol for symbol in symbols if symbol.symtab.filename.endswith("/" + path)
                        and re.fullmatch(pattern, shorten_name(symbol.name))]
            if not selected:
                raise LookupError(f"{path} has no name that matches pattern={pattern}")
            for symbol in selected:
                if symbol.addr_class != gdb.SYMBOL_LOC_TYPEDEF:
                    print_constant(scope, symbol.name, symbol.value())
                elif symbol.type.code in (gdb.TYPE_CODE_STRUCT, gdb.TYPE_CODE_ENUM):
                    print_type(scope, symbol.type)
    print("complete")


main()
