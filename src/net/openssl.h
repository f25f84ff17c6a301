// Ownership and errors for OpenSSL's objects, and how a certificate spells an identity.
#pragma once

#include <openssl/ssl.h>
#include <openssl/x509.h>

#include <memory>
#include <optional>
#include <string>

#include "net/credentials.h"
#include "net/user.h"

namespace tine {

template <auto kFree>
struct FreeWith {
  void operator()(auto* object) const { kFree(object); }
};
template <class T, auto kFree>
using OpenSslPtr = std::unique_ptr<T, FreeWith<kFree>>;
using BioPtr = OpenSslPtr<BIO, BIO_free>;
using CertificatePtr = OpenSslPtr<X509, X509_free>;
using KeyPtr = OpenSslPtr<EVP_PKEY, EVP_PKEY_free>;

// The reason for this thread's first OpenSSL error. Clears them all.
std::string TakeOpenSslError();

// "node n3" or "user alice".
std::string CommonName(const Identity& identity);
std::optional<Identity> IdentityOf(const X509* certificate);

// The attributes of a subject that spell the rest of a User.
inline constexpr int kGroupAttribute = NID_organizationalUnitName;
inline constexpr int kRevocationsAttribute = NID_generationQualifier;
// For a certificate whose identity is that name.
User UserOf(const X509* certificate, std::string name);

}  // namespace tine
