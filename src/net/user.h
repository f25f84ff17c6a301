#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/fields.h"

namespace tine {

using Groups = std::vector<std::string>;

// All that a user's certificate says.
struct User {
  std::string name;
  Groups groups;
  std::uint64_t revocations = 0;  // How often the name had been revoked when the certificate was issued.
  TINE_FIELDS(name, groups, revocations)
  auto operator<=>(const User&) const = default;
};

// How often each name has been revoked. A count never falls, so two histories merge by taking the greater.
using Revocations = std::map<std::string, std::uint64_t>;

inline bool IsRevoked(const User& user, const Revocations& revocations) {
  const auto found = revocations.find(user.name);
  return found != revocations.end() && user.revocations < found->second;
}

inline std::unexpected<Error> CredentialRevoked() {
  return Fail(ErrorKind::kBadInput, "this credential has been revoked; ask the administrator for a new one");
}

}  // namespace tine
