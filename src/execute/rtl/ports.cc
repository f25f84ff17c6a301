#include "execute/rtl/ports.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <ranges>
#include <set>

#include "execute/rtl/writers.h"

namespace tine {
namespace {

constexpr std::size_t kDeepest = 64;

void AddLines(const RtlDesign& design, std::string_view listed, std::size_t depth, std::vector<std::string>& lines) {
  for (const auto part : std::views::split(listed, std::string_view(", "))) {
    std::string line(part.begin(), part.end());
    if (line.starts_with(kMarkOfBlocksPort)) {
      const std::string port = line.substr(1);
      const std::string module = port.substr(0, port.rfind('.'));
      const auto block = std::ranges::find(design.models, module, &RtlModel::top);
      if (block != design.models.end() && !block->declared.empty() && depth < kDeepest) {
        const auto variable = std::ranges::find(block->held, port, &RtlVariable::name);
        if (variable != block->held.end()) {
          AddLines(design, block->assignments[variable->assignments], depth + 1, lines);
          continue;
        }
      }
      line = std::string(kInsideBlock) + module;
    }
    if (std::ranges::count(lines, line) == 0) lines.push_back(std::move(line));
  }
}

}  // namespace

std::vector<RtlOutput> OutputsByOtherNames(const RtlModel& model, const std::map<std::string, std::string>& outputs) {
  std::set<std::string, std::less<>> names;
  for (const auto* variables : {&model.held, &model.assembled, &model.trace.signals}) {
    for (const RtlVariable& variable : *variables) names.insert(variable.name);
  }
  const auto has_parts_of = [&](const std::string& name) {
    return std::ranges::any_of(std::array{name + ".", name + "["}, [&](const std::string& start) {
      const auto next = names.lower_bound(start);
      return next != names.end() && next->starts_with(start);
    });
  };
  const auto has = [&](std::string_view name) {
    return names.contains(name) || (name.ends_with(']') && names.contains(name.substr(0, name.rfind('['))));
  };
  const auto outermost = [&](std::string name) {
    for (std::size_t depth = 0; depth < kDeepest && outputs.contains(name) && !outputs.at(name).empty(); ++depth) {
      name = outputs.at(name);
    }
    return name;
  };
  std::map<std::string, std::string> kept_names;  // By the outermost name of each net.
  for (const auto& [port, outside] : outputs) {
    for (const std::string& name : {outside, port}) {
      if (has(name)) kept_names.emplace(outermost(port), name);
    }
  }
  std::vector<RtlOutput> found;
  for (const std::string& port : outputs | std::views::keys) {
    if (!has(port) && !has_parts_of(port)) found.push_back({port, kept_names[outermost(port)]});
  }
  return found;
}

void PutInLinesOfBlocks(RtlDesign& design) {
  for (RtlModel& model : design.models) {
    for (std::string& listed : model.assignments) {
      if (!listed.contains(kMarkOfBlocksPort)) continue;
      std::vector<std::string> lines;
      AddLines(design, listed, 0, lines);
      listed = fmt::to_string(fmt::join(lines, ", "));
    }
  }
}

}  // namespace tine
