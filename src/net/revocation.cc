#include "net/revocation.h"

#include <openssl/x509.h>
#include <sys/mman.h>

#include "base/check.h"
#include "net/openssl.h"

namespace tine {
namespace {

constexpr const char* kCannotList = "cannot list the removed nodes for etcd";

Bytes EncodeList(const Credentials& signer, const std::set<NodeId>& revoked) {
  const OpenSslPtr<X509_CRL, X509_CRL_free> list(X509_CRL_new());
  const X509* certificate = SSL_CTX_get0_certificate(signer.context());
  const OpenSslPtr<ASN1_TIME, ASN1_TIME_free> since(ASN1_TIME_set(nullptr, 0));
  CHECK(list && since && X509_CRL_set_version(list.get(), X509_CRL_VERSION_2));
  CHECK(X509_CRL_set_issuer_name(list.get(), X509_get_issuer_name(certificate)));
  CHECK(X509_CRL_set1_lastUpdate(list.get(), since.get()));
  for (const NodeId node : revoked) {
    const OpenSslPtr<ASN1_INTEGER, ASN1_INTEGER_free> serial(ASN1_INTEGER_new());
    X509_REVOKED* entry = X509_REVOKED_new();  // The list takes it.
    CHECK(serial && entry && ASN1_INTEGER_set_uint64(serial.get(), SerialOf(node)));
    CHECK(X509_REVOKED_set_serialNumber(entry, serial.get()) && X509_REVOKED_set_revocationDate(entry, since.get()));
    CHECK(X509_CRL_add0_revoked(list.get(), entry));
  }
  CHECK(X509_CRL_sign(list.get(), SSL_CTX_get0_privatekey(signer.context()), EVP_sha256()) > 0);
  Bytes bytes(i2d_X509_CRL(list.get(), nullptr));
  unsigned char* end = bytes.data();
  CHECK(i2d_X509_CRL(list.get(), &end) > 0);
  return bytes;
}

}  // namespace

Result<RevocationList> RevocationList::Create(Credentials signer, const std::set<NodeId>& revoked) {
  Fd file(memfd_create("revoked", MFD_CLOEXEC));
  if (!file || !file.WriteAt(0, EncodeList(signer, revoked))) return FailWithErrno(kCannotList);
  return RevocationList(std::move(signer), std::move(file), revoked);
}

Result<> RevocationList::Extend(const std::set<NodeId>& revoked) {
  std::set<NodeId> all = revoked;
  all.insert(revoked_.begin(), revoked_.end());
  if (all == revoked_) return {};
  // An entry is longer than two signatures can differ, so nothing of the old list is left.
  if (!file_.WriteAt(0, EncodeList(signer_, all))) return FailWithErrno(kCannotList);
  revoked_ = std::move(all);
  return {};
}

}  // namespace tine
