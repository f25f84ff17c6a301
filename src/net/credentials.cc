#include "net/credentials.h"

#include "base/check.h"
#include "net/openssl.h"

namespace tine {
namespace {

std::unexpected<Error> Unusable(const std::filesystem::path& file) {
  return Fail(ErrorKind::kBadInput, "cannot use the credential {}: {}; copy it again from the cluster's folder",
              file.string(), TakeOpenSslError());
}

std::shared_ptr<SSL_CTX> NewContext() {
  std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_method()), SSL_CTX_free);
  CHECK(context);
  SSL_CTX_set_min_proto_version(context.get(), TLS1_3_VERSION);
  SSL_CTX_set_ciphersuites(context.get(), "TLS_AES_128_GCM_SHA256");
  // As strong as our keys and cipher. Some hosts prefer P-384, with which a handshake costs three times as much.
  SSL_CTX_set1_groups_list(context.get(), "P-256:X25519");
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  SSL_CTX_set_num_tickets(context.get(), 0);
  // Both sides hold the authorities already, and parsing a certificate is much of what a handshake costs.
  SSL_CTX_set_mode(context.get(), SSL_MODE_NO_AUTO_CHAIN | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_read_ahead(context.get(), 1);
  return context;
}

}  // namespace

Result<Credentials> Credentials::Load(const std::filesystem::path& folder, const std::string& identity_file) {
  Credentials credentials;
  credentials.folder_ = folder;
  credentials.context_ = NewContext();
  SSL_CTX* context = credentials.context();

  const std::filesystem::path file = folder / identity_file;
  if (SSL_CTX_use_certificate_file(context, file.c_str(), SSL_FILETYPE_PEM) != 1 ||
      SSL_CTX_use_PrivateKey_file(context, file.c_str(), SSL_FILETYPE_PEM) != 1) {
    return Unusable(file);
  }
  std::optional<Identity> identity = IdentityOf(SSL_CTX_get0_certificate(context));
  if (!identity) return Fail(ErrorKind::kBadInput, "the credential {} names no node or user of Tine", file.string());
  if (const auto* name = std::get_if<std::string>(&*identity)) {
    credentials.user_ = UserOf(SSL_CTX_get0_certificate(context), *name);
  }
  credentials.identity_ = *std::move(identity);

  for (const char* authority : {kNodeAuthorityFile, kUserAuthorityFile}) {
    if (SSL_CTX_load_verify_file(context, (folder / authority).c_str()) != 1) return Unusable(folder / authority);
  }
  return credentials;
}

}  // namespace tine
