#include "runs/vault/reserve.h"

#include <sys/stat.h>
#include <unistd.h>

namespace tine {

bool LendFromReserve(const std::filesystem::path& vault_folder) {
  constexpr off_t kLentBytes = 32 << 10;
  const std::filesystem::path file = vault_folder / kReserveFile;
  struct stat status{};
  return stat(file.c_str(), &status) == 0 && status.st_size > kReserveBytes / 2 &&
         truncate(file.c_str(), status.st_size - kLentBytes) == 0;
}

}  // namespace tine
