// The test's images, whose indexes the node has checked. See abi/image.h.
#pragma once

#include <string_view>
#include <vector>
#include "abi/image.h"
#include "toolchain/kernel/core/clock.h"

namespace tine::kernel {

void MapImages();
Nanoseconds NewestTimeInImages();
// In order, and each once.
std::vector<Nanoseconds> TimesInImagesAfter(Nanoseconds time);

const abi::ImageHeader& HeaderOf(int image);
const abi::ImageEntry& EntryOf(int image, std::uint64_t number);
std::string_view TextOf(int image, std::uint64_t offset, std::uint64_t size);

// Those that lie within that range.
std::vector<abi::ImageHole> HolesInImage(int image, std::uint64_t offset, std::uint64_t size);

// Has the node fetch that range, unless some test already has.
void LoadFromImage(int image, std::uint64_t offset, std::uint64_t size);

}  // namespace tine::kernel
