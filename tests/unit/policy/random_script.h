#pragma once

#include <fmt/format.h>
#include <netinet/in.h>

#include <algorithm>
#include <random>
#include <string>
#include <vector>

#include "policy/policy.h"

namespace flowring::policy {

/// Device N has group N % 3, and is the route to 10.0.0.(16 * N)/28 and fd00::N0/124.
inline constexpr std::array kDeviceNames{"lan0", "lan1", "wan0", "dmz"};

/// Generates policies that use every construct and that nft accepts, and packets from so few values
/// that most rules match some. Sources are in 10.1.0.0/26 and fd01::/122.
class RandomScript {
 public:
  /// With `has_statements`, it also uses logs, limits that gain no token in a test's time, and the
  /// hook prerouting.
  explicit RandomScript(std::uint64_t seed, bool has_statements = false)
      : random_(seed), has_statements_(has_statements) {
    for (std::size_t index = 0; index < paths_.size(); ++index) {
      paths_[index] = {make_device(kDeviceNames[index / 4], index / 4 % 3),
                       make_device(kDeviceNames[index % 4], index % 4 % 3)};
    }
  }

  std::size_t draw_below(std::size_t bound) { return random_() % bound; }
  const auto& get_paths() const { return paths_; }

  /// Each rule is one line that starts with a tab. `filler_count` rules that match few packets are
  /// spread over each chain. The address sets get `padding_count` elements that match none.
  std::string generate_text(std::size_t filler_count = 0, std::size_t padding_count = 0) {
    std::string text = "flush ruleset\n";
    for (std::size_t table = 0, count = 1 + draw_below(5) / 3; table < count; ++table) {
      table_family_ = choose({"inet", "inet", "inet", "ip", "ip6"});
      padding_count_ = padding_count;
      declarations_ = "counter total {}\n";
      std::string chains;
      for (chain_ = 0; chain_ <= kRegularChainCount + draw_below(4) / 3; ++chain_) {
        chains += generate_chain(filler_count);
      }
      if (has_statements_ && draw_below(2) == 0) {
        chains += generate_prerouting_chain();
      }
      text += fmt::format("table {} t{} {{\n{}{}}}\n", table_family_, table, declarations_, chains);
    }
    return text;
  }

  template <typename Address>
  PolicyQuery<Address> generate_query() {
    PolicyQuery<Address> query;
    query.source_address[0] = query.destination_address[0] = sizeof(Address) == 4 ? 10 : 0xFD;
    query.source_address[1] = 1;
    query.source_address.back() = draw_below(64);
    query.destination_address.back() = draw_below(64);
    query.source_port = 1 + draw_below(8);
    query.destination_port = 1 + draw_below(8);
    query.protocol = draw_below(2) == 0 ? IPPROTO_TCP : IPPROTO_UDP;
    query.state = static_cast<TrackingState>(draw_below(5));
    query.device_path = &paths_[4 * draw_below(4) + query.destination_address.back() / 16];
    return query;
  }

 private:
  static constexpr std::size_t kRegularChainCount = 4;

  struct Key {
    std::string selector;
    /// They do not overlap.
    std::vector<std::string> values;
    bool has_ranges = true;
  };

  std::string choose(std::initializer_list<std::string> choices) {
    return choices.begin()[draw_below(choices.size())];
  }

  std::string format_address(bool is_source, std::size_t host) const {
    return family_ == "ip" ? fmt::format("10.{:d}.0.{}", is_source, host)
                           : fmt::format("fd0{:d}::{:x}", is_source, host);
  }

  Key generate_key(std::size_t field, bool allows_wildcard) {
    Key key;
    if (field < 2) {
      key.selector = family_ + (field == 0 ? " saddr" : " daddr");
      for (std::size_t host = 0; host < 64; host += 16) {
        key.values.push_back(
            format_address(field == 0, host) +
            choose({family_ == "ip" ? "/28" : "/124", family_ == "ip" ? "/29" : "/125",
                    "-" + format_address(field == 0, host + 12)}));
      }
    } else if (field < 4) {
      key = {protocol_ + (field == 2 ? " sport" : " dport"), {"1-3", "4", "5-6", "8"}};
    } else if (field < 6) {
      key = {field == 4 ? "iifname" : "meta oifname",
             {"wan0", "\"dmz\"", allows_wildcard ? "\"lan*\"" : "lan1"},
             allows_wildcard};
    } else if (field == 6) {
      key = {choose({"iifgroup", "oifgroup"}), {"0", "1", "2"}, false};
    } else {
      key = {"ct state", {"new", "established", "invalid", "untracked"}, false};
    }
    std::shuffle(key.values.begin(), key.values.end(), random_);
    return key;
  }

  /// nft 1.0.6 merges two negated matches of adjacent fields, so a rule has at most one.
  std::string generate_match(std::vector<std::size_t>& fields, bool is_map, bool may_negate) {
    const bool is_concatenation = draw_below(3) == 0;
    Key key = generate_key(fields.back(), !is_concatenation);
    fields.pop_back();
    // Its concatenations with ranges have the wrong byte order in fields that have none.
    const auto partner = std::ranges::find_if(
        fields, [&](std::size_t field) { return (field < 4) == key.has_ranges; });
    if (is_concatenation && partner != fields.end()) {
      const Key second = generate_key(*partner, false);
      fields.erase(partner);
      key.selector += " . " + second.selector;
      for (const std::string& first_value : std::exchange(key.values, {})) {
        for (const std::string& second_value : second.values) {
          key.values.push_back(fmt::format("{} . {}", first_value, second_value));
        }
      }
      std::shuffle(key.values.begin(), key.values.end(), random_);
    }
    key.values.resize(1 + draw_below(std::min<std::size_t>(key.values.size(), is_map ? 4 : 8)));
    for (std::string& value : key.values) {
      value += is_map ? " : " + generate_verdict() : "";
    }
    std::string operand = fmt::format("{{ {} }}", fmt::join(key.values, ", "));
    if (draw_below(3) == 0) {
      operand = declare_set(key, is_map);
    }
    const char* const comparison = is_map ? "vmap" : may_negate && draw_below(3) == 0 ? "!=" : "";
    return fmt::format("{} {} {} ", key.selector, comparison, operand);
  }

  std::string declare_set(Key key, bool is_map) {
    if (!is_map && key.selector.ends_with("addr") && key.selector.find('.') == std::string::npos) {
      for (std::size_t index = std::exchange(padding_count_, 0); index != 0; --index) {
        key.values.push_back(family_ == "ip" ? fmt::format("{}.7.{}.1", index % 200, index / 200)
                                             : fmt::format("{:x}:7::1", 3 * index));
      }
    }
    declarations_ +=
        fmt::format("{} s{} {{ typeof {}{}; {} elements = {{ {} }}; }}\n", is_map ? "map" : "set",
                    ++set_count_, key.selector, is_map ? " : verdict" : "",
                    key.has_ranges ? "flags interval;" : "", fmt::join(key.values, ",\n"));
    return fmt::format("@s{}", set_count_);
  }

  std::string generate_verdict() {
    if (chain_ != 0 && draw_below(5) < 2) {
      const std::size_t target = draw_below(std::min(chain_, kRegularChainCount));
      return fmt::format("{} c{}", choose({"jump", "jump", "goto"}), target);
    }
    return choose({"accept", "accept", "accept", "drop", "drop", "return", "continue"});
  }

  std::string generate_statement() {
    if (!has_statements_ || draw_below(4) != 0) {
      return "";
    }
    if (draw_below(3) == 0) {
      return "log group 1 " + generate_statement();
    }
    std::string limit = "limit rate " + choose({"", "over "});
    const bool has_key = draw_below(2) == 0;
    limit += fmt::format("1/week burst {} packets ", 1 + draw_below(has_key ? 4 : 40));
    if (has_key) {
      declarations_ += fmt::format("set s{} {{ typeof {} saddr; flags dynamic; size 99; }}\n",
                                   ++set_count_, family_);
      const std::string field = choose({"saddr", "daddr"});
      const std::string mask = choose({"", family_ == "ip" ? "& 255.0.0.248" : "& ff00::f8"});
      limit = fmt::format("{} @s{} {{ {} {} {} {}}} ", choose({"add", "update"}), set_count_,
                          family_, field, mask, limit);
    }
    return "ct state != established " + limit + generate_statement();
  }

  std::string generate_prerouting_chain() {
    std::string text = fmt::format("chain early {{\ntype filter hook prerouting priority {};\n",
                                   choose({"raw - 10", "mangle", "50"}));
    for (std::size_t count = 1 + draw_below(3); count != 0; --count) {
      std::vector<std::size_t> fields{0, 1, 2, 3, 4};
      std::shuffle(fields.begin(), fields.end(), random_);
      text += "\t" + generate_match(fields, false, false);
      text += generate_match(fields, false, true);
      text += choose({"accept\n", "drop\n", "log group 2 drop\n", "return\n"});
    }
    return text + "}\n";
  }

  std::string generate_rule() {
    std::vector<std::size_t> fields{0, 1, 2, 3, 4, 5, 6, 7};
    std::shuffle(fields.begin(), fields.end(), random_);
    std::string rule;
    for (std::size_t count = (draw_below(16) + 10) / 11; count != 0; --count) {
      rule += generate_statement();
      rule += generate_match(fields, false, count == 1);
    }
    rule += generate_statement();
    rule += choose({"", "", "counter ", "counter name total "});
    if (draw_below(4) == 0) {
      return rule + generate_match(fields, true, false);
    }
    if (draw_below(10) == 0) {
      return rule + "reject" +
             choose(
                 {protocol_ == "tcp" ? " with tcp reset" : "",
                  family_ == "ip" ? " with icmp type host-unreachable" : " with icmpv6 no-route"});
    }
    return rule + generate_verdict();
  }

  std::string generate_chain(std::size_t filler_count) {
    std::string text = fmt::format("chain c{} {{\n", chain_);
    if (chain_ >= kRegularChainCount) {
      text += fmt::format("type filter hook forward priority {}; ", draw_below(9));
      text += choose({"policy accept;\n", "policy drop;\n"});
    }
    const std::size_t rule_count = 1 + draw_below(5);
    for (std::size_t index = 0; index < rule_count; ++index) {
      family_ = table_family_ == "inet" ? choose({"ip", "ip6"}) : table_family_;
      protocol_ = choose({"tcp", "udp"});
      for (std::size_t filler = 0; filler < filler_count / rule_count; ++filler) {
        text += fmt::format("\t{} saddr {} ", family_, format_address(true, draw_below(64)));
        text += fmt::format("{} daddr {} ", family_, format_address(false, draw_below(64)));
        text += choose({"accept\n", "drop\n", "return\n"});
      }
      text += "\t" + generate_rule() + "\n";
    }
    return text + "}\n";
  }

  std::mt19937_64 random_;
  bool has_statements_;
  std::array<DevicePath, kDeviceNames.size() * kDeviceNames.size()> paths_;
  std::string table_family_;
  std::string declarations_;
  std::size_t set_count_ = 0;
  std::size_t padding_count_ = 0;
  std::size_t chain_ = 0;
  std::string family_;
  std::string protocol_;
};

}  // namespace flowring::policy
