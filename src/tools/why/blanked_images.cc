#include "tools/why/blanked_images.h"

#include <sys/stat.h>

#include <cstring>
#include <ranges>
#include <set>

#include "abi/withheld_file.h"
#include "data/store/memory_blobs.h"
#include "data/store/scratch_blobs.h"
#include "execute/command/image_index.h"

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

Result<Blanks> FindInImage(const std::set<FileRef>& files, const FileRef& image, BlobSource& source) {
  const FileReader reader(source, image);
  const abi::ImageHeader header = TRY(ReadImageHeader(TRY(reader.ReadRange(0, sizeof(abi::ImageHeader))), image.size));
  Bytes index = TRY(reader.ReadRange(0, abi::ImageIndexBytes(header)));
  TRY(CheckImageIndex(header, index));
  std::vector<abi::ImageEntry> entries(header.entry_count);
  std::memcpy(entries.data(), &index[sizeof(header)], std::span(entries).size_bytes());
  Blanks found;
  for (abi::ImageEntry& entry : entries) {
    const auto alike = files.lower_bound({.size = entry.size});
    if (!S_ISREG(entry.mode) || entry.size == 0 || alike == files.end() || alike->size != entry.size) continue;
    const std::uint64_t end = entry.start + entry.size;
    if (!files.contains(TRY(HashOfPart(reader, entry.start, end)))) continue;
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
  std::set<FileRef> others;
  for (const TestSetup& setup : list.setups) others.merge(FilesOf(list, setup));
  for (const FileRef& file : FilesOf(list, own)) others.erase(file);
  std::error_code no_folder;  // ScratchBlobs will then say so.
  ScratchBlobs scratch(std::filesystem::temp_directory_path(no_folder), kMostBytesInMemory);
  for (std::optional<CommandSetup>* command : {&own.command, &own.before, &own.after}) {
    for (FileRef& image : *command ? (*command)->images : std::span<FileRef>()) {
      const Blanks blanks = TRY(FindInImage(others, image, source));
      if (blanks.extents.empty()) continue;
      image = TRY(Blanked(blanks, FileReader(source, image), scratch));
      TRY(home.Store(run.manifest.spec, image, scratch));
    }
  }
  return run;
}

}  // namespace tine
