#include "tools/cli/environment_flag.h"

#include <unistd.h>

#include "base/quoted.h"

namespace tine {
namespace {

// The C and C++ libraries ask for these by themselves, and their values would mean nothing in a task.
bool DescribesHost(std::string_view name) { return name.starts_with("LC_") || name == "LANGUAGE" || name == "TMPDIR"; }

}  // namespace

Result<Variables> ParseVariables(const std::vector<std::string>& flags) {
  Variables variables;
  for (const std::string& flag : flags) {
    const std::size_t sign = flag.find('=');
    if (sign == std::string::npos || sign == 0) {
      return Fail(ErrorKind::kBadInput, R"(--env {} needs a name and a value; write it as in --env SUITE="$SUITE")",
                  Quoted(flag));
    }
    variables[flag.substr(0, sign)] = flag.substr(sign + 1);
  }
  return variables;
}

Bytes DigestOwnEnvironment() {
  std::vector<std::string_view> names;
  for (char** variable = environ; *variable != nullptr; ++variable) {
    const std::string_view text = *variable;
    names.push_back(text.substr(0, text.find('=')));
  }
  std::erase_if(names, DescribesHost);
  return DigestNames(names);
}

}  // namespace tine
