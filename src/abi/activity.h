// A sample of when a model's signals changed. A program built with -ftine-skip-profile writes it, and a later build
// reads it. See docs/formats/activity.md.
#pragma once

#include <array>
#include <cstdint>

namespace tine::abi::activity {

inline constexpr char kFileSuffix[] = ".tine-activity";
inline constexpr std::array<char, 8> kMagic = {'t', 'i', 'n', 'e', 'a', 'c', 't', '1'};
inline constexpr std::uint64_t kSamples = 512;

// A file has the magic, and then one of these for each word that changed at all.
struct Record {
  std::uint64_t key;                                 // The signal's, plus the word's offset in that.
  std::array<std::uint64_t, kSamples / 64> changes;  // A bit for each sampled evaluation.
};

// What the compiler tells the runtime, in order of offset.
struct Signal {
  std::uint64_t key;           // A hash of the names of its model, its instance and itself.
  std::uint64_t offset_bytes;  // In the table of all the model's modules.
  std::uint32_t size_bytes;
  std::uint32_t word_bytes;
};

}  // namespace tine::abi::activity
