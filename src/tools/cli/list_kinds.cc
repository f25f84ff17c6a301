#include "tools/cli/list_kinds.h"

#include "base/quoted.h"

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
  return RefuseKeys(file, section, {"image", "outputs", "cpus"}, "is for a test that has a 'command'; add one");
}

Result<> RefuseKeysOfBenches(const ListFile& file, const Section& section, const Section& test) {
  return RefuseKeys(file, section, {"max_time", "clock", "branch_at"},
                    fmt::format("is for a bench that `tine c++` built, and the test {} is a command; limit that with "
                                "timeout or max_ticks",
                                Quoted(test.name)));
}

bool MayEndInComment(std::string_view script) {
  script = script.substr(0, script.find_last_not_of(" \t\n") + 1);
  const std::string_view line = script.substr(script.rfind('\n') + 1);
  return line.starts_with('#') || line.contains(" #") || line.contains("\t#") || line.contains(";#");
}

}  // namespace

Result<> CheckKindsOfKeys(const ListFile& file) {
  if (!file.HasCommands()) TRY(RefuseKeysOfCommands(file, file.top));
  for (const Section& test : file.tests) {
    TRY(IsBench(test) ? RefuseKeysOfCommands(file, test) : RefuseKeysOfBenches(file, test, test));
    if (!IsBench(test)) TRY(RefuseKeysOfBenches(file, file.top, test));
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
  for (const Section& test : file.tests) {
    const bool gets_any = has_arguments || !file.top.setup.arguments.empty() || !test.setup.arguments.empty();
    if (!test.command.is_script || !gets_any || !MayEndInComment(test.command.words.front())) continue;
    return file.Complain(test.line,
                         "this test's arguments would follow a # in the last line of its 'command', and a comment "
                         "would hide them; move the # to an earlier line");
  }
  return {};
}

}  // namespace tine
