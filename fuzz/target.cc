#include "target.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/check.h"
#include "base/fd.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  tine::fuzz::Try({data, size});
  return 0;
}

namespace tine::fuzz {

std::filesystem::path FreshFolder() {
  static const struct Folder {
    std::filesystem::path path = fmt::format("/dev/shm/tine-fuzz-{}", getpid());
    ~Folder() { std::filesystem::remove_all(path); }
  } folder;
  std::filesystem::remove_all(folder.path);
  std::filesystem::create_directory(folder.path);
  return folder.path;
}

Bytes ReadWhole(const std::filesystem::path& path) {
  Bytes bytes(std::filesystem::file_size(path));
  CHECK(Fd::Open(path, O_RDONLY).value().ReadAt(0, bytes));
  return bytes;
}

void WriteWhole(const std::filesystem::path& path, ByteView bytes) {
  CHECK(Fd::Open(path, O_WRONLY | O_CREAT | O_TRUNC).value().WriteAt(0, bytes));
}

}  // namespace tine::fuzz
