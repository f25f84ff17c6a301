#include "execute/rtl/blocks.h"

#include <map>
#include <set>
#include <unordered_set>

#include "abi/block_offset.h"

namespace tine {
namespace {

constexpr std::size_t kDeepest = 64;
constexpr std::size_t kMostVariables = 4 << 20;

const RtlModel* ModelOf(const RtlBlock& block, const RtlDesign& design) {
  const auto found = std::ranges::find(design.models, block.module, &RtlModel::top);
  const bool is_sure = std::ranges::count(design.models, block.module, &RtlModel::top) == 1 && !block.module.empty();
  return is_sure ? &*found : nullptr;
}

// What lies outside the top module, such as a package, is each object's own too.
std::string NameUnder(const std::string& path, const RtlModel& model, const std::string& name) {
  return name.starts_with(model.top + ".") ? path + name.substr(model.top.size()) : path + "." + name;
}

class Placer {
 public:
  Placer(const RtlDesign& design, RtlModel& whole) : design_(design), whole_(whole) {
    for (const auto* variables : {&whole.held, &whole.assembled}) {
      for (const RtlVariable& variable : *variables) names_.insert(variable.name);
    }
  }

  // `block` has its whole path, and its handle's offset in the whole.
  void Place(const RtlBlock& block, std::size_t depth) {
    const RtlModel* model = ModelOf(block, design_);
    if (model == nullptr || !model->lacking.empty() || depth == kDeepest || whole_.placed.size() == abi::kMostBlocks ||
        whole_.held.size() > kMostVariables) {
      return AddUnwatchable(block.path);
    }
    whole_.placed.push_back({model->name, block.handle_offset, model->root_pointer_offset});
    const std::uint64_t number = whole_.placed.size();
    const std::uint32_t first_assignment = AddWords(*model);
    for (RtlVariable variable : model->held) {
      const std::size_t former_size = variable.name.size();
      variable.name = NameUnder(block.path, *model, variable.name);
      if (!names_.insert(variable.name).second) continue;  // A port, which its parent has too.
      for (RtlVariable::Dimension& dimension : variable.words) {
        const std::size_t from_end = std::min(former_size - dimension.position, variable.name.size());
        dimension.position = variable.name.size() - from_end;
      }
      variable.offset = abi::InBlock(number, variable.offset);
      variable.assignments += first_assignment;
      whole_.held.push_back(std::move(variable));
    }
    for (const RtlVariable& variable : model->assembled) AddUnwatchable(NameUnder(block.path, *model, variable.name));
    if (!model->outputs) whole_.outputs.reset();
    for (const auto& [name, kept_as] : whole_.outputs ? model->outputs.value() : std::vector<RtlOutput>()) {
      whole_.outputs->push_back(
          {NameUnder(block.path, *model, name), kept_as.empty() ? "" : NameUnder(block.path, *model, kept_as)});
    }
    for (const RtlBlock& inner : model->blocks) {
      Place({NameUnder(block.path, *model, inner.path), inner.module, abi::InBlock(number, inner.handle_offset)},
            depth + 1);
    }
  }

 private:
  // So that `diff` says that it has not compared it.
  void AddUnwatchable(std::string name) {
    whole_.held.push_back({.name = std::move(name), .kind = RtlVariable::Kind::kOther, .bits = 1});
  }

  // Adds its lines and declared names, once. Returns where its `assignments` begin.
  std::uint32_t AddWords(const RtlModel& model) {
    const auto [first, is_new] = first_assignments_.emplace(&model, whole_.assignments.size());
    if (!is_new) return first->second;
    whole_.assignments.insert(whole_.assignments.end(), model.assignments.begin(), model.assignments.end());
    std::vector<std::string> declared;
    std::ranges::set_union(whole_.declared, model.declared, std::back_inserter(declared));
    whole_.declared = std::move(declared);
    return first->second;
  }

  const RtlDesign& design_;
  RtlModel& whole_;
  std::unordered_set<std::string> names_;
  std::map<const RtlModel*, std::uint32_t> first_assignments_;
};

}  // namespace

void PlaceBlocks(RtlDesign& design) {
  std::set<const RtlModel*> blocks;
  for (const RtlModel& model : design.models) {
    for (const RtlBlock& block : model.blocks) blocks.insert(ModelOf(block, design));
  }
  for (RtlModel& model : design.models) {
    model.is_block = blocks.contains(&model);
    if (model.is_block || model.blocks.empty()) continue;
    Placer placer(design, model);
    for (const RtlBlock& block : model.blocks) {
      placer.Place({block.path, block.module, abi::WithinBlock(block.handle_offset)}, 0);
    }
  }
}

}  // namespace tine
