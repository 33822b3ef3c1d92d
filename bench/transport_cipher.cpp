// The cost of encrypting one datagram, beside OpenSSL's EVP interface to the same AES-GCM.

#include <benchmark/benchmark.h>
#include <openssl/evp.h>

#include <vector>

#include "transport/udp/frame.h"

namespace flowring {
namespace {

void encrypt_with_frame_cipher(benchmark::State& state) {
  FrameHeader header;
  FrameCipher cipher({.encrypts_links = true}, header);
  std::vector<std::byte> datagram(state.range(0));
  while (state.KeepRunning()) {
    ++header.frame_number;
    cipher.encrypt_frame(header, datagram);
  }
}

void encrypt_with_evp_cipher(benchmark::State& state) {
  const DerivedKey key{};
  const std::array<unsigned char, 12> nonce{};
  std::vector<unsigned char> datagram(state.range(0));
  const auto size = static_cast<int>(datagram.size() - kFrameTagSize);
  EVP_CIPHER_CTX* cipher = EVP_CIPHER_CTX_new();
  EVP_EncryptInit_ex(cipher, EVP_aes_128_gcm(), nullptr, key.data(), nullptr);
  while (state.KeepRunning()) {
    int output_size = 0;
    EVP_EncryptInit_ex(cipher, nullptr, nullptr, nullptr, nonce.data());
    EVP_EncryptUpdate(cipher, datagram.data(), &output_size, datagram.data(), size);
    EVP_EncryptFinal_ex(cipher, &datagram[size], &output_size);
    EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_GCM_GET_TAG, kFrameTagSize, &datagram[size]);
  }
  EVP_CIPHER_CTX_free(cipher);
}

BENCHMARK(encrypt_with_frame_cipher)->Arg(160)->Arg(1472)->Arg(8972);
BENCHMARK(encrypt_with_evp_cipher)->Arg(160)->Arg(1472)->Arg(8972);

}  // namespace
}  // namespace flowring
