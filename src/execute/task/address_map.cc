#include "execute/task/address_map.h"

#include <algorithm>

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
  Address next = abi::kInputs.begin;
  for (const auto& [name, file] : job.inputs) {
    next += kBlockBytes;
    if (next > abi::kInputs.end || file.size > abi::kInputs.end - next) {
      return Fail(ErrorKind::kAbort, "a job's inputs must add up to less than {} TiB", abi::kInputs.size() / abi::kTiB);
    }
    map.inputs_.push_back({name, {next, next + file.size}, file});
    next += file.chunk_count() * kBlockBytes;
  }
  return map;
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
  const auto input = std::ranges::lower_bound(inputs_, name, {}, &Input::name);
  return input != inputs_.end() && input->name == name ? &*input : nullptr;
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
  const bool read_only = address < abi::kMemoryLimit && KindOf(BlockOf(address), depth) != Kind::kNothing;
  return fmt::format("bad access to {}address {:#x} {}", read_only ? "read-only " : "", address, where);
}

}  // namespace tine
