#include "execute/tool/listed_tools.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "base/quoted.h"

namespace tine {
namespace {

constexpr std::string_view kNone = "none";

std::string_view NameOf(std::string_view program) { return program.substr(program.rfind('/') + 1); }

bool IsPlain(char c) {
  return std::isalnum(static_cast<unsigned char>(c)) != 0 || std::string_view("/._+-@").contains(c);
}

}  // namespace

Result<ListedTools> ListedTools::Parse(std::string_view text) {
  ListedTools tools{.programs = {}};
  if (text == kNone) return tools;
  for (const auto program : std::views::split(text, ',')) tools.programs.emplace_back(program.begin(), program.end());
  TRY(tools.Check());
  return tools;
}

Result<ListedTools> ListedTools::FromEnvironment() {
  const char* text = std::getenv("TINE_TOOLS");
  Result<ListedTools> tools = text == nullptr ? ListedTools() : Parse(text);
  if (!tools) return Fail(ErrorKind::kBadInput, "TINE_TOOLS: {}", tools.error().message);
  return tools;
}

Result<> ListedTools::Check() const {
  std::set<std::string_view> names;
  for (const std::string& program : programs) {
    const std::string_view name = NameOf(program);
    if (name.empty() || !std::ranges::all_of(program, IsPlain) || (name != program && !program.starts_with('/'))) {
      return Fail(ErrorKind::kBadInput,
                  "{} cannot be a tool: give a name or an absolute path, of letters, digits and ._+-@",
                  Quoted(program));
    }
    if (!names.insert(name).second) return Fail(ErrorKind::kBadInput, "two tools are named {}; list one", name);
  }
  return {};
}

std::string ListedTools::ToString() const {
  return programs.empty() ? std::string(kNone) : fmt::format("{}", fmt::join(programs, ","));
}

std::optional<std::string> ListedTools::Find(std::string_view name) const {
  const auto found = std::ranges::find(programs, name, NameOf);
  return found == programs.end() ? std::nullopt : std::optional(*found);
}

}  // namespace tine
