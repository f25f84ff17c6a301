#include "compute/engine/parting_view.h"

#include "execute/task/test_list.h"
#include "execute/task/test_text.h"

namespace tine {
namespace {

constexpr std::size_t kMostLogs = 64;
constexpr std::size_t kMostOtherFiles = 256;

Result<Bytes> ReadWithoutMiddle(const WholeFile& file, std::uint64_t most_bytes, BlobSource& source) {
  const FileReader reader(source, file.contents, file.maker);
  const std::uint64_t size = file.contents.size;
  if (size <= most_bytes) return reader.ReadAll();
  const std::uint64_t end_bytes = most_bytes / 2;
  Bytes bytes = TRY(reader.ReadRange(0, most_bytes - end_bytes));
  Append(bytes, AsBytes(TestText::DescribeGap(size - most_bytes)));
  Append(bytes, TRY(reader.ReadRange(size - end_bytes, end_bytes)));
  return bytes;
}

// Its logs, with its text among them, or else its other files; the smallest first.
std::vector<std::string> ListBySize(const ViewOfTest& view, bool logs, std::size_t most) {
  std::vector<std::string> names;
  for (const auto& [name, file] : view.whole) {
    if (file.is_log == logs) names.push_back(name);
  }
  const auto size_of = [&](const std::string& name) { return view.whole.at(name).contents.size; };
  std::ranges::stable_sort(names, {}, [&](const std::string& name) {
    return std::pair(name != kStdoutLog && name != kStderrLog, size_of(name));
  });
  names.resize(std::min(names.size(), most));
  std::ranges::stable_sort(names, {}, size_of);
  return names;
}

}  // namespace

void AddPartingBytes(ViewOfTest& view, std::uint64_t most_bytes, BlobSource& source) {
  const auto add = [&](const std::string& name, std::uint64_t share) {
    const WholeFile& file = view.whole.at(name);
    Result<Bytes> bytes = ReadWithoutMiddle(file, share, source);
    if (!bytes) return;
    view.files[name] = {file.contents.size, *std::move(bytes)};
    most_bytes -= std::min(share, file.contents.size);
  };
  // Each log has an equal share of what the shorter ones have left.
  const std::vector<std::string> logs = ListBySize(view, /*logs=*/true, kMostLogs);
  for (std::size_t left = logs.size(); const std::string& name : logs) add(name, most_bytes / left--);
  for (const std::string& name : ListBySize(view, /*logs=*/false, kMostOtherFiles)) {
    if (view.whole.at(name).contents.size <= most_bytes) add(name, most_bytes);
  }
}

std::map<std::uint64_t, ByteView> PiecesOf(const ViewOfTest::Part& part) {
  const ByteView bytes = part.bytes;
  const std::size_t longest = std::min(TestText::DescribeGap(UINT64_MAX).size(), bytes.size());
  for (std::size_t note_bytes = TestText::DescribeGap(0).size(); note_bytes <= longest; ++note_bytes) {
    const std::uint64_t kept = bytes.size() - note_bytes;
    const std::uint64_t start = kept - kept / 2;
    if (kept < part.file_bytes &&
        AsText(bytes.subspan(start, note_bytes)) == TestText::DescribeGap(part.file_bytes - kept)) {
      return {{0, bytes.first(start)}, {part.file_bytes - kept / 2, bytes.last(kept / 2)}};
    }
  }
  return {{0, bytes}};
}

}  // namespace tine
