#include "tools/cli/list_waivers.h"

#include <ranges>

#include "base/quoted.h"
#include "execute/judge/finding.h"

namespace tine {
namespace {

constexpr std::size_t kMostWaivers = 1000;
constexpr std::size_t kMostReasonBytes = 300;
constexpr std::string_view kExample =
    R"(write [[waive]], and below it test = "uart-*", error = 'parity differs' and reason = "BUG-123")";

Result<Waiver> ReadWaiver(const toml::table& table, std::uint32_t lines_before, const ListFile& file) {
  Waiver waiver;
  const std::map<std::string_view, std::string*> fields = {
      {"test", &waiver.test}, {"error", &waiver.error}, {"reason", &waiver.reason}};
  for (const auto& [key, node] : table) {
    const std::uint32_t line = lines_before + key.source().begin.line;
    const auto field = fields.find(key.str());
    if (field == fields.end()) {
      return file.Complain(line, fmt::format("a waiver has no key {}; {}", Quoted(key.str()), kExample));
    }
    *field->second = node.value_exact<std::string>().value_or("");
    if (key == "error") TRY(file.At(line, CheckErrorPattern(waiver.error)));
  }
  for (const auto& [key, text] : fields) {
    if (text->find_first_not_of(" \t\r\n") != std::string::npos) continue;
    return file.Complain(lines_before + table.source().begin.line,
                         fmt::format("this waiver needs '{}', as text in quotes; {}", key, kExample));
  }
  if (waiver.reason.size() <= kMostReasonBytes) return waiver;
  return file.Complain(lines_before + table.source().begin.line,
                       fmt::format("this waiver's reason passes {} bytes; name a ticket instead", kMostReasonBytes));
}

bool CoversAny(const Waiver& waiver, const ListFile::Section& section) {
  // Most sections are ruled out by the start of their name, with no look at their seeds.
  const std::string_view start = std::string_view(waiver.test).substr(0, waiver.test.find_first_of("*?[\\"));
  if (!start.starts_with(section.name) && !section.name.starts_with(start)) return false;
  const auto covers = [&](std::uint32_t number) { return waiver.Covers(fmt::format("{}-{}", section.name, number)); };
  if (const auto* count = std::get_if<std::uint32_t>(&section.seeds)) {
    return std::ranges::any_of(std::views::iota(1U, *count + 1), covers);
  }
  const auto* seeds = std::get_if<std::vector<std::uint32_t>>(&section.seeds);
  return seeds != nullptr ? std::ranges::any_of(*seeds, covers) : waiver.Covers(section.name);
}

}  // namespace

Result<> ReadWaivers(const toml::table& root, std::uint32_t lines_before, ListFile& file) {
  const toml::node* tables = root.get("waive");
  if (tables == nullptr) return {};
  if (!tables->is_array_of_tables()) return file.Complain(lines_before + tables->source().begin.line, kExample);
  for (const toml::node& table : *tables->as_array()) {
    const std::uint32_t line = lines_before + table.source().begin.line;
    if (file.waivers.size() == kMostWaivers) {
      return file.Complain(line, fmt::format("here the list passes {} waivers; join some with a glob", kMostWaivers));
    }
    Waiver& waiver = file.waivers.emplace_back(TRY(ReadWaiver(*table.as_table(), lines_before, file)));
    for (const ListFile::Section& section : file.tests) {
      const bool has_seeds = !std::holds_alternative<std::monostate>(section.seeds);
      waiver.is_for_seeds |= has_seeds && section.name == waiver.test;
      if (!has_seeds && IsNamedLikeSeed(section.name, waiver.test)) waiver.others.push_back(section.name);
    }
    if (!waiver.is_for_seeds) waiver.others.clear();
    if (waiver.is_for_seeds || std::ranges::any_of(file.tests, std::bind_front(CoversAny, std::cref(waiver)))) continue;
    return file.Complain(
        line, fmt::format("no test is named {}; give this waiver a test's name or a glob", Quoted(waiver.test)));
  }
  return {};
}

void AddWaivers(const ListFile& file, std::uint64_t rules_version, TestList& list) {
  if (rules_version >= kRulesOfFindings) {
    list.waivers = file.waivers;
    list.has_strict_endings = true;
    return;
  }
  for (const Waiver& waiver : file.waivers) {
    std::set<std::uint32_t> setups;
    for (const ListedTest& test : list.tests) {
      if (!waiver.Covers(test.name) || !setups.insert(test.setup).second) continue;
      const bool is_for_section = waiver.is_for_seeds && IsNamedLikeSeed(test.name, waiver.test);
      list.setups[test.setup].waivers.push_back(
          {.test = waiver.test, .error = waiver.error, .reason = waiver.reason, .is_for_section = is_for_section});
    }
  }
}

Result<> CheckErrorPattern(const std::string& pattern) {
  TRY(CheckPattern(pattern));
  const Waiver waiver{.error = pattern};
  const auto matches = [&](char letter) { return waiver.Matches({&letter, 1}); };
  if (pattern.empty() || (!waiver.Matches("") && std::ranges::none_of(std::views::iota(' ', '\x7f'), matches))) {
    return {};
  }
  return Fail(ErrorKind::kBadInput,
              R"({} matches an empty line or a lone letter, so it would hide other errors too; write a few of the )"
              R"(error's words, with a backslash before each bracket or bar of its own, as in '\[SCOREBOARD\] parity')",
              Quoted(pattern));
}

bool PardonsAny(const ListFile& file) {
  return !file.waivers.empty() ||
         std::ranges::any_of(file.tests, [](const ListFile::Section& test) { return test.setup.excuse.has_value(); });
}

}  // namespace tine
