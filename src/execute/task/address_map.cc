#include "execute/task/address_map.h"

#include <algorithm>
#include <ranges>

#include "execute/task/folders.h"

namespace tine {
namespace {

// The depth whose stack lies at or just above an address.
std::optional<std::size_t> StackDepthAt(Address address) {
  const Address lowest = abi::StackAt(0).end - abi::kStackSpacing;
  if (address < lowest || address >= abi::kHeap.begin) return std::nullopt;
  return (address - lowest) / abi::kStackSpacing;
}

}  // namespace

Result<AddressMap> AddressMap::Create(const Program& program, const JobSpec& job) {
  if (job.stack_bytes != abi::kStackBytes && program.descriptor().rules_version < 11) {
    return Fail(ErrorKind::kBadInput, "the program was built before there was --stack; build it again");
  }
  AddressMap map(program);
  map.stack_bytes_ = job.stack_bytes;
  if (job.tests) TRY(CheckRulesHaveLists(program.descriptor().rules_version));
  TRY(map.AddLayer(job.inputs));
  return map;
}

Address AddressMap::EndOfInputs() const {
  return inputs_.empty() ? abi::kInputs.begin
                         : inputs_.back().bytes.begin + inputs_.back().file.chunk_count() * kBlockBytes;
}

Result<> AddressMap::AddLayer(const FileSet& files) {
  layers_.push_back({&files, inputs_.size()});
  for (const auto& [name, file] : files) {
    const Address next = EndOfInputs() + kBlockBytes;
    if (next > abi::kInputs.end || file.size > abi::kInputs.end - next) {
      return Fail(ErrorKind::kAbort, "a job's inputs must add up to less than {} TiB", abi::kInputs.size() / abi::kTiB);
    }
    inputs_.push_back({name, {next, next + file.size}, file});
  }
  return {};
}

Result<Range> AddressMap::ShowTestFiles(std::span<const FileSet* const> sets) {
  const auto [stale, wanted] = std::ranges::mismatch(std::ranges::subrange(layers_).next(), sets, {}, &Layer::files);
  Range gone = {EndOfInputs(), EndOfInputs()};
  if (stale != layers_.end()) {
    inputs_.resize(stale->first);
    layers_.erase(stale, layers_.end());
    gone.begin = EndOfInputs();
  }
  for (const FileSet* files : std::span(wanted, sets.end())) TRY(AddLayer(*files));
  return gone;
}

AddressMap::Kind AddressMap::KindOf(BlockIndex block, std::size_t depth) const {
  const Address address = StartOf(block);
  if (abi::kHeap.Contains(address)) return Kind::kWorkspace;
  if (const auto stack = StackDepthAt(address)) {
    return *stack <= depth && abi::StackAt(*stack, stack_bytes_).Contains(address) ? Kind::kWorkspace : Kind::kNothing;
  }
  if (const Segment* segment = SegmentAt(address)) {
    return segment->access == Segment::Access::kWrite ? Kind::kWorkspace : Kind::kConstant;
  }
  return InputAt(block) != nullptr ? Kind::kInput : Kind::kNothing;
}

bool AddressMap::IsWritable(Range range, std::size_t depth) const {
  if (range.Intersect(abi::kHeap) == range) return true;
  for (BlockIndex block = range.first_block(); block < range.end_block(); ++block) {
    if (KindOf(block, depth) != Kind::kWorkspace) return false;
  }
  return true;
}

const Segment* AddressMap::SegmentAt(Address address) const {
  for (const Segment& segment : program_->segments()) {
    if (segment.range.Contains(address)) return &segment;
  }
  return nullptr;
}

const AddressMap::Input* AddressMap::InputAt(BlockIndex block) const {
  const auto input =
      std::ranges::upper_bound(inputs_, StartOf(block), {}, [](const Input& in) { return in.bytes.end; });
  return input != inputs_.end() && input->bytes.Contains(StartOf(block)) ? &*input : nullptr;
}

const AddressMap::Input* AddressMap::FindInput(std::string_view name) const {
  for (const Layer& layer : layers_ | std::views::reverse) {
    const auto inputs = std::span(inputs_).subspan(layer.first, layer.files->size());
    const auto input = std::ranges::lower_bound(inputs, name, {}, &Input::name);
    if (input != inputs.end() && input->name == name) return &*input;
  }
  return nullptr;
}

abi::LookUp::Found AddressMap::LookUpInput(const std::string& name) const {
  for (const Layer& layer : layers_ | std::views::reverse) {
    if (const auto found = LookUpIn(*layer.files, name); found != abi::LookUp::kNothing) return found;
  }
  return abi::LookUp::kNothing;
}

void AddressMap::ListInputs(const std::string& folder, std::set<std::string>& names) const {
  for (const Layer& layer : layers_) ListIn(*layer.files, folder, names);
}

Symbol AddressMap::SymbolAt(Address address, const TaskId& task) const {
  if (abi::kHeap.Contains(address)) return {"heap"};
  if (const auto stack = StackDepthAt(address)) return {"stack of task " + task.AncestorAt(*stack).ToString()};
  return program_->SymbolAt(address).value_or(Symbol{"static data"});
}

std::string AddressMap::DescribeBadAccess(Address address, Address instruction, std::size_t depth) const {
  const std::string where = program_->DescribeCode(instruction);
  if (StackDepthAt(address) == depth) {
    return fmt::format("stack overflow ({} MiB) {}", stack_bytes_ / abi::kMiB, where);
  }
  const bool read_only = address < abi::kHeap.begin && KindOf(BlockOf(address), depth) != Kind::kNothing;
  return fmt::format("bad access to {}address {:#x} {}", read_only ? "read-only " : "", address, where);
}

}  // namespace tine
