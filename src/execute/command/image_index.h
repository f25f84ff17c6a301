// Checks on the bytes of an image, which may be anybody's. See abi/image.h.
#pragma once

#include "abi/image.h"
#include "base/bytes.h"
#include "base/error.h"

namespace tine {

// From the first bytes of a file of `image_bytes`. kBadInput if it is no image, is of a later format or is cut short.
// The message is to follow the file's name, as in "is not an image".
Result<abi::ImageHeader> ReadImageHeader(ByteView start, std::uint64_t image_bytes);

// `index` is the first abi::ImageIndexBytes(header) of the image. kBadInput if it breaks any rule of the format.
Result<> CheckImageIndex(const abi::ImageHeader& header, ByteView index);

}  // namespace tine
