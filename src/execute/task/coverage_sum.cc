#include "execute/task/coverage_sum.h"

#include <algorithm>
#include <charconv>
#include <set>

#include "base/memory/account.h"

namespace tine {
namespace {

// A point's line is C 'NAME' COUNT.
constexpr std::string_view kBeforeName = "C '";
constexpr std::string_view kAfterName = "' ";

using Counts = std::vector<std::uint64_t>;

// Calls visit(name, count).
Result<> ForEachPoint(const OutputFile& file, BlobSource& source, auto visit) {
  const auto take = [&](std::string_view line) {
    if (!line.starts_with(kBeforeName)) return;
    line.remove_prefix(kBeforeName.size());
    const std::string_view name = line.substr(0, line.find(kAfterName));
    line.remove_prefix(std::min(line.find_first_not_of(' ', name.size() + 1), line.size()));
    std::uint64_t count = 0;
    std::from_chars(line.begin(), line.end(), count);
    visit(name, count);
  };
  std::string begun;
  TRY(FileReader(source, file.contents, file.maker).ForEachChunk([&](ByteView chunk) {
    std::string_view text = AsText(chunk);
    for (std::size_t end = text.find('\n'); end != std::string_view::npos; end = text.find('\n')) {
      take(begun.empty() ? text.substr(0, end) : std::string_view(begun.append(text, 0, end)));
      begun.clear();
      text.remove_prefix(end + 1);
    }
    begun.append(text);
    return MakeRoom();
  }));
  take(begun);
  return {};
}

}  // namespace

Result<> ForEachCoveragePoint(const OutputFile& file, BlobSource& source, const VisitPoint& visit) {
  return ForEachPoint(file, source, visit);
}

Result<bool> StartsAsCoverage(const OutputFile& file, BlobSource& source) {
  if (file.contents.size < kCoverageHeader.size()) return false;
  return AsText(TRY(FileReader(source, file.contents, file.maker).Chunk(0)).bytes()).starts_with(kCoverageHeader);
}

Result<> CoverageSum::Add(const CoverageFile& file, BlobSource& source) {
  const auto [layout, is_new] = layouts_.try_emplace(file.points);
  std::vector<std::uint64_t*>& totals = layout->second;
  if (is_new || !file.counts) {
    totals.clear();
    return ForEachPoint(file.whole, source, [&](std::string_view name, std::uint64_t count) {
      // Verilator's own files are nearly in order.
      *totals.emplace_back(&totals_.try_emplace(totals_.end(), std::string(name))->second) += count;
    });
  }
  const FileReader reader(source, file.counts->contents, file.counts->maker);
  const Counts counts = TRY(Decode<Counts>(TRY(reader.ReadAll()), "counts of coverage"));
  if (counts.size() != totals.size()) return Fail(ErrorKind::kBadInput, "malformed counts of coverage");
  for (std::size_t i = 0; i < counts.size(); ++i) *totals[i] += counts[i];
  return {};
}

Result<FileRef> CoverageSum::Write(BlobSink& sink) const {
  FileWriter file(sink);
  TRY(file.Append(AsBytes(kCoverageHeader)));
  for (const auto& [name, total] : totals_) {
    TRY(file.Append(AsBytes(fmt::format("{}{}{}{}\n", kBeforeName, name, kAfterName, total))));
  }
  return std::move(file).Finish();
}

Result<std::optional<CoverageFile>> AsCoverageFile(const OutputFile& file, TaskBlobs& blobs) {
  if (!TRY(StartsAsCoverage(file, blobs))) return std::nullopt;
  CoverageFile found = {.whole = file};
  if (file.contents.chunk_count() == 1) return found;

  Counts counts;
  std::string names;
  const auto hash_names = [&] {
    found.points = HashValues("points of coverage", found.points, std::exchange(names, {}));
  };
  TRY(ForEachPoint(file, blobs, [&](std::string_view name, std::uint64_t count) {
    counts.push_back(count);
    if (names.append(name).append("\n").size() >= kChunkBytes) hash_names();
  }));
  hash_names();
  found.counts = {.maker = blobs.task(), .contents = TRY(WriteFile(blobs, Encode(counts)))};
  return found;
}

std::uint64_t BytesToSum(std::span<const CoverageFile> files) {
  std::set<Hash> known;
  std::uint64_t size_bytes = 0;
  for (const CoverageFile& file : files) {
    size_bytes += (known.insert(file.points).second ? file.whole : file.counts.value_or(file.whole)).contents.size;
  }
  return size_bytes;
}

Result<OutputFile> SumCoverageFiles(std::span<const CoverageFile> files, TaskBlobs& blobs) {
  std::vector<Ref> roots;
  for (const CoverageFile& file : files) {
    const OutputFile wanted = file.counts.value_or(file.whole);
    roots.push_back({wanted.contents.root, wanted.maker});
  }
  blobs.Prefetch(roots);
  CoverageSum sum;
  for (const CoverageFile& file : files) TRY(sum.Add(file, blobs));
  return OutputFile{.maker = blobs.task(), .contents = TRY(sum.Write(blobs))};
}

}  // namespace tine
