#pragma once

#include <cstdint>
#include <filesystem>

namespace tine {

// Many benches have one default name, such as Vtb. This is a digest of where a job's program and list lie within their
// checkout, or else from the working folder. It is never 0, and is the same in each night's own folder. Either path may
// be empty.
std::uint64_t PlaceOfJob(const std::filesystem::path& program, const std::filesystem::path& list);

}  // namespace tine
