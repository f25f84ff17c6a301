#include "execute/task/test_list.h"

#include <re2/re2.h>

#include <algorithm>
#include <set>
#include <unordered_set>

#include "base/memory/account.h"
#include "base/quoted.h"
#include "base/relative_name.h"

namespace tine {
namespace {

constexpr std::uint64_t kRulesOfLists = 12;

Result<> CheckFileName(const std::string& name) {
  if (IsPlainRelativeName(name)) return {};
  return Fail(ErrorKind::kBadInput, "{} cannot name a file in a test's working folder", Quoted(name));
}

Result<> CheckFileNames(const FileSet& files) {
  for (const auto& [name, file] : files) TRY(CheckFileName(name));
  return {};
}

Result<> CheckPlace(std::uint32_t place, const auto& table) {
  if (place < table.size()) return {};
  return Fail(ErrorKind::kBadInput, "malformed list of tests");
}

std::vector<FileRef> FilesNamedBy(const TestList& list) {
  std::set<FileRef> named;
  const auto note = [&](const FileSet& files) {
    for (const auto& [name, file] : files) named.insert(file);
  };
  std::ranges::for_each(list.file_sets, note);
  std::ranges::for_each(list.setups, note, &TestSetup::expect);
  if (list.commands) named.insert(list.commands->kernel);
  for (const TestSetup& setup : list.setups) {
    for (const auto* command : {&setup.command, &setup.before, &setup.after}) {
      if (*command) named.insert((*command)->images.begin(), (*command)->images.end());
    }
  }
  return {named.begin(), named.end()};
}

// Whether one of its alternatives does, or needs a carriage return, which also ends a line. Not so [^\n], \n? or
// (\n|$).
bool NeedsNewline(std::string_view pattern) {
  static const RE2 kPart(R"((?s)(\\Q.*?(?:\\E|$)|\\.|\[\^?\]?(?:\[:\^?\w+:\]|\\.|[^\]])*\]|.)((?:[?*]|\{0)?))",
                         RE2::Latin1);
  int depth = 0;
  std::string last;
  re2::StringPiece rest(pattern.data(), pattern.size());
  const auto is_text = [](unsigned char byte) { return std::isalnum(byte) != 0 || byte == ' '; };
  for (std::string part, optional; RE2::Consume(&rest, kPart, &part, &optional); last = part + optional) {
    depth += static_cast<int>(part == "(") - static_cast<int>(part == ")");
    if (!optional.empty() || (part != "\n" && part != "\\n" && part != "\r" && part != "\\r")) continue;
    if (depth == 0 || (last.size() == 1 && is_text(last[0])) || (!rest.empty() && is_text(rest[0]))) return true;
  }
  return false;
}

}  // namespace

bool ListedTest::Valid() const { return MakeRoom(name.size()).has_value(); }

Result<> TestList::Check() const {
  if (tests.empty()) return Fail(ErrorKind::kBadInput, "the list has no tests");
  for (const FileSet& files : file_sets) TRY(CheckFileNames(files));
  for (const TestSetup& setup : setups) {
    for (const std::uint32_t place : setup.file_sets) TRY(CheckPlace(place, file_sets));
    TRY(CheckFileNames(setup.expect));
    const bool has_steps = setup.before || setup.after;
    if (((setup.command || has_steps) && !commands) || ((setup.command || setup.before) && boot) ||
        (setup.command && has_steps)) {
      return Fail(ErrorKind::kBadInput, "malformed list of tests");
    }
    if (setup.own_argument_count > 0) TRY(CheckPlace(setup.own_argument_count - 1, setup.arguments));
    for (const std::string& log : setup.logs) TRY(CheckFileName(log));
  }
  TRY(MakeRoom(tests.size() * sizeof(void*)));
  std::unordered_set<std::string_view> names(tests.size());
  for (const ListedTest& test : tests) {
    TRY(MakeRoom());
    TRY(CheckTestName(test.name));
    TRY(CheckPlace(test.setup, setups));
    if (!names.insert(test.name).second) return Fail(ErrorKind::kBadInput, "two tests are named {}", Quoted(test.name));
  }
  return boot ? CheckPlace(boot->setup, setups) : Result<>();
}

Result<> CheckTestName(std::string_view name) {
  if (name.size() > TestList::kMostNameBytes || name.contains('/') || !IsPlainRelativeName(name)) {
    return Fail(ErrorKind::kBadInput,
                "{} cannot name a test, since its files go in a folder of that name; use 1 to {} bytes, with no '/'",
                Quoted(name), TestList::kMostNameBytes);
  }
  if (name == "coverage.dat") {
    return Fail(ErrorKind::kBadInput, "a test cannot be named coverage.dat, which is the sum of the tests' coverage");
  }
  return {};
}

Result<> CheckPattern(const std::string& pattern) {
  const RE2 compiled(pattern, RE2::Quiet);
  if (!compiled.ok())
    return Fail(ErrorKind::kBadInput, "{} is not an RE2 expression: {}", Quoted(pattern), compiled.error());
  if (pattern.contains('\b')) {
    return Fail(ErrorKind::kBadInput, R"({} has a backspace, which is what \b means in double quotes; use single ones)",
                Quoted(pattern));
  }
  if (!NeedsNewline(pattern)) return {};
  return Fail(ErrorKind::kBadInput,
              "{} asks for a newline or a carriage return, which no line has; write it on one line, with $ for the end",
              Quoted(pattern));
}

Result<> CheckRulesHaveLists(std::uint64_t rules_version) {
  if (rules_version >= kRulesOfLists) return {};
  return Fail(ErrorKind::kBadInput, "the program was built before there was --tests; build it again");
}

Result<> AddTestList(const TestList& list, BlobSink& sink, JobSpec& job) {
  TRY(list.Check());
  job.tests = TRY(WriteFile(sink, Encode(list)));
  job.test_files = FilesNamedBy(list);
  return {};
}

Result<TestList> DecodeTestList(ByteView bytes) {
  Result<TestList> list = Decode<TestList>(bytes, "list of tests");
  TRY(MakeRoom());
  if (list) TRY(list->Check());
  return list;
}

Result<TestList> ReadTestList(const JobSpec& job, BlobSource& source) {
  return DecodeTestList(TRY(FileReader(source, job.tests.value_or(FileRef())).ReadAll()));
}

Result<> CheckFilesOfList(const JobSpec& job, BlobSource& source) {
  const std::vector<FileRef> named = FilesNamedBy(TRY(ReadTestList(job, source)));
  if (std::ranges::mismatch(named, job.test_files).in1 == named.end()) return {};
  return Fail(ErrorKind::kBadInput, "the list of tests names other files than its job does");
}

}  // namespace tine
