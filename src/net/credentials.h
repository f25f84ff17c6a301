#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <variant>

#include "base/error.h"
#include "base/ids.h"
#include "net/user.h"

struct ssl_ctx_st;

namespace tine {

// Whom a certificate names: a node, or a user.
using Identity = std::variant<NodeId, std::string>;

// What a node or a user proves its identity with, and whom it believes. Cheap to copy.
class Credentials {
 public:
  // The files of a credentials folder. Nodes and users are certified by different authorities, so that etcd, which is
  // told of the first alone, admits no user.
  static constexpr const char* kIdentityFile = "identity.pem";  // A certificate and its private key.
  static constexpr const char* kNodeAuthorityFile = "node-authority.pem";
  static constexpr const char* kUserAuthorityFile = "user-authority.pem";

  static Result<Credentials> Load(const std::filesystem::path& folder,
                                  const std::string& identity_file = kIdentityFile);

  const Identity& identity() const { return identity_; }
  const User& user() const { return user_; }  // Empty for a node.
  const std::filesystem::path& folder() const { return folder_; }
  // For TLS 1.3 in either role, with a certificate demanded of the other side.
  ssl_ctx_st* context() const { return context_.get(); }

 private:
  Identity identity_;
  User user_;
  std::filesystem::path folder_;
  std::shared_ptr<ssl_ctx_st> context_;
};

}  // namespace tine
