#include "execute/task/variables.h"

#include <algorithm>
#include <array>
#include <set>

#include "base/hash.h"
#include "base/quoted.h"

namespace tine {
namespace {

constexpr std::uint64_t kRulesOfVariables = 15;

using Digest = std::array<Bytes::value_type, 4>;

Digest DigestOf(std::string_view name) {
  Digest digest;
  std::memcpy(digest.data(), HashValues("name of a variable", std::string(name)).bytes.data(), digest.size());
  return digest;
}

bool HasDigestOf(std::string_view name, ByteView digests) {
  const Digest wanted = DigestOf(name);
  for (; digests.size() >= wanted.size(); digests = digests.subspan(wanted.size())) {
    if (std::ranges::equal(digests.first(wanted.size()), wanted)) return true;
  }
  return false;
}

}  // namespace

Result<> CheckVariableName(std::string_view name) {
  if (!name.empty() && !name.contains('=') && !name.contains('\0')) return {};
  return Fail(ErrorKind::kBadInput, "{} cannot name a variable; write a name with no '=', such as SUITE", Quoted(name));
}

Result<> CheckRulesHaveVariables(std::uint64_t rules_version) {
  if (rules_version >= kRulesOfVariables) return {};
  return Fail(ErrorKind::kBadInput, "the program was built before there was env or --env; build it again");
}

Bytes DigestNames(std::span<const std::string_view> names) {
  std::set<Digest> sorted;
  for (const std::string_view name : names) sorted.insert(DigestOf(name));
  Bytes digests;
  for (const Digest& digest : sorted) Append(digests, digest);
  return digests;
}

std::optional<std::string> DescribeWithheldVariable(std::string_view name, ByteView digests) {
  if (!HasDigestOf(name, digests)) return std::nullopt;
  return fmt::format(
      "it asked for the variable {0}, which only the submitter had; give it with `tine run --env "
      "{0}=VALUE`, or with env in a list",
      name.substr(0, 128));
}

std::optional<std::string> DescribeForgottenFile(std::string_view path, ByteView digests) {
  if (!HasDigestOf(path, digests)) return std::nullopt;
  return fmt::format("it tried to read {}, which a plain run would have found; give it that in `files`",
                     path.substr(0, 256));
}

}  // namespace tine
