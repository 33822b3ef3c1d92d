#include "traffic/bridge/socket_programs.h"

#include <linux/if_ether.h>
#include <linux/if_packet.h>

#include <cstdint>

#include "packet/ip_protocol.h"

namespace flowring::bridge {
namespace {

/// The program sees the bytes after the outer VLAN tag, which the kernel has removed.
constexpr std::uint32_t kMaxInnerTagBytes = 8;

constexpr std::uint32_t kAcceptResult = UINT32_MAX;

/// Leaves an EtherType in the accumulator, and the offset of its payload in X. The outer one's
/// payload is at `first_offset`.
void append_tag_loop(std::vector<sock_filter>& program, std::uint32_t first_offset) {
  program.insert(program.end(),
                 {
                     BPF_STMT(BPF_LD | BPF_W | BPF_ABS,
                              static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_PROTOCOL)),
                     BPF_STMT(BPF_LDX | BPF_IMM, first_offset),
                 });
  for (std::uint32_t offset = first_offset; offset < first_offset + kMaxInnerTagBytes;
       offset += 4) {
    program.insert(program.end(), {
                                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_8021AD, 1, 0),
                                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_8021Q, 0, 2),
                                      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, offset + 2),
                                      BPF_STMT(BPF_LDX | BPF_IMM, offset + 4),
                                  });
  }
}

/// Returns `sctp_result` for an SCTP packet or fragment, and otherwise `other_result`. A load
/// beyond the frame would return 0, so lengths are tested first.
void append_sctp_test(std::vector<sock_filter>& program, std::uint32_t sctp_result,
                      std::uint32_t other_result) {
  constexpr std::uint32_t kMaxLinkLength = ETH_HLEN + kMaxInnerTagBytes;
  program.insert(program.end(), {
                                    BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
                                    BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, kMaxLinkLength + 10, 1, 0),
                                    BPF_STMT(BPF_RET | BPF_K, other_result),
                                });
  append_tag_loop(program, ETH_HLEN);
  program.insert(program.end(),
                 {
                     BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_IP, 0, 2),
                     BPF_STMT(BPF_LD | BPF_B | BPF_IND, 9),
                     BPF_STMT(BPF_JMP | BPF_JA, 6),
                     BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_IPV6, 0, 7),
                     BPF_STMT(BPF_LD | BPF_B | BPF_IND, 6),
                     BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ip_protocol::kFragment, 0, 3),
                     BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
                     BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, kMaxLinkLength + 40, 0, 3),
                     BPF_STMT(BPF_LD | BPF_B | BPF_IND, 40),
                     BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ip_protocol::kSctp, 0, 1),
                     BPF_STMT(BPF_RET | BPF_K, sctp_result),
                     BPF_STMT(BPF_RET | BPF_K, other_result),
                 });
}

/// If the accumulator is `ether_type`, returns the hash of the bytes from X + `begin` to X + `end`.
void append_address_hash(std::vector<sock_filter>& program, std::uint32_t ether_type,
                         std::uint32_t begin, std::uint32_t end) {
  // M[0] is the offset of the IP header, and M[1] is the hash.
  std::vector<sock_filter> body = {BPF_STMT(BPF_STX, 0)};
  for (std::uint32_t offset = begin; offset < end; offset += 4) {
    body.insert(body.end(), {
                                BPF_STMT(BPF_ST, 1),
                                BPF_STMT(BPF_LDX | BPF_MEM, 0),
                                BPF_STMT(BPF_LD | BPF_W | BPF_IND, offset),
                                BPF_STMT(BPF_LDX | BPF_MEM, 1),
                                BPF_STMT(BPF_ALU | BPF_XOR | BPF_X, 0),
                                BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, 0x9E3779B1),
                            });
  }
  body.push_back(BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 20));
  body.push_back(BPF_STMT(BPF_RET | BPF_A, 0));
  program.push_back(
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ether_type, 0, static_cast<std::uint8_t>(body.size())));
  program.insert(program.end(), body.begin(), body.end());
}

}  // namespace

std::vector<sock_filter> make_fanout_program() {
  std::vector<sock_filter> program;
  append_tag_loop(program, 0);
  append_address_hash(program, ETH_P_IP, 12, 16);
  append_address_hash(program, ETH_P_IPV6, 8, 24);
  program.push_back(BPF_STMT(BPF_RET | BPF_K, 0));
  return program;
}

std::vector<sock_filter> make_filter_program(FrameSelection selection) {
  using enum FrameSelection;
  std::vector<sock_filter> program = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_PKTTYPE)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, PACKET_OUTGOING, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, 0),
  };
  const std::uint32_t sctp_result = selection == kAll || selection == kSctp ? kAcceptResult : 0;
  const std::uint32_t other_result = selection == kAll || selection == kNotSctp ? kAcceptResult : 0;
  if (sctp_result == other_result) {
    program.push_back(BPF_STMT(BPF_RET | BPF_K, other_result));
  } else {
    append_sctp_test(program, sctp_result, other_result);
  }
  return program;
}

}  // namespace flowring::bridge
