#include "tools/why/blanked_images.h"

#include <re2/re2.h>
#include <sys/stat.h>

#include <cstring>
#include <deque>
#include <ranges>
#include <set>

#include "abi/withheld_file.h"
#include "data/store/memory_blobs.h"
#include "data/store/scratch_blobs.h"
#include "execute/command/image_index.h"
#include "execute/command/image_stack.h"

namespace tine {
namespace {

constexpr std::uint64_t kMostBytesInMemory = 64 << 20;

struct Blanks {
  Bytes index;                                     // The image's, with those files marked as withheld.
  std::map<std::uint64_t, std::uint64_t> extents;  // Of their contents: each end, with its beginning.
};

std::set<FileRef> FilesOf(const TestList& list, const TestSetup& setup) {
  std::set<FileRef> files;
  for (const auto& [name, file] : setup.expect) files.insert(file);
  for (const std::uint32_t set : setup.file_sets) {
    for (const auto& [name, file] : list.file_sets[set]) files.insert(file);
  }
  return files;
}

Result<FileRef> HashOfPart(const FileReader& image, std::uint64_t begin, std::uint64_t end) {
  HashingSink sink;
  FileWriter writer(sink);
  for (; begin < end; begin += kChunkBytes)
    TRY(writer.Append(TRY(image.ReadRange(begin, std::min<std::uint64_t>(kChunkBytes, end - begin)))));
  return std::move(writer).Finish();
}

// See CommandPlace::listed_paths.
class ListedPaths {
 public:
  explicit ListedPaths(std::span<const std::string> paths) : paths_(paths.begin(), paths.end()) {
    for (const std::string& path : paths) {
      std::string pattern = RE2::QuoteMeta(path);
      if (RE2::GlobalReplace(&pattern, R"(\\\{seed\\\})", "[0-9]+") > 0) seeded_.emplace_back(pattern, RE2::Latin1);
    }
  }

  // It, or a folder that it is in.
  bool Has(std::string path) const {
    for (; !path.empty(); path.resize(path.rfind('/'))) {
      const auto matches = [&](const RE2& pattern) { return RE2::FullMatch(path, pattern); };
      if (paths_.contains(path) || std::ranges::any_of(seeded_, matches)) return true;
    }
    return false;
  }

 private:
  std::set<std::string> paths_;
  std::deque<RE2> seeded_;
};

struct Choice {
  std::set<FileRef> own;
  std::set<FileRef> others;
  ListedPaths listed;
};

Result<Blanks> FindInImage(const Choice& choice, const FileRef& image, BlobSource& source) {
  const FileReader reader(source, image);
  const abi::ImageHeader header = TRY(ReadImageHeader(TRY(reader.ReadRange(0, sizeof(abi::ImageHeader))), image.size));
  Bytes index = TRY(reader.ReadRange(0, abi::ImageIndexBytes(header)));
  TRY(CheckImageIndex(header, index));
  std::vector<abi::ImageEntry> entries(header.entry_count);
  std::memcpy(entries.data(), &index[sizeof(header)], std::span(entries).size_bytes());
  Blanks found;
  const std::vector<std::string> paths = ListPaths(index);
  for (auto path = paths.begin(); abi::ImageEntry & entry : entries) {
    const bool is_listed = choice.listed.Has(*path++);
    const auto alike = choice.others.lower_bound({.size = entry.size});
    const bool may_be_copy = alike != choice.others.end() && alike->size == entry.size;
    if (!S_ISREG(entry.mode) || entry.size == 0 || (!is_listed && !may_be_copy)) continue;
    const std::uint64_t end = entry.start + entry.size;
    const FileRef contents = TRY(HashOfPart(reader, entry.start, end));
    if (choice.own.contains(contents) || (!is_listed && !choice.others.contains(contents))) continue;
    found.extents[end] = entry.start;
    entry.mode = abi::kModeOfWithheldFile;
  }
  std::memcpy(&index[sizeof(header)], entries.data(), std::span(entries).size_bytes());
  found.index = std::move(index);
  return found;
}

Result<FileRef> Blanked(const Blanks& blanks, const FileReader& image, BlobSink& sink) {
  const auto& [index, extents] = blanks;
  FileWriter writer(sink);
  std::uint64_t offset = 0;
  TRY(image.ForEachChunk([&](ByteView chunk) {
    Bytes copy = ToBytes(chunk);
    const std::uint64_t begin = std::exchange(offset, offset + chunk.size());
    if (begin < index.size()) std::memcpy(copy.data(), &index[begin], std::min(copy.size(), index.size() - begin));
    for (auto extent = extents.upper_bound(begin); extent != extents.end() && extent->second < offset; ++extent) {
      const std::uint64_t first = std::max(extent->second, begin);
      std::memset(&copy[first - begin], 0, std::min(extent->first, offset) - first);
    }
    return writer.Append(copy);
  }));
  return std::move(writer).Finish();
}

}  // namespace

Result<SavedJob> BlankOtherTestsFiles(SavedJob run, std::uint32_t test, BlobSource& source, RunService& home) {
  TestList& list = *run.list;
  TestSetup& own = list.setups[list.tests[test].setup];
  if (!list.commands) return run;
  Choice choice{.own = FilesOf(list, own),
                .listed = ListedPaths(list.commands->listed_paths.value_or(std::vector<std::string>()))};
  for (const TestSetup& setup : list.setups) choice.others.merge(FilesOf(list, setup));
  if (list.commands->listed_paths) list.commands->listed_paths->clear();
  std::error_code no_folder;  // ScratchBlobs will then say so.
  ScratchBlobs scratch(std::filesystem::temp_directory_path(no_folder), kMostBytesInMemory);
  for (std::optional<CommandSetup>* command : {&own.command, &own.before, &own.after}) {
    for (FileRef& image : *command ? (*command)->images : std::span<FileRef>()) {
      const Blanks blanks = TRY(FindInImage(choice, image, source));
      if (blanks.extents.empty()) continue;
      image = TRY(Blanked(blanks, FileReader(source, image), scratch));
      TRY(home.Store(run.manifest.spec, image, scratch));
    }
  }
  return run;
}

}  // namespace tine
