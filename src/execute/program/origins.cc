#include "execute/program/origins.h"

#include <algorithm>
#include <charconv>
#include <filesystem>
#include <map>
#include <ranges>
#include <regex>

namespace tine {
namespace {

std::uint64_t TakeNumber(std::string_view& line) {
  line.remove_prefix(std::min(line.find_first_not_of(' '), line.size()));
  std::uint64_t number = 0;
  line = {std::from_chars(line.begin(), line.end(), number, 16).ptr, line.end()};
  return number;
}

}  // namespace

std::filesystem::path PathOf(std::string_view file) {
  return file.ends_with(')') ? file.substr(0, file.rfind('(')) : file;
}

std::vector<LinkedSection> SectionsInMap(std::string_view map) {
  constexpr std::size_t kIndent = 9;  // An output section has less, and a symbol more.
  std::vector<LinkedSection> sections;
  for (const auto text : std::views::split(map, '\n')) {
    std::string_view line(text);
    const abi::Address address = TakeNumber(line);
    TakeNumber(line);
    const std::uint64_t size_bytes = TakeNumber(line);
    TakeNumber(line);
    const std::size_t colon = line.rfind(":(");
    if (line.find_first_not_of(' ') != kIndent || colon == line.npos || !line.ends_with(')')) continue;
    sections.push_back({{address, address + size_bytes},
                        line.substr(kIndent, colon - kIndent),
                        line.substr(colon + 2, line.size() - colon - 3)});
  }
  return sections;
}

std::string ShortNameOf(const LinkedSection& section) {
  static const std::regex kTemporary("-[0-9a-f]{6}\\.o$");
  return std::regex_replace(PathOf(section.file).filename().string(), kTemporary, ".o");
}

std::vector<abi::Range> TrustedRanges(std::span<const LinkedSection> sections, const std::string& runtime_folder,
                                      std::span<const std::string> names) {
  std::map<std::string_view, bool> verdicts = {{"<internal>", true}};
  std::vector<abi::Range> ranges;
  for (const LinkedSection& section : sections) {
    const auto [verdict, is_new] = verdicts.try_emplace(section.file);
    if (is_new) {
      std::error_code error;
      const std::filesystem::path path = std::filesystem::canonical(PathOf(section.file), error);
      verdict->second = path.native().starts_with("/usr/lib/") || path.native().starts_with("/usr/lib64/") ||
                        path.native().starts_with(runtime_folder + "root/") ||
                        std::filesystem::equivalent(path.parent_path(), runtime_folder, error) ||
                        std::ranges::count(names, ShortNameOf(section)) > 0;
    }
    if (verdict->second) ranges.push_back(section.range);
  }
  return ranges;
}

}  // namespace tine
