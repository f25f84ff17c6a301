#include "tools/cli/folder_coverage.h"

#include <fstream>
#include <set>

#include "execute/task/coverage_sum.h"
#include "tools/client/local_file.h"

namespace tine {
namespace {

bool StartsAsCoverage(const std::filesystem::path& path) {
  std::string start(kCoverageHeader.size(), '\0');
  std::ifstream(path, std::ios::binary).read(start.data(), std::ssize(start));
  return start == kCoverageHeader;
}

}  // namespace

Result<FolderCoverage> FolderCoverage::Sum(const std::filesystem::path& folder, const Receipt& receipt,
                                           BlobSink& sink) {
  CoverageSum sum;
  std::set<std::string_view> names, tests;
  for (const Receipt::Delivery& delivery : receipt.deliveries) {
    for (const Receipt::File& file : delivery.files) {
      if (!file.is_summed || !StartsAsCoverage(folder / file.name)) continue;
      LocalFile local = TRY(LocalFile::Open(folder / file.name));
      if (local.ref() != file.contents || !names.insert(file.name).second) continue;
      TRY(sum.Add({.whole = {.contents = file.contents}}, local));
      tests.insert(std::string_view(file.name).substr(0, file.name.find('/')));
    }
  }
  return FolderCoverage{TRY(sum.Write(sink)), tests.size()};
}

}  // namespace tine
