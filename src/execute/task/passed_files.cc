#include "execute/task/passed_files.h"

#include "base/relative_name.h"

namespace tine {
namespace {

constexpr std::string_view kOut = "/out/";

std::optional<std::string> NameBelow(std::string_view prefix, std::string_view path) {
  if (!path.starts_with(prefix) || !IsPlainRelativeName(path.substr(prefix.size()))) return std::nullopt;
  return std::string(path.substr(prefix.size()));
}

std::string Translate(std::string_view names, std::string_view from, std::string_view to) {
  std::string translated;
  ForEachPassedName(names, [&](const abi::PassedName& name) {
    const std::optional<std::string> below = NameBelow(from, name.path);
    if (!below) return;
    std::string target(name.target);
    if (target.starts_with(from)) target.replace(0, from.size(), to);
    abi::PassedName{name.kind, std::string(to) + *below, target}.AppendTo(translated);
  });
  return translated;
}

}  // namespace

std::optional<std::string> WorkingFolder::NameOf(std::string_view path) const { return NameBelow(prefix_, path); }

std::string WorkingFolder::ForBench(std::string_view names) const { return Translate(names, prefix_, kOut); }

std::string WorkingFolder::FromBench(std::string_view names) const { return Translate(names, kOut, prefix_); }

}  // namespace tine
