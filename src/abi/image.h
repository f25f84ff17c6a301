// An image: a tree of files, at their absolute paths, in one file. See docs/formats/image.md.
//
//   ImageHeader | ImageEntry[entry_count] | text_bytes of names and links' targets | zeros and the files' contents
//
// The first three are its index. Numbers are little-endian. When a test has several images, later ones cover earlier
// ones: two folders of one name are merged, and any other entry replaces what had its name.
#pragma once

#include <array>
#include <cstdint>

namespace tine::abi {

inline constexpr std::array<char, 8> kImageMagic = {'t', 'i', 'n', 'e', '-', 'i', 'm', 'g'};
inline constexpr std::uint32_t kImageVersion = 1;

inline constexpr std::uint64_t kImagePageBytes = 4096;
inline constexpr std::uint64_t kImageChunkBytes = 64 << 10;

inline constexpr std::uint64_t kMostImageBytes = std::uint64_t{1} << 40;
inline constexpr std::uint64_t kMostImageIndexBytes = 1 << 30;
inline constexpr std::uint64_t kMostImageNameBytes = 255;
inline constexpr std::uint64_t kMostImageTargetBytes = 4095;
inline constexpr std::uint64_t kLatestImageTimeNs = std::uint64_t{1} << 62;  // In the year 2116.

struct ImageHeader {
  std::array<char, 8> magic = kImageMagic;
  std::uint32_t version = kImageVersion;
  std::uint32_t entry_count = 0;  // At least 1.
  std::uint64_t text_bytes = 0;
  std::uint64_t image_bytes = 0;     // The size of the whole file, which is a multiple of kImagePageBytes.
  std::uint64_t newest_time_ns = 0;  // The greatest `time_ns` of any entry.
};

// An entry of this mode removes what earlier images have of its name. Only a node makes those, for a test's `after`.
inline constexpr std::uint16_t kImageModeOfGone = 0160000;
// Likewise, in place of S_IFREG: the file of an earlier image stays, with this entry's permissions and time.
inline constexpr std::uint16_t kImageKindOfAmended = 0150000;

// Entry 0 is the root folder, whose name is empty. The rest follow breadth first: the entries of the first folder, then
// those of the second, and so on. Within a folder they are in ascending order of their names' bytes.
struct ImageEntry {
  std::uint32_t name_offset = 0;  // In the text. A name has no slash or NUL, and is not "." or "..".
  std::uint16_t name_bytes = 0;
  std::uint16_t mode = 0;     // As st_mode: S_IFDIR, S_IFREG or S_IFLNK, and permissions. The test's user owns it.
  std::uint64_t time_ns = 0;  // When it was last modified, since 1970.
  // For a folder, the number of its first entry, and how many it has. An empty folder's `start` is not looked at.
  // For a symbolic link, where its target is in the text.
  // For a file, where its contents are in the image; see ImageAlignment. Zeros follow them to the end of the page.
  // Files may share their contents, but are still separate files. An empty file's `start` is not looked at.
  std::uint64_t start = 0;
  std::uint64_t size = 0;
};

// If any file has holes, the text ends with an ImageHole for each, in ascending order, and then an ImageHoleList. A
// hole is whole pages of the image, which are zeros. So a reader that ignores the list still has the right bytes.
struct ImageHole {
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};
struct ImageHoleList {
  std::uint64_t count = 0;
  std::array<char, 8> magic = {'\0', 'h', 'o', 'l', 'e', 's', '\0', '\0'};  // No name or target has a NUL.
};

static_assert(sizeof(ImageHeader) == 40 && sizeof(ImageEntry) == 32);

// What a file's `start` is a multiple of. So a file can be mapped, and two images share the blobs of their long files.
constexpr std::uint64_t ImageAlignment(std::uint64_t file_bytes) {
  return file_bytes >= kImageChunkBytes ? kImageChunkBytes : kImagePageBytes;
}

constexpr std::uint64_t ImageTextOffset(const ImageHeader& header) {
  return sizeof header + std::uint64_t{header.entry_count} * sizeof(ImageEntry);
}
constexpr std::uint64_t ImageIndexBytes(const ImageHeader& header) {
  return ImageTextOffset(header) + header.text_bytes;
}

}  // namespace tine::abi
