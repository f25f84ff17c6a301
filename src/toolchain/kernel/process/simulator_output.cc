#include "toolchain/kernel/process/simulator_output.h"

#include <algorithm>

namespace tine::kernel {
namespace {

constexpr std::size_t kKeptBytes = 1024;
constexpr std::size_t kBytesAtOnce = 64 << 10;
constexpr std::size_t kMostFiles = 64;

// Icarus's, and then GHDL's. Both run on after any other error, or may.
constexpr std::array<std::string_view, 7> kLastWords = {"FATAL: ",    "SORRY: ", "VCD Error", "FST Error",
                                                        "$stop call", "$stop(",  ":error: "};

}  // namespace

void SimulatorOutput::AddText(int stream, Buffers text) {
  std::string& end = ends_[stream - 1];
  while (text.size() > 0) {
    const std::size_t seen = end.size() - std::min<std::size_t>(end.size(), 16);
    end += text.Take(std::min(text.size(), kBytesAtOnce));
    const std::string_view fresh = std::string_view(end).substr(seen);
    has_said_why_ = has_said_why_ || std::ranges::any_of(kLastWords, [&](auto word) { return fresh.contains(word); });
    end.erase(0, end.size() - std::min(end.size(), kKeptBytes));
  }
}

void SimulatorOutput::AddFile(const InodePointer& file) {
  if (S_ISREG(file->mode) && files_.size() < kMostFiles && std::ranges::count(files_, file) == 0)
    files_.push_back(file);
}

std::optional<std::string> SimulatorOutput::LastLine() const {
  const std::string_view text = std::string_view(ends_[0]).substr(0, ends_[0].find_last_not_of("\r\n") + 1);
  const std::size_t before = text.rfind('\n');
  if (before == std::string_view::npos && ends_[0].size() == kKeptBytes) return std::nullopt;
  return std::string(text.substr(before + 1));
}

}  // namespace tine::kernel
