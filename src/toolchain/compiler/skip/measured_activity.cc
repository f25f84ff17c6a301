#include "toolchain/compiler/skip/measured_activity.h"

#include <llvm/Support/FileSystem.h>
#include <llvm/Support/MemoryBuffer.h>
#include <llvm/Support/xxhash.h>

#include <cstring>

#include "abi/activity.h"

namespace tine::skip {
namespace {

using abi::activity::kMagic;
using abi::activity::kSamples;
using abi::activity::Record;

static_assert(Activity().size() == kSamples);
constexpr std::size_t kMostFiles = 8;

std::vector<std::string> FilesUnder(llvm::StringRef folder) {
  std::vector<std::string> paths;
  std::error_code error;
  for (llvm::sys::fs::recursive_directory_iterator entry(folder, error, /*follow_symlinks=*/false), end; entry != end;
       entry.increment(error)) {
    if (entry->path().ends_with(abi::activity::kFileSuffix) && llvm::sys::fs::is_regular_file(entry->path()))
      paths.push_back(entry->path());
  }
  llvm::sort(paths);
  return paths;
}

}  // namespace

MeasuredActivity ReadActivityUnder(llvm::StringRef folder) {
  const std::vector<std::string> paths = FilesUnder(folder);
  const std::size_t count = std::min(paths.size(), kMostFiles);
  std::vector<std::unique_ptr<llvm::MemoryBuffer>> files;
  for (std::size_t i = 0; i < count; ++i) {
    auto file = llvm::MemoryBuffer::getFile(paths[i * paths.size() / count], false, /*RequiresNullTerminator=*/false);
    if (file && (*file)->getBuffer().starts_with({kMagic.data(), kMagic.size()})) files.push_back(std::move(*file));
  }
  MeasuredActivity measured;
  for (std::size_t i = 0; i < files.size(); ++i) {
    llvm::StringRef bytes = files[i]->getBuffer().drop_front(kMagic.size());
    for (Record record; bytes.size() >= sizeof record; bytes = bytes.drop_front(sizeof record)) {
      std::memcpy(&record, bytes.data(), sizeof record);
      for (std::size_t bit = i; bit < kSamples; bit += files.size()) {
        if ((record.changes[bit / 64] >> (bit % 64) & 1) != 0) measured[record.key].set(bit);
      }
    }
  }
  return measured;
}

std::uint64_t KeyOfSignal(llvm::StringRef table_class, llvm::StringRef instance, llvm::StringRef member) {
  return llvm::xxh3_64bits((table_class + " " + instance + " " + member).str());
}

}  // namespace tine::skip
