#include "net/authority.h"

#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <cctype>

#include "base/bytes.h"
#include "base/check.h"
#include "base/small_file.h"
#include "net/host_port.h"
#include "net/openssl.h"
#include "net/revocation.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

constexpr const char* kNodeSignerFile = "node-signer.pem";
constexpr const char* kUserSignerFile = "user-signer.pem";
constexpr int kPrivate = 0600;
constexpr std::size_t kMaxNameBytes = 48;
constexpr std::size_t kMaxGroups = 16;  // Each run's entry lists its owner's.

// A certificate is valid at any time, so that no jump of a clock can cut a node off.
constexpr const char* kValidFrom = "19700101000000Z";
constexpr const char* kValidUntil = "99991231235959Z";

struct Extension {
  int id;
  std::string value;
};

using Attribute = Extension;  // Of a subject.

Result<> CheckName(const std::string& name, std::string_view whose) {
  const auto allowed = [](unsigned char c) { return std::isalnum(c) || std::string_view("._-@").contains(c); };
  if (name.empty() || name.size() > kMaxNameBytes || name.starts_with('.') || !std::ranges::all_of(name, allowed)) {
    return Fail(ErrorKind::kBadInput, "'{}' cannot be a {}'s name; use up to {} letters, digits and ._-@", name, whose,
                kMaxNameBytes);
  }
  return {};
}

std::uint64_t RandomSerial() {
  std::uint64_t serial = 0;
  CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(&serial), sizeof serial) == 1);
  return serial;
}

std::string PemFrom(const auto& write) {
  const BioPtr text(BIO_new(BIO_s_mem()));
  CHECK(write(text.get()) == 1);
  char* data = nullptr;
  const auto size = BIO_get_mem_data(text.get(), &data);
  return std::string(data, size);
}

}  // namespace

// A private key and its certificate.
class Authority::Signer {
 public:
  // A new key, certified by `issuer` or else by itself.
  Signer(const std::string& name, std::initializer_list<Extension> extensions, const Signer* issuer,
         std::uint64_t serial = RandomSerial(), std::vector<Attribute> attributes = {})
      : key_(EVP_EC_gen("P-256")), certificate_(X509_new()) {
    X509* certificate = certificate_.get();
    const Signer& signer = issuer ? *issuer : *this;
    CHECK(key_ && X509_set_version(certificate, X509_VERSION_3) && X509_set_pubkey(certificate, key_.get()));
    CHECK(ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial));
    CHECK(ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), kValidFrom));
    CHECK(ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), kValidUntil));
    attributes.push_back({NID_commonName, name});
    for (const auto& [id, value] : attributes) {
      CHECK(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate), id, MBSTRING_UTF8, AsBytes(value).data(),
                                       static_cast<int>(value.size()), -1, 0));
    }
    CHECK(X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate_.get())));
    for (const auto& [id, value] : extensions) {
      const OpenSslPtr<X509_EXTENSION, X509_EXTENSION_free> extension(
          X509V3_EXT_nconf_nid(nullptr, nullptr, id, value.c_str()));
      CHECK(extension && X509_add_ext(certificate, extension.get(), -1));
    }
    CHECK(X509_sign(certificate, signer.key_.get(), EVP_sha256()) > 0);
  }
  Signer(KeyPtr key, CertificatePtr certificate) : key_(std::move(key)), certificate_(std::move(certificate)) {}

  static Result<std::shared_ptr<const Signer>> CreateRoot(std::string_view role, const fs::path& file) {
    const Signer* const itself = nullptr;
    auto root = std::make_shared<const Signer>(Signer(
        fmt::format("Tine {} {:016x}", role, RandomSerial()),
        {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"}, {NID_key_usage, "critical,keyCertSign"}}, itself));
    TRY(WriteSmallFile(file, root->Pem(), kPrivate));
    return root;
  }

  static Result<std::shared_ptr<const Signer>> Load(const fs::path& file) {
    const BioPtr text(BIO_new_file(file.c_str(), "r"));
    CertificatePtr certificate(text ? PEM_read_bio_X509(text.get(), nullptr, nullptr, nullptr) : nullptr);
    KeyPtr key(certificate ? PEM_read_bio_PrivateKey(text.get(), nullptr, nullptr, nullptr) : nullptr);
    if (!key) return Fail(ErrorKind::kBadInput, "cannot use the authority {}: {}", file.string(), TakeOpenSslError());
    return std::make_shared<const Signer>(std::move(key), std::move(certificate));
  }

  std::string CertificatePem() const {
    return PemFrom([&](BIO* out) { return PEM_write_bio_X509(out, certificate_.get()); });
  }
  std::string Pem() const {
    return CertificatePem() + PemFrom([&](BIO* out) {
             return PEM_write_bio_PrivateKey(out, key_.get(), nullptr, nullptr, 0, nullptr, nullptr);
           });
  }

 private:
  KeyPtr key_;
  CertificatePtr certificate_;
};

Result<Authority> Authority::Create(const fs::path& folder) {
  Authority authority;
  authority.nodes_ = TRY(Signer::CreateRoot("nodes", folder / kNodeSignerFile));
  authority.users_ = TRY(Signer::CreateRoot("users", folder / kUserSignerFile));
  return authority;
}

Result<Authority> Authority::Load(const fs::path& folder) {
  Authority authority;
  authority.nodes_ = TRY(Signer::Load(folder / kNodeSignerFile));
  authority.users_ = TRY(Signer::Load(folder / kUserSignerFile));
  return authority;
}

Result<> Authority::IssueToNode(NodeId node, const std::string& host, const fs::path& folder) const {
  const Signer identity(CommonName(node),
                        {{NID_ext_key_usage, "serverAuth,clientAuth"},
                         {NID_subject_alt_name, (IsIpAddress(host) ? "IP:" : "DNS:") + host}},
                        nodes_.get(), SerialOf(node));
  return WriteCredentials(identity.Pem(), folder);
}

Result<> Authority::IssueToUser(const User& user, const fs::path& folder) const {
  TRY(CheckGroups(user.groups));
  return WriteUser(user, folder);
}

Result<> Authority::IssueToPool(User user, const Pool& pool, const fs::path& folder) const {
  user.groups = {pool.Group()};
  TRY(WriteUser(user, folder));
  for (std::uint32_t turn = 0; turn < pool.size; ++turn) {
    const Signer identity(CommonName(pool.At(turn)), {{NID_ext_key_usage, "serverAuth,clientAuth"}}, users_.get());
    TRY(WriteSmallFile(folder / Pool::IdentityFile(pool.At(turn)), identity.Pem(), kPrivate));
  }
  return {};
}

Result<> Authority::WriteUser(const User& user, const fs::path& folder) const {
  TRY(CheckUserName(user.name));
  std::vector<Attribute> attributes;
  for (const std::string& group : user.groups) attributes.push_back({kGroupAttribute, group});
  if (user.revocations > 0) attributes.push_back({kRevocationsAttribute, std::to_string(user.revocations)});
  const Signer identity(CommonName(user.name), {{NID_ext_key_usage, "clientAuth"}}, users_.get(), RandomSerial(),
                        std::move(attributes));
  return WriteCredentials(identity.Pem(), folder);
}

Result<> Authority::CheckUserName(const std::string& user) { return CheckName(user, "user"); }

Result<> Authority::CheckGroups(const Groups& groups) {
  if (groups.size() > kMaxGroups) return Fail(ErrorKind::kBadInput, "a user can be in at most {} groups", kMaxGroups);
  for (const std::string& group : groups) TRY(CheckName(group, "group"));
  return {};
}

Result<> Authority::WriteCredentials(const std::string& identity_pem, const fs::path& folder) const {
  TRY(WriteSmallFile(folder / Credentials::kNodeAuthorityFile, nodes_->CertificatePem()));
  TRY(WriteSmallFile(folder / Credentials::kUserAuthorityFile, users_->CertificatePem()));
  return WriteSmallFile(folder / Credentials::kIdentityFile, identity_pem, kPrivate);
}

}  // namespace tine
