#include "toolchain/compiler/namesakes.h"

#include <algorithm>
#include <array>
#include <utility>

namespace tine {
namespace {

constexpr std::string_view kWrap = "--wrap=";

// zlib may be built from source, so no path tells. Each of its three files is known by two more names that it defines.
using Names = std::array<std::string_view, 2>;
constexpr std::array kZlibsFiles = {Names{"gz_error", "gzoffset64"}, Names{"gzclose_r", "gzgetc_"},
                                    Names{"gzclose_w", "gzsetparams"}};

// Empty for a reserved name: a program that defines one, such as operator delete's, means the library's function.
std::string WrappedBy(const std::string& flag) {
  return flag.starts_with(kWrap) && flag[kWrap.size()] != '_' ? flag.substr(kWrap.size()) : "";
}

}  // namespace

Namesakes::Namesakes(Toolchain toolchain, Arguments runtime_flags)
    : toolchain_(std::move(toolchain)), runtime_flags_(std::move(runtime_flags)) {
  for (const Names& names : kZlibsFiles) {
    for (const std::string_view name : names) definers_.emplace(name, Definer());
  }
  for (const std::string& flag : runtime_flags_) definers_.emplace(WrappedBy(flag), Definer());
  definers_.erase("");
}

Arguments Namesakes::TrialFlags() const {
  Arguments flags = runtime_flags_;
  std::erase_if(flags, [](const std::string& flag) { return !WrappedBy(flag).empty(); });
  for (const auto& [name, definer] : definers_) flags.push_back("--trace-symbol=" + name);
  return flags;
}

// As in "main.o: common definition of on_exit". Each definition that is printed replaces the last.
void Namesakes::Note(std::string_view line) {
  const std::size_t colon = line.rfind(": ");
  const auto definer = definers_.find(line.substr(line.rfind(' ') + 1));
  if (colon == line.npos || definer == definers_.end()) return;
  const std::string_view event = line.substr(colon + 2);
  if (event.contains("definition of"))
    definer->second = {std::string(line.substr(0, colon)), !event.starts_with("lazy")};
}

Arguments Namesakes::SparingFlags() const {
  Arguments flags = runtime_flags_;
  for (std::string& flag : flags) {
    const std::string name = WrappedBy(flag);
    if (name.empty() || IsTheLibrarys(name)) continue;
    // A wrapper may call another's function. Those are always linked: see the end of link_flags.txt.
    flag = "--defsym=__real_" + name + "=" + (definers_.at(name).is_linked ? name : "0");
  }
  return flags;
}

bool Namesakes::IsTheLibrarys(std::string_view name) const {
  const Definer& definer = definers_.find(name)->second;
  if (definer.file.empty()) return true;
  if (name.starts_with("gz")) {
    const auto is_beside = [&](std::string_view other) { return definers_.find(other)->second.file == definer.file; };
    return definer.is_linked &&
           std::ranges::any_of(kZlibsFiles, [&](const Names& names) { return std::ranges::all_of(names, is_beside); });
  }
  const std::array<std::string, 3> archives = {toolchain_.Libc(), toolchain_.SupportFile("libtine_guest.a"),
                                               toolchain_.SupportFile("libtine_support.a")};
  return std::ranges::any_of(archives, [&](const std::string& path) { return definer.file.starts_with(path + "("); });
}

}  // namespace tine
