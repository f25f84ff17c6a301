#include "tools/cli/list_kinds.h"

#include "base/quoted.h"
#include "tools/cli/script_arguments.h"

namespace tine {
namespace {

using Section = ListFile::Section;

bool IsBench(const Section& test) { return test.command.words.empty(); }

Result<> RefuseKeys(const ListFile& file, const Section& section, std::initializer_list<std::string_view> keys,
                    std::string_view why) {
  for (const std::string_view key : keys) {
    const auto line = section.key_lines.find(key);
    if (line != section.key_lines.end()) return file.Complain(line->second, fmt::format("'{}' {}", key, why));
  }
  return {};
}

Result<> RefuseKeysOfCommands(const ListFile& file, const Section& section) {
  return RefuseKeys(file, section, {"image", "outputs", "cpus"},
                    "is for a test that has a 'command', a 'before' or an 'after'; add one");
}

// The line of the key that the test has, its own or its top's.
std::uint32_t LineOf(const ListFile& file, const Section& test, std::string_view key) {
  return (test.key_lines.contains(key) ? test : file.TopOf(test)).key_lines.at(key);
}

Result<> CheckSteps(const ListFile& file, const Section& test) {
  if (!IsBench(test) && test.has_steps()) {
    const std::string_view key = test.before.words.empty() ? "after" : "before";
    return file.Complain(
        LineOf(file, test, key),
        fmt::format(R"('{0}' is for a bench that `tine c++` built, and the test {1} is a command; make )"
                    R"(it a part of that, with &&, and give the test {0} = "")",
                    key, Quoted(test.name)));
  }
  if (!file.boot || test.before.words.empty()) return {};
  return file.Complain(LineOf(file, test, "before"),
                       "'before' cannot run before a boot that all tests share; leave out 'branch_at', or move this "
                       "test to a list without it");
}

// Those of an included list that has another folder would not find what lies beside that list.
Result<> CheckFolderOfCommands(const ListFile& file, const Section& test) {
  const std::filesystem::path& own = file.SourceOf(test.line).path;
  for (const auto& [key, command] :
       {std::pair("command", &test.command), {"before", &test.before}, {"after", &test.after}}) {
    if (command->words.empty() || own == file.path) continue;
    const std::uint32_t line = LineOf(file, test, key);
    std::error_code ignored;
    if (file.SourceOf(line).path != own ||
        std::filesystem::equivalent(own.parent_path() / ".", file.folder(), ignored)) {
      continue;
    }
    return file.Complain(line, fmt::format("this '{}' would start in the folder of {}, which includes it; put the two "
                                           "lists in one folder, or run this one as a job of its own",
                                           key, file.path.native()));
  }
  return {};
}

// The boot runs with the first top's keys, so any other's would be ignored.
Result<> CheckBootIsOfWholeList(const ListFile& file, const Section& top) {
  const auto& first = file.tops.front().key_lines;
  const auto line = top.key_lines.find("branch_at");
  if (line == top.key_lines.end() || (first.contains("branch_at") && first.at("branch_at") == line->second)) return {};
  return file.Complain(line->second,
                       fmt::format("'branch_at' is for the whole list; move it to {}", file.path.native()));
}

Result<> RefuseKeysOfBenches(const ListFile& file, const Section& section, const Section& test) {
  return RefuseKeys(file, section, {"max_time", "clock", "branch_at"},
                    fmt::format("is for a bench that `tine c++` built, and the test {} is a command; limit that with "
                                "timeout or max_ticks",
                                Quoted(test.name)));
}

}  // namespace

Result<> CheckKindsOfKeys(const ListFile& file) {
  const bool has_commands = file.HasCommands();
  for (const Section& top : file.tops) {
    if (!has_commands) TRY(RefuseKeysOfCommands(file, top));
    TRY(CheckBootIsOfWholeList(file, top));
  }
  for (const Section& test : file.tests) {
    if (!test.has_commands()) TRY(RefuseKeysOfCommands(file, test));
    if (!IsBench(test)) TRY(RefuseKeysOfBenches(file, test, test));
    if (!IsBench(test)) TRY(RefuseKeysOfBenches(file, file.TopOf(test), test));
    TRY(CheckSteps(file, test));
    TRY(CheckFolderOfCommands(file, test));
  }
  return {};
}

Result<> CheckFitsCommandLine(const ListFile& file, bool has_program, bool has_arguments) {
  const auto bench = std::ranges::find_if(file.tests, IsBench);
  if (bench != file.tests.end() && !has_program) {
    return file.Complain(
        bench->line, fmt::format("the test {} has no 'command'; give it one, or name a PROGRAM", Quoted(bench->name)));
  }
  if (bench == file.tests.end() && has_program) {
    return Fail(ErrorKind::kBadInput, "{}: each test has a 'command', so no test would run the PROGRAM; leave it out",
                file.path.native());
  }
  std::set<std::string_view> checked;
  for (const Section& test : file.tests) {
    const bool gets_any = has_arguments || !file.TopOf(test).setup.arguments.empty() || !test.setup.arguments.empty();
    if (!test.command.is_script || !gets_any || !checked.insert(test.command.words.front()).second) continue;
    if (const auto problem = DescribeLostArguments(test.command.words.front())) {
      return file.Complain(test.line, *problem);
    }
  }
  return {};
}

}  // namespace tine
