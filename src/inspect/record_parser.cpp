#include "inspect/record_parser.h"

#include <immintrin.h>

#include <bit>
#include <stdexcept>

#include <fmt/core.h>
#include <boost/unordered/unordered_flat_map.hpp>
#include <nlohmann/json.hpp>

#include "base/text_file.h"
#include "inspect/device_fields.h"

namespace flowring {
namespace {

/// A field of the reply direction follows that of the original direction.
enum Field : std::uint8_t {
  kSource,
  kReplySource,
  kDestination,
  kReplyDestination,
  kSourcePort,
  kReplySourcePort,
  kDestinationPort,
  kReplyDestinationPort,
  kIcmpId,
  kReplyIcmpId,
  kIcmpType,
  kIcmpCode,
  kProtocol,
  kState,
  kStatus,
  kZone,
  kTimeout,
  kInputName,
  kInputGroup,
  kOutputName,
  kOutputGroup,
  kAuthenticationHeader,
  kIgnored,
};

constexpr FilterOption kRecordOptions[] = {
    {"--timeout", "-t,", "Seconds until the record expires, at most its state's timeout"},
    {"--orig-vtag", "", "Ignored: SCTP tags are learned from packets"},
    {"--reply-vtag", "", "Ignored"},
};

constexpr NamedValue kOptionFields[] = {
    {"--src", kSource},
    {"--reply-src", kReplySource},
    {"--dst", kDestination},
    {"--reply-dst", kReplyDestination},
    {"--sport", kSourcePort},
    {"--reply-port-src", kReplySourcePort},
    {"--dport", kDestinationPort},
    {"--reply-port-dst", kReplyDestinationPort},
    {"--srckey", kSourcePort},
    {"--reply-key-src", kReplySourcePort},
    {"--dstkey", kDestinationPort},
    {"--reply-key-dst", kReplyDestinationPort},
    {"--icmp-id", kIcmpId},
    {"--icmp-type", kIcmpType},
    {"--icmp-code", kIcmpCode},
    {"--proto", kProtocol},
    {"--state", kState},
    {"--status", kStatus},
    {"--zone", kZone},
    {"--timeout", kTimeout},
    {"--family", kIgnored},
    {"--mark", kIgnored},
    {"--orig-vtag", kIgnored},
    {"--reply-vtag", kIgnored},
    {"--role", kIgnored},
    {"--label", kIgnored},
    {"-l", kIgnored},
};

constexpr NamedValue kListingFields[] = {
    {"src=", kSource},        {"dst=", kDestination},
    {"sport=", kSourcePort},  {"dport=", kDestinationPort},
    {"srckey=", kSourcePort}, {"dstkey=", kDestinationPort},
    {"id=", kIcmpId},         {"type=", kIcmpType},
    {"code=", kIcmpCode},     {"zone=", kZone},
    {"zone-orig=", kZone},    {"zone-reply=", kZone},
};

/// What rules saw of the first packet besides its tuple.
constexpr NamedValue kOpenerFields[] = {{"iifname=", kInputName},
                                        {"iifgroup=", kInputGroup},
                                        {"oifname=", kOutputName},
                                        {"oifgroup=", kOutputGroup},
                                        {"ah=", kAuthenticationHeader}};

constexpr NamedValue kJsonFields[] = {
    {"source_address", kSource},
    {"destination_address", kDestination},
    {"source_port", kSourcePort},
    {"destination_port", kDestinationPort},
    {"icmp_id", kIcmpId},
    {"icmp_type", kIcmpType},
    {"icmp_code", kIcmpCode},
    {"protocol_number", kProtocol},
    {"state", kState},
    {"zone", kZone},
    {"timeout_s", kTimeout},
    {"iifname", kInputName},
    {"iifgroup", kInputGroup},
    {"oifname", kOutputName},
    {"oifgroup", kOutputGroup},
    {"ah", kAuthenticationHeader},
};

constexpr NamedValue kCommandNames[] = {{"-A", RecordEvent::kNone},
                                        {"--add", RecordEvent::kNone},
                                        {"-I", RecordEvent::kNew},
                                        {"--create", RecordEvent::kNew}};

constexpr std::uint8_t kAssuredStatus = RecordSummary::kReplySeenFlag | RecordSummary::kAssuredFlag;

/// The flags of RecordSummary::status that each name implies.
constexpr NamedValue kStatusFlags[] = {
    {"SEEN_REPLY", RecordSummary::kReplySeenFlag},
    {"ASSURED", kAssuredStatus},
    {"OFFLOAD", RecordSummary::kReplySeenFlag},
    {"HW_OFFLOAD", RecordSummary::kReplySeenFlag},
    {"UNSET", 0},
    {"UNREPLIED", 0},
    {"EXPECTED", 0},
    {"FIXED_TIMEOUT", 0},
};

/// The length and three characters distinguish the names of the options well enough.
struct OptionNameHash {
  std::size_t operator()(std::string_view name) const {
    return name.size() < 2
               ? 0
               : ((name.size() * 256 + name[1]) * 256 + name[name.size() / 2]) * 256 + name.back();
  }
};

Field find_option_field(std::string_view name) {
  static const auto fields = [] {
    boost::unordered_flat_map<std::string_view, Field, OptionNameHash> result;
    for (const NamedValue& option : kOptionFields) {
      result[option.name] = Field{option.value};
    }
    for (const auto options : {get_filter_options(), get_record_options()}) {
      for (const FilterOption& option : options) {
        for (const Argument& alias : Argument{{}, option.aliases}.split_text(',')) {
          if (const auto found = result.find(option.name); found != result.end()) {
            result.emplace(alias.text, Field{found->second});
          }
        }
      }
    }
    return result;
  }();
  const auto found = fields.find(name);
  Argument{"option", name}.check_condition(found != fields.end(), "cannot describe a record");
  return found->second;
}

/// By field: its first name in `fields`.
constexpr auto make_field_names(std::span<const NamedValue> fields) {
  std::array<std::string_view, kIgnored> names;
  for (std::size_t field = 0; field < names.size(); ++field) {
    names[field] = find_name(fields, field);
  }
  return names;
}
constexpr auto kJsonNames = make_field_names(kJsonFields);
constexpr auto kOptionNames = make_field_names(kOptionFields);

constexpr bool is_space(char character) { return static_cast<unsigned char>(character) <= ' '; }

[[gnu::always_inline]] inline const char* find_space(const char* begin, const char* end) {
  for (; end - begin >= std::ptrdiff_t{sizeof(__m256i)}; begin += sizeof(__m256i)) {
    const __m256i characters = _mm256_loadu_si256(reinterpret_cast<const __m256i_u*>(begin));
    const __m256i spaces =
        _mm256_cmpeq_epi8(_mm256_min_epu8(characters, _mm256_set1_epi8(' ')), characters);
    if (const unsigned mask = _mm256_movemask_epi8(spaces); mask != 0) {
      return begin + std::countr_zero(mask);
    }
  }
  return std::find_if(begin, end, is_space);
}

/// Removes the first word from `line` and returns it. It is empty at the end of the line.
[[gnu::always_inline]] inline std::string_view take_word(std::string_view& line) {
  const char* begin = line.begin();
  while (begin != line.end() && is_space(*begin)) {
    ++begin;
  }
  const char* const end = find_space(begin, line.end());
  line = {end, line.end()};
  return {begin, end};
}

/// Returns the field of `kFields` whose name starts `word`, or nullptr. Each comparison is with a
/// constant, so it takes no call.
template <const auto& kFields, std::size_t kIndex = 0>
[[gnu::always_inline]] inline const NamedValue* find_prefix_field(std::string_view word) {
  if constexpr (kIndex == std::size(kFields)) {
    return nullptr;
  } else {
    constexpr std::string_view kName = kFields[kIndex].name;
    return word.size() >= kName.size() && std::memcmp(word.data(), kName.data(), kName.size()) == 0
               ? &kFields[kIndex]
               : find_prefix_field<kFields, kIndex + 1>(word);
  }
}

/// Collects the text of a record's fields from any syntax, and then converts it.
class RecordBuilder {
 public:
  void add_option(std::string_view name, std::string_view text) {
    texts_[find_option_field(name)] = text;
    Argument{"option", name}.check_condition(!text.empty(), "requires a value");
  }

  /// `line` is what follows the protocol's name.
  void add_listing(std::string_view line) {
    is_listing_ = true;
    listed_status_ = RecordSummary::kReplySeenFlag;
    texts_[kProtocol] = take_word(line);
    for (std::string_view word = take_word(line); !word.empty(); word = take_word(line)) {
      add_listing_word(word);
    }
  }

  /// Only the words of kOpenerFields count.
  void add_comment(std::string_view comment) {
    for (std::string_view word = take_word(comment); !word.empty(); word = take_word(comment)) {
      add_opener_word(word);
    }
  }

  /// Replaces each number of `object` with its text. `object` must outlive the builder.
  void add_json_object(nlohmann::json& object) {
    is_json_ = true;
    if (object.contains("event")) {
      throw std::invalid_argument("the line is an event, not a record of a listing");
    }
    for (const auto& [name, field] : kJsonFields) {
      if (const auto value = object.find(name); value != object.end()) {
        if (value->is_number()) {
          *value = value->dump();
        }
        Argument{"member", name}.check_condition(value->is_string(), "must be a string or number");
        texts_[field] = value->get_ref<const std::string&>();
      }
    }
    for (const auto& [name, flags] :
         {std::pair("replied", RecordSummary::kReplySeenFlag), {"assured", kAssuredStatus}}) {
      Argument{"member", name}.check_condition(object[name].is_boolean(), "must be true or false");
      listed_status_ |= object[name].get<bool>() ? flags : 0;
    }
  }

  ListedRecord build_record(RecordEvent event) const {
    return {build_summary(event),
            {parse_device({"iifname", texts_[kInputName]}, {"iifgroup", texts_[kInputGroup]}),
             parse_device({"oifname", texts_[kOutputName]}, {"oifgroup", texts_[kOutputGroup]})}};
  }

 private:
  RecordSummary build_summary(RecordEvent event) const {
    RecordSummary record{.event = event};
    const Argument source = get_endpoint(kSource, kReplyDestination);
    const Argument destination = get_endpoint(kDestination, kReplySource);
    record.source_address = source.parse_address();
    record.destination_address = destination.parse_address();
    record.ip_version = source.get_ip_version();
    destination.check_condition(destination.get_ip_version() == record.ip_version,
                                "must have the same address family as the source");
    record.protocol = get_argument(kProtocol).parse_protocol();
    parse_ports(record);
    record.zone = has_field(kZone) ? get_argument(kZone).parse_number(UINT16_MAX) : 0;
    record.status = parse_status();
    // Linux lists neither a timeout nor a state for an offloaded flow.
    record.timeout_s = is_listing_ && !has_field(kTimeout)
                           ? UINT32_MAX
                           : get_argument(kTimeout).parse_number(UINT32_MAX);
    if (const auto state_names = get_state_names(record.protocol); !state_names.empty()) {
      record.state = RecordState{get_state(record).parse_name(state_names)};
      get_state(record).check_condition(record.state != RecordState::kEmpty,
                                        "is not the state of a connection");
    }
    const Argument ah{"ah", texts_[kAuthenticationHeader]};
    if (has_field(kAuthenticationHeader) && ah.parse_number(1) != 0) {
      ah.check_condition(record.ip_version == 6, "requires IPv6 addresses");
      record.status |= RecordSummary::kAuthenticatedFlag;
    }
    return record;
  }

  bool has_field(unsigned field) const { return !texts_[field].empty(); }

  [[noreturn, gnu::cold]] static void throw_missing_error(std::string_view name) {
    throw std::invalid_argument(fmt::format("{} is missing", name));
  }

  [[gnu::always_inline]] Argument get_argument(Field field) const {
    const std::string_view name =
        is_json_ ? kJsonNames[field] : kOptionNames[field].substr(is_listing_ ? 2 : 0);
    if (!has_field(field)) {
      throw_missing_error(name);
    }
    return {name, texts_[field]};
  }

  void add_opener_word(std::string_view word) {
    if (const NamedValue* field = find_prefix_field<kOpenerFields>(word)) {
      texts_[field->value] = word.substr(field->name.size());
      Argument{"word", word}.check_condition(has_field(field->value), "requires a value");
    }
  }

  /// Other words, such as counters and marks, have no equivalent in a record.
  void add_listing_word(std::string_view word) {
    if (const NamedValue* named = find_prefix_field<kListingFields>(word)) {
      // `-o id` prints a third `id=`.
      const unsigned field = named->value;
      const unsigned index = field + (field <= kIcmpId && has_field(field) ? 1 : 0);
      texts_[index] = has_field(index) ? texts_[index] : word.substr(named->name.size());
    } else if (word == "[UNREPLIED]") {
      listed_status_ = 0;
    } else if (word == "[ASSURED]") {
      listed_status_ = kAssuredStatus;
    } else if (!has_field(kSource)) {
      texts_[word[0] <= '9' ? kTimeout : kState] = word;
    } else {
      add_opener_word(word);
    }
  }

  /// Options may give an address or port in either direction. A listing must have both, or it has
  /// been truncated.
  [[gnu::always_inline]] Argument get_endpoint(Field field, Field reply_field) const {
    if (!is_listing_ && !(has_field(field) && has_field(reply_field))) {
      return get_argument(has_field(reply_field) ? reply_field : field);
    }
    const Argument original = get_argument(field);
    const Argument reply = get_argument(reply_field);
    reply.check_condition(
        reply.text == original.text ||
            (field < kSourcePort
                 ? reply.parse_address() == original.parse_address()
                 : reply.parse_number(UINT16_MAX) == original.parse_number(UINT16_MAX)),
        "must mirror the original direction, because there is no NAT");
    return original;
  }

  void parse_ports(RecordSummary& record) const {
    const auto parse_port = [&](Field field, Field reply_field) {
      return get_endpoint(field, reply_field).parse_number(UINT16_MAX);
    };
    if (is_icmp(record.protocol)) {
      get_argument(kProtocol).check_condition(
          (record.protocol == ip_protocol::kIcmp) == (record.ip_version == 4),
          "must be the ICMP version of the addresses");
      record.source_port = parse_port(kIcmpId, kReplyIcmpId);
      record.destination_port = make_icmp_port(
          get_argument(kIcmpType).parse_number(UINT8_MAX),
          has_field(kIcmpCode) ? get_argument(kIcmpCode).parse_number(UINT8_MAX) : 0);
    } else if (has_ports(record.protocol) ||
               (record.protocol == ip_protocol::kGre && has_field(kDestinationPort))) {
      record.source_port = parse_port(kSourcePort, kReplyDestinationPort);
      record.destination_port = parse_port(kDestinationPort, kReplySourcePort);
    }
  }

  std::uint8_t parse_status() const {
    std::uint8_t flags = listed_status_;
    if (has_field(kStatus)) {
      get_argument(kStatus).visit_parts(
          ',', [&](const Argument& status) { flags |= status.parse_name(kStatusFlags); });
    }
    return flags;
  }

  /// Earlier releases list SCTP without a state. Older kernels have HEARTBEAT_ACKED for an
  /// established secondary path, and `conntrack -o save` prints both heartbeat states as "(null)".
  Argument get_state(const RecordSummary& record) const {
    if (record.protocol == ip_protocol::kSctp && texts_[kState] == "(null)") {
      return {"state", record.status == 0 ? "HEARTBEAT_SENT" : "ESTABLISHED"};
    }
    if (record.protocol == ip_protocol::kSctp && texts_[kState] == "HEARTBEAT_ACKED") {
      return {"state", "ESTABLISHED"};
    }
    const bool is_optional =
        is_listing_ && (record.protocol == ip_protocol::kSctp || !has_field(kTimeout));
    return is_optional && !has_field(kState) ? Argument{"state", "ESTABLISHED"}
                                             : get_argument(kState);
  }

  std::array<std::string_view, kIgnored + 1> texts_;
  bool is_listing_ = false;
  bool is_json_ = false;
  std::uint8_t listed_status_ = 0;
};

}  // namespace

std::span<const FilterOption> get_record_options() { return kRecordOptions; }

ListedRecord parse_record_arguments(const FilterArguments& arguments, std::string_view comment,
                                    bool is_exclusive) {
  RecordBuilder builder;
  for (const auto& [name, text] : arguments) {
    builder.add_option(name, text);
  }
  builder.add_comment(comment);
  return builder.build_record(is_exclusive ? RecordEvent::kNew : RecordEvent::kNone);
}

std::optional<ListedRecord> parse_record_line(std::string_view line) {
  check_line_ending(line);
  const std::string_view first_word = take_word(line);
  if (first_word.empty() || first_word[0] == '#' ||
      ((first_word == "conntrack" || first_word == "flowring") &&
       line.find(" have been shown.") != std::string_view::npos)) {
    return std::nullopt;
  }
  RecordBuilder builder;
  if (first_word[0] == '{') {
    auto object = nlohmann::json::parse(first_word.begin(), line.end(), nullptr, false);
    if (!object.is_object()) {
      throw std::invalid_argument("the line is not one complete JSON object");
    }
    builder.add_json_object(object);
    return builder.build_record(RecordEvent::kNone);
  }
  if (first_word[0] == '-') {
    const RecordEvent event{Argument{"operation", first_word}.parse_name(kCommandNames)};
    for (std::string_view name = take_word(line); !name.empty() && name[0] != '#';
         name = take_word(line)) {
      builder.add_option(name, take_word(line));
    }
    builder.add_comment(line);
    return builder.build_record(event);
  }
  Argument{"word", first_word}.check_condition(first_word[0] >= 'a' && first_word[0] <= 'z',
                                               "starts no line of a listing or of -o save");
  if (first_word == "ipv4" || first_word == "ipv6") {
    take_word(line);  // The family's number.
    take_word(line);  // The protocol's name.
  }
  builder.add_listing(line);
  return builder.build_record(RecordEvent::kNone);
}

}  // namespace flowring
