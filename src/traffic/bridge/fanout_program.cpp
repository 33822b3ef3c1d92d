#include "traffic/bridge/fanout_program.h"

#include <linux/if_ether.h>

#include <cstdint>

namespace flowring::bridge {
namespace {

/// The program sees the bytes after the outer VLAN tag, which the kernel has removed.
constexpr std::uint32_t kMaxInnerTagBytes = 8;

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
  // The accumulator is an EtherType, and X is the offset of its payload.
  std::vector<sock_filter> program = {
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, static_cast<std::uint32_t>(SKF_AD_OFF + SKF_AD_PROTOCOL)),
      BPF_STMT(BPF_LDX | BPF_IMM, 0),
  };
  for (std::uint32_t offset = 0; offset < kMaxInnerTagBytes; offset += 4) {
    program.insert(program.end(), {
                                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_8021AD, 1, 0),
                                      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, ETH_P_8021Q, 0, 2),
                                      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, offset + 2),
                                      BPF_STMT(BPF_LDX | BPF_IMM, offset + 4),
                                  });
  }
  append_address_hash(program, ETH_P_IP, 12, 16);
  append_address_hash(program, ETH_P_IPV6, 8, 24);
  program.push_back(BPF_STMT(BPF_RET | BPF_K, 0));
  return program;
}

}  // namespace flowring::bridge
