#include "tools/dashboard/error_in_log.h"

#include <re2/re2.h>

#include "data/store/file_cursor.h"
#include "net/deadline.h"
#include "tools/report/outcome_text.h"

namespace tine {
namespace {

constexpr std::uint64_t kBytesOnEachSide = 32 << 10;
constexpr std::chrono::seconds kLongestSearch{2};

// Where that line begins. They count from 1.
Result<std::uint64_t> FindLine(const FileRef& file, std::uint64_t number, FileCursor& cursor) {
  const Deadline enough = After(kLongestSearch);
  std::uint64_t offset = 0;
  while (number > 1 && offset < file.size && !Passed(enough)) {
    const std::string_view piece = AsText(TRY(cursor.ReadUpTo(offset, file.size - offset)));
    std::size_t passed = 0;
    for (std::size_t end = 0; number > 1 && (end = piece.find('\n', passed)) != std::string_view::npos; --number) {
      passed = end + 1;
    }
    offset += number > 1 ? piece.size() : passed;
  }
  if (number == 1) return offset;
  return Fail(ErrorKind::kNotFound, "the line was not reached");
}

Result<std::string> ReadBetween(std::uint64_t from, std::uint64_t to, FileCursor& cursor) {
  std::string text;
  while (from + text.size() < to) text += AsText(TRY(cursor.ReadUpTo(from + text.size(), to - from - text.size())));
  return text;
}

Result<Json> AroundLine(const std::string& name, const FileRef& file, std::uint64_t number, BlobSource& blobs) {
  FileCursor cursor(blobs, file);
  const std::uint64_t at = TRY(FindLine(file, number, cursor));
  std::string before = TRY(ReadBetween(at - std::min(at, kBytesOnEachSide), at, cursor));
  if (before.size() < at) before.erase(0, before.find('\n') + 1);
  const std::string text =
      before + WholeLetters(TRY(ReadBetween(at, std::min(file.size, at + kBytesOnEachSide), cursor)));
  return Json{{"name", name},       {"text", text},
              {"bytes", file.size}, {"whole", text.size() == file.size},
              {"line", number},     {"lines_before", std::ranges::count(before, '\n')}};
}

// Whether the reason quotes its last line, as it does for a test that exits or aborts.
bool EndsWithQuote(const Json& log, const std::string& reason) {
  constexpr std::size_t kBytesInAnyQuote = 40;
  std::string text = log.value("text", "");
  text.erase(text.find_last_not_of("\r\n") + 1);
  return !text.empty() && reason.contains(", after: " + text.substr(text.find_last_of("\r\n") + 1, kBytesInAnyQuote));
}

}  // namespace

void OpenAtError(const RunRecord& record, const TestCase& test, BlobSource& blobs, Json& logs) {
  static const RE2 kPlace(R"(\nat (.+):(\d+)$)", RE2::Latin1);
  const std::string reason = test.reason();
  std::string name;
  std::uint64_t number = 0;
  const bool has_place = RE2::PartialMatch(reason, kPlace, &name, &number);
  const auto log = std::ranges::find_if(
      logs, [&](const Json& each) { return has_place ? each.at("name") == name : EndsWithQuote(each, reason); });
  if (log == logs.end()) return;
  if (const auto file = record.files.find(test.name + "/" + name); has_place && file != record.files.end()) {
    if (Result<Json> around = AroundLine(name, file->second, number, blobs)) *log = *std::move(around);
  }
  (*log)["has_error"] = true;
}

}  // namespace tine
