#include "compiler/namesakes.h"

#include <utility>

namespace tine {
namespace {

constexpr std::string_view kWrap = "--wrap=";
constexpr std::string_view kOnlyZlibs = "gz_error";  // zlib may be built from source, so no file's name tells.

// Empty for a reserved name: a program that defines one, such as operator delete's, means the library's function.
std::string WrappedBy(const std::string& flag) {
  return flag.starts_with(kWrap) && flag[kWrap.size()] != '_' ? flag.substr(kWrap.size()) : "";
}

}  // namespace

Namesakes::Namesakes(Arguments runtime_flags) : runtime_flags_(std::move(runtime_flags)) {
  definers_.emplace(kOnlyZlibs, "");
  for (const std::string& flag : runtime_flags_) definers_.emplace(WrappedBy(flag), "");
  definers_.erase("");
}

Arguments Namesakes::TraceFlags() const {
  Arguments flags;
  for (const auto& [name, file] : definers_) flags.push_back("--trace-symbol=" + name);
  return flags;
}

// As in "main.o: common definition of on_exit". Each definition that is printed replaces the last.
bool Namesakes::Note(std::string_view line) {
  const std::size_t colon = line.rfind(": ");
  const auto definer = definers_.find(line.substr(line.rfind(' ') + 1));
  if (colon == line.npos || definer == definers_.end()) return false;
  const std::string_view event = line.substr(colon + 2);
  if (event.starts_with("definition") || event.starts_with("common")) definer->second = line.substr(0, colon);
  return true;
}

Arguments Namesakes::SparingFlags() const {
  Arguments flags = runtime_flags_;
  for (std::string& flag : flags) {
    const std::string name = WrappedBy(flag);
    if (!name.empty() && IsThePrograms(name)) flag = "--defsym=__real_" + name + "=" + name;  // For other wrappers.
  }
  return flags;
}

bool Namesakes::IsThePrograms(std::string_view name) const {
  const std::string& file = definers_.find(name)->second;
  if (file.empty()) return false;
  if (name.starts_with("gz")) return definers_.find(kOnlyZlibs)->second.empty();
  return !file.contains("/libc.a(") && !file.contains("/lib/tine/libtine_");
}

}  // namespace tine
