// OpenSSL's hashes, ciphers and big numbers. Its assembly keeps its tables among its code.
#include <openssl/bn.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include "stages.h"

using Byte = unsigned char;

int main() {
  const EVP_MD* digests[] = {EVP_MD_fetch(nullptr, "SHA1", nullptr), EVP_MD_fetch(nullptr, "SHA256", nullptr),
                             EVP_MD_fetch(nullptr, "SHA512", nullptr), EVP_MD_fetch(nullptr, "SHA3-256", nullptr)};
  const EVP_CIPHER* ciphers[] = {EVP_CIPHER_fetch(nullptr, "AES-128-CBC", nullptr),
                                 EVP_CIPHER_fetch(nullptr, "AES-256-GCM", nullptr),
                                 EVP_CIPHER_fetch(nullptr, "ChaCha20", nullptr)};
  EVP_MD_CTX* running = EVP_MD_CTX_new();
  EVP_DigestInit_ex(running, digests[1], nullptr);

  const auto use = [&](size_t n) {
    const std::string text = "abc" + Message(n);
    const auto* bytes = reinterpret_cast<const Byte*>(text.data());
    std::string line;
    Byte digest[EVP_MAX_MD_SIZE];
    unsigned size = 0;
    for (const EVP_MD* kind : digests) {
      EVP_Digest(bytes, text.size(), digest, &size, kind, nullptr);
      line += Hex(digest, size) + " ";
    }
    for (const EVP_CIPHER* kind : ciphers) {
      EVP_CIPHER_CTX* cipher = EVP_CIPHER_CTX_new();
      std::vector<Byte> secret(text.size() + 32);
      int length = 0, rest = 0;
      EVP_EncryptInit_ex(cipher, kind, nullptr, digest, digest + 16);
      EVP_EncryptUpdate(cipher, secret.data(), &length, bytes, text.size());
      EVP_EncryptFinal_ex(cipher, secret.data() + length, &rest);
      EVP_CIPHER_CTX_free(cipher);
      const int shown = std::min(length + rest, 16);
      line += Hex(&secret[length + rest - shown], shown) + " ";
    }
    BN_CTX* scratch = BN_CTX_new();
    BIGNUM *base = BN_bin2bn(digest, size, nullptr), *prime = BN_get_rfc2409_prime_1024(nullptr), *power = BN_new();
    BN_mod_exp(power, base, base, prime, scratch);
    line += BN_bn2hex(power);

    EVP_MD_CTX* copy = EVP_MD_CTX_new();
    EVP_MD_CTX_copy_ex(copy, running);
    EVP_DigestFinal_ex(copy, digest, &size);
    EVP_MD_CTX_free(copy);
    return line + " " + Hex(digest, size);
  };
  UseAtEachStage(use, [&] { EVP_DigestUpdate(running, Message(3).data(), 1000); });
}
