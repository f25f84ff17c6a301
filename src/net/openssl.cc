#include "net/openssl.h"

#include <openssl/err.h>

#include <cstring>

namespace tine {
namespace {

constexpr std::string_view kNodePrefix = "node ";
constexpr std::string_view kUserPrefix = "user ";

}  // namespace

std::string TakeOpenSslError() {
  const auto code = ERR_get_error();
  ERR_clear_error();
  const char* reason = ERR_SYSTEM_ERROR(code) ? std::strerror(ERR_GET_REASON(code)) : ERR_reason_error_string(code);
  return reason ? reason : "unknown TLS error";
}

std::string CommonName(const Identity& identity) {
  if (const auto* node = std::get_if<NodeId>(&identity)) return std::string(kNodePrefix) + ToString(*node);
  return std::string(kUserPrefix) + std::get<std::string>(identity);
}

std::optional<Identity> IdentityOf(const X509* certificate) {
  char text[ub_common_name + 1];
  const int size = X509_NAME_get_text_by_NID(X509_get_subject_name(certificate), NID_commonName, text, sizeof text);
  const std::string_view name(text, std::max(size, 0));
  if (name.starts_with(kUserPrefix)) return std::string(name.substr(kUserPrefix.size()));
  if (name.starts_with(kNodePrefix)) return ParseNodeId(name.substr(kNodePrefix.size()));
  return std::nullopt;
}

User UserOf(const X509* certificate, std::string name) {
  User user{std::move(name)};
  const X509_NAME* subject = X509_get_subject_name(certificate);
  for (int i = 0; i < X509_NAME_entry_count(subject); ++i) {
    const X509_NAME_ENTRY* entry = X509_NAME_get_entry(subject, i);
    const ASN1_STRING* data = X509_NAME_ENTRY_get_data(entry);
    const std::string text(reinterpret_cast<const char*>(ASN1_STRING_get0_data(data)), ASN1_STRING_length(data));
    const int attribute = OBJ_obj2nid(X509_NAME_ENTRY_get_object(entry));
    if (attribute == kGroupAttribute) user.groups.push_back(text);
    if (attribute == kRevocationsAttribute) user.revocations = std::strtoull(text.c_str(), nullptr, 10);
  }
  return user;
}

}  // namespace tine
