#include "tools/cli/labels.h"

#include "base/quoted.h"

namespace tine {

Result<Labels> ParseLabels(const std::vector<std::string>& words) {
  Labels labels;
  for (const std::string& word : words) {
    const std::size_t sign = word.find('=');
    if (sign == std::string::npos || sign == 0) {
      return Fail(ErrorKind::kBadInput, "--label {} needs a name and a value; write it as in --label commit=7f3a9c",
                  Quoted(word));
    }
    labels[word.substr(0, sign)] = word.substr(sign + 1);
  }
  return labels;
}

}  // namespace tine
