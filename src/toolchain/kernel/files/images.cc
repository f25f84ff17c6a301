#include "toolchain/kernel/files/images.h"

#include <sys/mman.h>
#include <algorithm>
#include <cstring>
#include <ranges>
#include "toolchain/kernel/core/node.h"
#include "toolchain/kernel/core/text.h"

namespace tine::kernel {
namespace {

Address IndexOf(int image) { return kImageIndexes + image * kImageIndexSpacing; }
Address PresenceOf(int image) { return IndexOf(image) + abi::kMostImageIndexBytes; }

}  // namespace

const abi::ImageHeader& HeaderOf(int image) { return *reinterpret_cast<const abi::ImageHeader*>(IndexOf(image)); }

void MapImages() {
  for (int image = 0; image < static_cast<int>(launch().image_count); ++image) {
    const int file = abi::command::kFirstImageFile + image;
    MapOnHost(IndexOf(image), kPageBytes, PROT_READ, true, file);
    MapOnHost(IndexOf(image), abi::ImageIndexBytes(HeaderOf(image)), PROT_READ, true, file);
    const std::uint64_t size = HeaderOf(image).image_bytes;
    MapOnHost(PresenceOf(image), abi::command::PresenceBytes(size), PROT_READ, true, file,
              abi::command::PresenceOffset(size));
  }
}

Nanoseconds NewestTimeInImages() {
  Nanoseconds newest = 0;
  for (std::uint64_t image = 0; image < launch().image_count; ++image)
    newest = std::max(newest, HeaderOf(image).newest_time_ns);
  return newest;
}

std::vector<Nanoseconds> TimesInImagesAfter(Nanoseconds time) {
  std::vector<Nanoseconds> times;
  for (int image = 0; image < static_cast<int>(launch().image_count); ++image) {
    if (HeaderOf(image).newest_time_ns <= time) continue;
    for (std::uint64_t number = 0; number < HeaderOf(image).entry_count; ++number) {
      if (EntryOf(image, number).time_ns > time) times.push_back(EntryOf(image, number).time_ns);
    }
  }
  std::ranges::sort(times);
  times.erase(std::ranges::unique(times).begin(), times.end());
  return times;
}

const abi::ImageEntry& EntryOf(int image, std::uint64_t number) {
  return reinterpret_cast<const abi::ImageEntry*>(IndexOf(image) + sizeof(abi::ImageHeader))[number];
}

std::string_view TextOf(int image, std::uint64_t offset, std::uint64_t size) {
  return {reinterpret_cast<const char*>(IndexOf(image) + abi::ImageTextOffset(HeaderOf(image)) + offset), size};
}

std::vector<abi::ImageHole> HolesInImage(int image, std::uint64_t offset, std::uint64_t size) {
  const std::string_view text = TextOf(image, 0, HeaderOf(image).text_bytes);
  abi::ImageHoleList list;
  if (text.size() < sizeof list || !text.ends_with(std::string_view(list.magic))) return {};
  std::memcpy(&list, text.data() + text.size() - sizeof list, sizeof list);
  if (list.count > (text.size() - sizeof list) / sizeof(abi::ImageHole)) return {};
  const auto all = std::views::iota(std::uint64_t{0}, list.count) | std::views::transform([&](std::uint64_t number) {
                     abi::ImageHole hole;
                     const std::uint64_t from_end = sizeof list + (list.count - number) * sizeof hole;
                     std::memcpy(&hole, text.data() + text.size() - from_end, sizeof hole);
                     return hole;
                   });
  std::vector<abi::ImageHole> holes;
  auto hole = std::ranges::lower_bound(all, offset, {}, [](abi::ImageHole one) { return one.begin; });
  for (; hole != all.end() && (*hole).end <= offset + size; ++hole) holes.push_back(*hole);
  return holes;
}

void LoadFromImage(int image, std::uint64_t offset, std::uint64_t size) {
  const auto* const presence = reinterpret_cast<const std::uint8_t*>(PresenceOf(image));
  for (std::uint64_t chunk = offset / abi::kImageChunkBytes; chunk * abi::kImageChunkBytes < offset + size; ++chunk) {
    if (__atomic_load_n(&presence[chunk], __ATOMIC_ACQUIRE) != 0) continue;
    SendToNode(MessageKind::kLoadImage,
               BytesOf(abi::command::LoadImage{static_cast<std::uint64_t>(image), offset, size}));
    AwaitReply();
    return;
  }
}

}  // namespace tine::kernel
