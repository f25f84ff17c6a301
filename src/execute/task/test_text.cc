#include "execute/task/test_text.h"

#include "execute/task/test_list.h"

namespace tine {
namespace {

using enum abi::Stream;

constexpr std::uint64_t kBytesKeptAtStart = 16 << 20;
constexpr std::uint64_t kBytesKeptAtEnd = 1 << 20;

}  // namespace

std::string TestText::ScratchFileOf(abi::Stream stream) { return "/" + LogOf(stream); }

Result<> TestText::Add(abi::Stream stream, ByteView text) {
  return TRY(IsTooLong()) ? Result<>() : files_.AddText(ScratchFileOf(stream), text);
}

Result<std::pair<std::uint64_t, std::uint64_t>> TestText::Sizes() {
  const std::uint64_t of_stdout = TRY(files_.Size(ScratchFileOf(kStdout))).value_or(0);
  return std::pair(of_stdout, TRY(files_.Size(ScratchFileOf(kStderr))).value_or(0));
}

Result<bool> TestText::IsTooLong() {
  const auto [of_stdout, of_stderr] = TRY(Sizes());
  return of_stdout + of_stderr > kMostBytes;
}

std::string TestText::DescribeLimit() {
  return fmt::format("the test printed more than {} GiB of text; write to a file, and name it in logs",
                     kMostBytes >> 30);
}

std::string TestText::DescribeGap(std::uint64_t size_bytes) {
  return fmt::format("{}{} bytes of this test's text are left out here]\n", kStartOfGap, size_bytes);
}

Result<std::vector<std::pair<std::string, std::string>>> TestText::MakeOutputs() {
  std::vector<std::pair<std::string, std::string>> moved;
  for (const abi::Stream stream : {kStdout, kStderr}) {
    const std::string log = LogOf(stream);
    std::string free_name = log;
    while (TRY(files_.LookUp(free_name)) != abi::LookUp::kNothing) free_name += kOwnSuffix;
    if (free_name != log) {
      files_.MoveAtEnd(log, free_name);
      moved.emplace_back(log, free_name);
    }
    files_.MoveAtEnd(ScratchFileOf(stream), log);
  }
  moved_ = moved;
  return moved;
}

void TestText::TakeBackOutputs(std::span<const std::pair<std::string, std::string>> moved) {
  for (const abi::Stream stream : {kStdout, kStderr}) files_.MoveAtEnd(LogOf(stream), ScratchFileOf(stream));
  for (const auto& [log, kept_as] : moved) files_.MoveAtEnd(kept_as, log);
  moved_.reset();
}

void TestText::TakeBackAnyOutputs() {
  if (moved_) TakeBackOutputs(*moved_);
}

Result<> TestText::CutMiddles() {
  for (const abi::Stream stream : {kStdout, kStderr}) TRY(CutMiddle(LogOf(stream)));
  return {};
}

Result<> TestText::CutMiddle(const std::string& log) {
  const std::uint64_t size = TRY(files_.Size(log)).value_or(0);
  if (size <= kBytesKeptAtStart + kBytesKeptAtEnd) return {};
  std::string end = DescribeGap(size - kBytesKeptAtStart - kBytesKeptAtEnd);
  for (std::uint64_t offset = size - kBytesKeptAtEnd; offset < size;) {
    const Blob some = TRY(files_.ReadSome(log, offset));
    end += AsText(some.bytes());
    offset += some.bytes().size();
  }
  TRY(TRY(files_.Make(log, size))->Resize(kBytesKeptAtStart));
  return files_.AddText(log, AsBytes(end));
}

}  // namespace tine
