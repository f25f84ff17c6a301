#include "execute/judge/file_checks.h"

#include <algorithm>

#include "base/quoted.h"
#include "execute/judge/line_search.h"

namespace tine {
namespace {

constexpr std::size_t kMostBytesOfLastLine = 300;
constexpr std::size_t kMostBytesAroundDifference = 60;

// Up to `size` bytes of a file that is read a chunk at a time.
Result<std::string> ReadChunks(const auto& chunk_at, std::uint64_t file_size, std::uint64_t offset, std::size_t size) {
  std::string part;
  for (const std::uint64_t end = std::min(file_size, offset + size); offset < end;) {
    const Blob chunk = TRY(chunk_at(offset / kChunkBytes));
    const std::string_view some = AsText(chunk.bytes()).substr(offset % kChunkBytes, end - offset);
    part += some;
    offset += some.size();
  }
  return part;
}

auto ChunksOf(JudgedFiles& files, const std::string& name) {
  return [&files, &name](std::uint64_t index) { return files.ReadSome(name, index * kChunkBytes); };
}

// Where two files part. Lines count from 1.
struct Difference {
  std::uint64_t offset = 0;
  std::uint64_t line = 1;
  std::uint64_t line_offset = 0;
};

Result<Difference> FindDifference(const auto& one, const auto& other, std::uint64_t shorter_size) {
  Difference at;
  while (at.offset < shorter_size) {
    const Blob ones = TRY(one(at.offset / kChunkBytes));
    const Blob others = TRY(other(at.offset / kChunkBytes));
    const std::string_view text = AsText(ones.bytes());
    const std::string_view same(text.begin(), std::ranges::mismatch(text, AsText(others.bytes())).in1);
    at.line += std::ranges::count(same, '\n');
    if (same.contains('\n')) at.line_offset = at.offset + same.rfind('\n') + 1;
    at.offset += same.size();
    if (same.size() < kChunkBytes) break;
  }
  return at;
}

Result<std::string> ShowLine(const auto& chunk_at, std::uint64_t size, const Difference& at) {
  if (at.line_offset == size) return std::string("the end of the file");
  const std::size_t before = std::min(at.offset - at.line_offset, kMostBytesAroundDifference);
  const std::string text = TRY(ReadChunks(chunk_at, size, at.offset - before, before + kMostBytesAroundDifference));
  // The line's end is shown only if that is what differs.
  const std::size_t end = text.find('\n');
  return Quoted(text.substr(0, end == before ? end + 1 : end));
}

}  // namespace

Result<std::string> JudgedFiles::ReadPart(const std::string& name, std::uint64_t offset, std::size_t size) {
  return ReadChunks(ChunksOf(*this, name), TRY(Size(name)).value_or(0), offset, size);
}

Result<std::string> LastLineOf(const std::string& log, std::uint64_t rules_version, JudgedFiles& files) {
  const std::uint64_t size = TRY(files.Size(log)).value_or(0);
  std::string end = TRY(files.ReadPart(log, size - std::min(size, kMostBytesOfLastLine), size));
  end.erase(end.find_last_not_of("\r\n") + 1);
  return end.substr(end.find_last_of(rules_version >= kRulesOfReturns ? "\r\n" : "\n") + 1);
}

Result<std::string> ExplainNoPass(const JudgedPart& part, std::uint64_t rules_version, JudgedFiles& files) {
  std::string reason = fmt::format("no line matches pass = '{}'", part.pass.value_or(""));
  for (const std::string& log : part.unwritten_logs) reason += fmt::format(", and it did not write {}", log);
  const std::string words = TRY(LastLineOf(kStdoutLog, rules_version, files));
  return words.empty() ? reason : fmt::format("{}\n{} ends: {}", reason, kStdoutLog, words);
}

std::string ExplainUnwrittenLog(const std::string& log) {
  return fmt::format("it did not write {}, which logs names", log);
}

std::string ExplainTooLongLine() {
  return fmt::format("a line of over {} MiB cannot be searched for a fail that has *, + or {{; print shorter lines",
                     LineSearch::kMostLineBytes >> 20);
}

Result<std::optional<Mismatch>> CompareFile(const std::string& name, const FileRef& expected, JudgedFiles& files) {
  const std::optional<std::uint64_t> size = TRY(files.Size(name));
  if (!size)
    return Mismatch{.reason = fmt::format("it did not write {}, which expect names", name), .is_only_short = true};
  if (TRY(files.Seal(name)) == expected) return std::nullopt;

  const FileReader reader(files.inputs(), expected);
  const auto written = ChunksOf(files, name);
  const auto wanted = [&](std::uint64_t index) { return reader.Chunk(index); };
  const Difference at = TRY(FindDifference(written, wanted, std::min(*size, expected.size)));
  const std::string is = TRY(ShowLine(written, *size, at));
  const std::string should_be = TRY(ShowLine(wanted, expected.size, at));
  std::string reason =
      fmt::format("{} differs at line {}: it has {}, and expect has {}\nfrom byte {}; it has {} bytes, and expect {}",
                  name, at.line, is, should_be, at.offset, *size, expected.size);
  return Mismatch{.reason = std::move(reason), .is_only_short = at.offset == *size};
}

}  // namespace tine
