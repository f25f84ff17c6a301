#include "execute/task/command_files.h"

#include <algorithm>

namespace tine {
namespace {

std::string NameOf(std::uint64_t file) { return fmt::format("/long/{}", file); }

}  // namespace

Result<> CommandFiles::Write(std::uint64_t file, std::uint64_t offset, ByteView bytes) {
  return TRY(files_.Make(NameOf(file), offset + bytes.size()))->Write(offset, bytes);
}

Result<> CommandFiles::Read(std::uint64_t file, std::uint64_t offset, MutableByteView bytes) {
  for (const std::string name = NameOf(file); !bytes.empty();) {
    const Blob some = TRY(files_.ReadSome(name, offset));
    const std::size_t count = std::min(some.bytes().size(), bytes.size());
    if (count == 0) break;
    std::ranges::copy(some.bytes().first(count), bytes.begin());
    offset += count;
    bytes = bytes.subspan(count);
  }
  std::ranges::fill(bytes, 0);
  return {};
}

// Every test of a night may write gigabytes that are not delivered, so they must not stay until the run ends.
Result<> CommandFiles::Remove(std::uint64_t file) {
  if (!TRY(files_.Size(NameOf(file)))) return {};
  host_.RetireOwn(TRY(FileReader(blobs_, TRY(files_.Seal(NameOf(file))), blobs_.task()).ListBlobs()));
  TRY(files_.Remove(NameOf(file)));
  return {};
}

Result<> CommandFiles::MakeOutput(std::uint64_t file, const std::string& name, std::uint64_t size) {
  TRY(files_.Rename(NameOf(file), name));  // There is none if it has only zeros.
  return TRY(files_.Make(name, size))->Resize(size);
}

}  // namespace tine
