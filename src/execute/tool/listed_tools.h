// The programs that tasks may start.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/error.h"

namespace tine {

struct ListedTools {
  // Each is a name to look for on the node's PATH, or an absolute path. A task asks for one by its last part.
  std::vector<std::string> programs = {"z3"};
  TINE_FIELDS(programs)
  bool Valid() const { return Check().has_value(); }
  bool operator==(const ListedTools&) const = default;

  // They are separated by commas; or it is "none". kBadInput says what is wrong.
  static Result<ListedTools> Parse(std::string_view text);
  // $TINE_TOOLS, if that is set.
  static Result<ListedTools> FromEnvironment();
  Result<> Check() const;
  std::string ToString() const;

  std::optional<std::string> Find(std::string_view name) const;
};

}  // namespace tine
