#include "execute/command/image_index.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

#include <functional>

namespace tine {
namespace {

// The root has the folder a, which has the link c, and the file b.
struct Image {
  bool IsAccepted() const {
    Bytes index = ToBytes(BytesOf(header));
    Append(index, BytesOf(entries));
    Append(index, AsBytes(text));
    const Result<abi::ImageHeader> read = ReadImageHeader(index, 8192);
    if (read) index.resize(abi::ImageIndexBytes(*read));
    return read && CheckImageIndex(*read, index);
  }

  abi::ImageHeader header{.entry_count = 4, .text_bytes = 4, .image_bytes = 8192, .newest_time_ns = 5};
  std::array<abi::ImageEntry, 4> entries = {
      {{0, 0, S_IFDIR, 5, 1, 2}, {0, 1, S_IFDIR, 0, 3, 1}, {1, 1, S_IFREG, 0, 4096, 4096}, {2, 1, S_IFLNK, 0, 3, 1}}};
  std::string text = "abct";
};

TEST(ImageIndex, IsRefusedIfItBreaksAnyRule) {
  EXPECT_TRUE(Image().IsAccepted());
  const std::function<void(Image&)> damages[] = {[](Image& image) { image.header.magic[0] = 'x'; },
                                                 [](Image& image) { ++image.header.version; },
                                                 [](Image& image) { image.header.image_bytes = 4096; },
                                                 [](Image& image) { image.header.entry_count = 0; },
                                                 [](Image& image) { image.header.entry_count = 1000; },
                                                 [](Image& image) { image.header.text_bytes = ~0UL; },
                                                 [](Image& image) { image.header.newest_time_ns = 4; },
                                                 [](Image& image) { image.header.newest_time_ns = ~0UL; },
                                                 [](Image& image) { image.entries[0].mode = S_IFREG; },
                                                 [](Image& image) { image.entries[0].size = 4; },
                                                 [](Image& image) { image.entries[1].start = 1; },  // It holds itself.
                                                 [](Image& image) { image.entries[1].size = 0; },   // Nothing holds c.
                                                 [](Image& image) { image.entries[1].name_bytes = 0; },
                                                 [](Image& image) { image.entries[2].name_offset = 4; },
                                                 [](Image& image) { image.entries[2].mode = S_IFCHR; },
                                                 [](Image& image) { image.entries[2].start = 0; },
                                                 [](Image& image) { image.entries[2] = {1, 1, S_IFREG, 0, 4100, 1}; },
                                                 [](Image& image) { ++image.entries[2].size; },
                                                 [](Image& image) { image.entries[3].size = 2; },
                                                 [](Image& image) { image.text = "bact"; },
                                                 [](Image& image) { image.text = "aact"; },
                                                 [](Image& image) { image.text = "ab/t"; },
                                                 [](Image& image) { image.text = "ab.t"; },
                                                 [](Image& image) { image.text[3] = '\0'; }};
  for (const auto& damage : damages) {
    Image image;
    damage(image);
    EXPECT_FALSE(image.IsAccepted()) << "damage " << &damage - damages;
  }
}

}  // namespace
}  // namespace tine
