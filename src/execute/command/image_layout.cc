#include "execute/command/image_layout.h"

#include <sys/stat.h>

#include <algorithm>
#include <ranges>
#include <unordered_map>

#include "abi/image.h"
#include "base/quoted.h"

namespace tine {
namespace {

std::uint64_t RoundUp(std::uint64_t bytes, std::uint64_t unit) { return (bytes + unit - 1) / unit * unit; }

// An index whose files are yet to be placed.
struct Listing {
  Result<> Add(const std::string& name, const ImageNode& node) {
    if (name.size() > abi::kMostImageNameBytes || node.target.size() > abi::kMostImageTargetBytes) {
      return Fail(ErrorKind::kBadInput, "the name or the target of {} is too long for an image", Quoted(name));
    }
    entries.push_back({.name_offset = static_cast<std::uint32_t>(text.size()),
                       .name_bytes = static_cast<std::uint16_t>(name.size()),
                       .mode = node.mode,
                       .time_ns = std::min(node.time_ns, abi::kLatestImageTimeNs),
                       .start = S_ISLNK(node.mode) ? text.size() + name.size() : 0,
                       .size = S_ISLNK(node.mode) ? node.target.size() : node.size});
    nodes.push_back(&node);
    text += name + node.target;
    if (bytes() <= abi::kMostImageIndexBytes) return {};
    return Fail(ErrorKind::kBadInput, "an image cannot list so many files; make several");
  }

  std::uint64_t bytes() const { return sizeof(abi::ImageHeader) + entries.size() * sizeof entries[0] + text.size(); }

  std::vector<const ImageNode*> nodes;
  std::vector<abi::ImageEntry> entries;  // One for each of those.
  std::string text;
};

Result<Listing> ListBreadthFirst(const ImageNode& root) {
  Listing listing;
  TRY(listing.Add("", root));
  for (std::size_t i = 0; i < listing.nodes.size(); ++i) {
    const ImageNode& node = *listing.nodes[i];
    if (!S_ISDIR(node.mode)) continue;
    listing.entries[i].start = listing.entries.size();
    listing.entries[i].size = node.entries.size();
    for (const auto& [name, entry] : node.entries) TRY(listing.Add(name, entry));
  }
  return listing;
}

void DateFolders(std::span<abi::ImageEntry> entries) {
  for (abi::ImageEntry& folder : entries | std::views::reverse) {
    if (!S_ISDIR(folder.mode) || folder.time_ns != 0) continue;
    folder.time_ns = kTimeOfEmptyFolderNs;
    for (const abi::ImageEntry& entry : entries.subspan(folder.start, folder.size)) {
      folder.time_ns = std::max(folder.time_ns, entry.time_ns);
    }
  }
}

// What the list of holes takes.
std::uint64_t BytesOfHoles(const Listing& listing) {
  std::unordered_map<std::size_t, std::size_t> counts;
  for (const ImageNode* node : listing.nodes) {
    if (!node->holes.empty() && node->size > 0) counts[node->contents] = node->holes.size();
  }
  std::uint64_t bytes = counts.empty() ? 0 : sizeof(abi::ImageHoleList);
  for (const std::size_t count : counts | std::views::values) bytes += count * sizeof(abi::ImageHole);
  return bytes;
}

}  // namespace

Result<ImageLayout> ImageLayout::Of(const ImageNode& root) {
  Listing listing = TRY(ListBreadthFirst(root));
  DateFolders(listing.entries);

  ImageLayout layout;
  std::uint64_t end = listing.bytes() + BytesOfHoles(listing);
  if (end > abi::kMostImageIndexBytes) return Fail(ErrorKind::kBadInput, "an image cannot list so many holes");
  abi::ImageHoleList holes;
  std::unordered_map<std::size_t, std::uint64_t> starts;
  for (std::size_t i = 0; i < listing.nodes.size(); ++i) {
    const ImageNode& node = *listing.nodes[i];
    if (!S_ISREG(node.mode) || node.size == 0) continue;
    const auto [place, is_new] = starts.try_emplace(node.contents, RoundUp(end, abi::ImageAlignment(node.size)));
    const std::uint64_t start = listing.entries[i].start = place->second;
    if (!is_new) continue;
    if (node.size > abi::kMostImageBytes - start) {
      return Fail(ErrorKind::kBadInput, "an image cannot hold over {} GiB; make several", abi::kMostImageBytes >> 30);
    }
    layout.pieces.push_back({start, node.size, node.contents});
    end = start + node.size;
    for (const abi::ImageHole& hole : node.holes) {
      listing.text += AsText(BytesOf(abi::ImageHole{start + hole.begin, start + hole.end}));
    }
    holes.count += node.holes.size();
  }
  if (holes.count > 0) listing.text += AsText(BytesOf(holes));
  layout.image_bytes = RoundUp(end, abi::kImagePageBytes);

  const abi::ImageHeader header = {
      .entry_count = static_cast<std::uint32_t>(listing.entries.size()),
      .text_bytes = listing.text.size(),
      .image_bytes = layout.image_bytes,
      .newest_time_ns = std::ranges::max(listing.entries, {}, &abi::ImageEntry::time_ns).time_ns};
  Append(layout.index, BytesOf(header));
  for (const abi::ImageEntry& entry : listing.entries) Append(layout.index, BytesOf(entry));
  Append(layout.index, AsBytes(listing.text));
  return layout;
}

}  // namespace tine
