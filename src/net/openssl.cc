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

}  // namespace tine
