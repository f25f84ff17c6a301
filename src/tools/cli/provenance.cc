#include "tools/cli/provenance.h"

#include <algorithm>
#include <cstring>
#include <set>

#include "tools/cli/receipt.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

// On a cluster they are in the run's entry, which etcd holds.
constexpr std::size_t kMostSources = 512;

std::uint64_t DigestOf(const auto&... paths) {
  std::uint64_t digest = 0;
  std::memcpy(&digest, HashValues("paths of a job", paths.string()...).bytes.data(), sizeof digest);
  return digest;
}

// It is relative, unlike any source's path.
fs::path StandInFor(const FileRef& contents) { return fmt::format("{}-{}", contents.root.Hex(), contents.size); }

// Links are not followed, since one may lead to each night's build in turn.
fs::path Whole(const fs::path& path) {
  std::error_code error;
  return fs::absolute(path, error).lexically_normal();
}

// By their real paths.
std::set<fs::path> EarlierOutputsAmong(std::span<const fs::path> sources) {
  std::set<fs::path> real, folders, outputs;
  for (std::error_code error; const fs::path& source : sources) real.insert(fs::canonical(source, error));
  const auto is_given = [&](fs::path path) {
    while (path.has_relative_path() && !real.contains(path)) path = path.parent_path();
    return path.has_relative_path();
  };
  for (fs::path above : real) {
    if (std::error_code error; fs::is_directory(above, error)) above /= kReceiptName;
    while (folders.insert(above = above.parent_path()).second) continue;
  }
  for (const fs::path& folder : folders) {
    const Receipt receipt = Receipt::Read(folder).value_or(Receipt());
    for (const Receipt::Delivery& delivery : receipt.deliveries) {
      for (const Receipt::File& file : delivery.files) {
        if (is_given(folder / file.name)) outputs.insert(folder / file.name);
      }
    }
  }
  return outputs;
}

// Puts their folders in the place of the deepest.
std::set<fs::path> Coarsened(const std::set<fs::path>& paths) {
  const auto depth = [](const fs::path& path) { return std::ranges::distance(path); };
  const std::ptrdiff_t deepest = depth(*std::ranges::max_element(paths, {}, depth));
  std::set<fs::path> fewer;
  for (const fs::path& path : paths) fewer.insert(depth(path) == deepest ? path.parent_path() : path);
  return fewer;
}

}  // namespace

Provenance ProvenanceOf(const JobFlags& flags, std::span<const fs::path> sources, std::span<const FileRef> piped) {
  Provenance provenance = {.origin = DigestOf(Whole(flags.program), Whole(flags.tests.value_or(""))),
                           .has_chosen_name = !flags.name.empty()};
  std::set<fs::path> paths = EarlierOutputsAmong(sources);
  while (paths.size() > kMostSources) paths = Coarsened(paths);
  for (const fs::path& path : paths) provenance.sources.push_back(DigestOf(path));
  for (const FileRef& contents : piped) {
    if (contents.size > 0) provenance.sources.push_back(DigestOf(StandInFor(contents)));
  }
  std::ranges::sort(provenance.sources);
  return provenance;
}

bool IsSource(const Provenance& provenance, const fs::path& path, const FileRef& contents) {
  if (provenance.sources.empty()) return false;
  if (std::ranges::binary_search(provenance.sources, DigestOf(StandInFor(contents)))) return true;
  std::error_code error;
  fs::path above;
  return std::ranges::any_of(fs::canonical(path, error), [&](const fs::path& part) {
    return std::ranges::binary_search(provenance.sources, DigestOf(above /= part));
  });
}

}  // namespace tine
